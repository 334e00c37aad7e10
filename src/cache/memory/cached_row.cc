#include "cache/memory/cached_row.h"

#include <lz4.h>

#include <initializer_list>

#include "runtime/base/coverage.h"
#include "runtime/base/section_buffer.h"

namespace fstore {
namespace {

struct Trailer {
  const RowDictionary* dictionary;
};

template <typename T>
std::string_view view_as_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

PagePointer create_entry(const PageKey& key, std::initializer_list<std::string_view> parts,
                         CachedPage::Lifetime lifetime, bool is_encoded) {
  size_t length = 0;
  for (const std::string_view part : parts) length += part.size();
  const auto copy_parts = [&](std::span<char> output) {
    for (const std::string_view part : parts) output = output.subspan(part.copy(output.data(), part.size()));
    return true;
  };
  return CachedPage::create(key, length, lifetime, copy_parts, {.is_row = true, .is_encoded = is_encoded});
}

}  // namespace

PagePointer CachedRow::create(TableId table, const HashedKey& key, std::string_view value, uint64_t checkpoint_id,
                              CachedPage::Lifetime lifetime, uint64_t deadline_ms) {
  const std::string_view deadline = view_as_bytes(deadline_ms).substr(0, get_deadline_bytes(deadline_ms));
  FSTORE_CHECK(can_hold({key.bytes, value}));
  const Header header{checkpoint_id, static_cast<uint16_t>(key.bytes.size()), static_cast<uint16_t>(deadline.size()),
                      static_cast<uint16_t>(value.size())};
  return create_entry(get_entry_key(table, key), {view_as_bytes(header), key.bytes, deadline, value}, lifetime, false);
}

PagePointer CachedRow::create_encoded_copy(std::string_view block, const RowDictionary& dictionary) const {
  intrusive_ptr_add_ref(&dictionary);
  return create_entry(entry_.get_key(), {get_prefix(), block, view_as_bytes(Trailer{&dictionary})},
                      CachedPage::Lifetime::kCached, true);
}

PagePointer CachedRow::create_plain_copy() const {
  const SectionBuffer::Scope scope;
  return create_entry(entry_.get_key(), {get_prefix(), get_value()}, CachedPage::Lifetime::kCached, false);
}

const RowDictionary& CachedRow::get_dictionary() const {
  const std::string_view bytes = entry_.get_bytes();
  return *load_fixed<Trailer>(&bytes[bytes.size() - sizeof(Trailer)]).dictionary;
}

std::string_view CachedRow::decompress_value() const {
  record_rare_branch("compressed row decoded");
  const std::string_view payload = get_payload();
  const std::string& dictionary = get_dictionary().bytes;
  const std::span<char> value = SectionBuffer::allocate_bytes(get_header().value_length);
  const auto length = static_cast<int>(value.size());
  FSTORE_CHECK(LZ4_decompress_safe_usingDict(payload.data(), value.data(),
                                             static_cast<int>(payload.size() - sizeof(Trailer)), length,
                                             dictionary.data(), static_cast<int>(dictionary.size())) == length);
  return {value.data(), value.size()};
}

}  // namespace fstore
