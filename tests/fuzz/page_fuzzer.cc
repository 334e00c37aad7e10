// Builds a page, damages it, recomputes its checksum, and uses every accessor if it still passes verification. Also
// damages its compressed form.
#include <fuzzer/FuzzedDataProvider.h>

#include <set>

#include "storage/format/page.h"
#include "storage/format/page_compression.h"

namespace fstore {
namespace {

std::string build_page(FuzzedDataProvider& input) {
  std::set<std::string> keys;
  for (int count = input.ConsumeIntegralInRange(1, 12); count > 0; --count) {
    keys.insert(input.ConsumeRandomLengthString(12));
  }
  std::vector<Row> rows;
  std::vector<ChildEntry> children;
  for (const std::string& key : keys) {
    const bool is_deleted = input.ConsumeBool();
    const uint64_t deadline_ms =
        is_deleted || input.ConsumeBool() ? kNoDeadlineMs : input.ConsumeIntegralInRange<uint64_t>(0, kMaxDeadlineMs);
    rows.push_back({key, key, is_deleted, deadline_ms});
    children.push_back({key, {}, deadline_ms});
  }
  std::string page;
  if (input.ConsumeBool()) {
    build_leaf_page(rows, page);
  } else {
    build_interior_page(1, children, std::span(rows).first(input.ConsumeBool() ? rows.size() : 0), page);
  }
  return page;
}

void search_page(PageView page, std::string_view key) {
  FSTORE_CHECK(page.count_keys_below(key) <= page.get_entry_count());
  if (!page.may_contain(HashedKey(key))) return;
  if (!page.is_leaf()) {
    FSTORE_CHECK(page.get_row(page.find_child_index(key)).value.size() == kStoredReferenceBytes);
  } else if (const std::optional<Row> row = page.find_row(HashedKey(key))) {
    FSTORE_CHECK(row->key == key);
  }
}

void damage_bytes(FuzzedDataProvider& input, std::string& bytes) {
  for (int count = input.ConsumeIntegralInRange(0, 6); count > 0; --count) {
    bytes[input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1)] = input.ConsumeIntegral<char>();
  }
  if (input.ConsumeBool()) bytes.resize(input.ConsumeIntegralInRange<size_t>(0, bytes.size() + 8));
}

void decode_damaged_page(FuzzedDataProvider& input, std::string_view page) {
  std::string buffer;
  const StoredPage stored = encode_page(page, buffer);
  std::string damaged(stored.bytes);
  damage_bytes(input, damaged);
  const PageReference reference{
      {1, compute_hash(page)}, 0, 0, static_cast<uint32_t>(damaged.size()), stored.saved_bytes};
  const std::vector<char> storage(damaged.begin(), damaged.end());
  std::vector<char> output(reference.get_plain_length());
  const Status status = decode_page({storage.data(), storage.size()}, reference, output);
  FSTORE_CHECK(status ? std::ranges::equal(output, page) : damaged != stored.bytes);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  std::string page = build_page(input);
  FSTORE_CHECK(verify_page(page, {{1, compute_hash(page)}}));
  decode_damaged_page(input, page);
  damage_bytes(input, page);

  // An allocation of the exact size, so that AddressSanitizer reports any read past the end.
  const std::vector<char> storage(page.begin(), page.end());
  const std::string_view bytes(storage.data(), storage.size());
  if (!verify_page(bytes, {{1, compute_hash(bytes)}})) return 0;
  const PageView view(bytes.data());
  for (size_t index = 0; index < view.get_entry_count(); ++index) {
    FSTORE_CHECK(view.get_row(index).value.end() <= bytes.end());
    FSTORE_CHECK(view.get_row(index).deadline_ms >= view.find_min_deadline_ms());
    search_page(view, view.get_key(index));
  }
  search_page(view, input.ConsumeRemainingBytesAsString());
  return 0;
}

}  // namespace fstore
