#include "cache/disk/pack_trailer.h"

#include <numeric>

#include "runtime/base/coverage.h"
#include "storage/format/lease.h"
#include "storage/format/object_keys.h"
#include "storage/format/pack.h"
#include "storage/format/page_compression.h"

namespace fstore {
namespace {

constexpr std::string_view kTrailerMagic = "FPTR";
constexpr size_t kPagesPerSlice = 32;

struct Trailer {
  uint64_t checksum = 0;
  uint32_t page_bytes = 0;
  uint32_t magic = 0;

  bool operator==(const Trailer&) const = default;
};
static_assert(sizeof(Trailer) == kPackTrailerBytes);

Trailer make_trailer(PackId pack, std::string_view pages) {
  return {compute_hash(pages) ^ pack, static_cast<uint32_t>(pages.size()), load_fixed<uint32_t>(kTrailerMagic.data())};
}

uint64_t count_page_bytes(const PackDirectory& directory) {
  return std::transform_reduce(directory.entries.begin(), directory.entries.end(), uint64_t{0}, std::plus(),
                               std::mem_fn(&PackEntry::length));
}

// Before its commit, an import's pack is known only by the size of its object, which includes the directory.
std::optional<PackDirectory> find_directory(PackId pack, std::string_view bytes) {
  if (!is_import_pack(pack)) return std::nullopt;
  for (uint8_t version = PackDirectory::kNewestVersion; version > 0; --version) {
    const std::string header = begin_envelope(PackDirectory::kType, version);
    // The last match. find() is vectorized, and rfind() is not.
    size_t offset = bytes.size();
    for (size_t match = bytes.find(header); match < bytes.size(); match = bytes.find(header, match + 1)) offset = match;
    Result<PackDirectory> directory = decode_object<PackDirectory>(bytes.substr(offset));
    if (directory && count_page_bytes(*directory) == offset) return std::move(*directory);
  }
  return std::nullopt;
}

Task<Result<PackDirectory>> read_directory(PackId pack, std::string_view bytes, ObjectStore& store) {
  if (std::optional<PackDirectory> directory = find_directory(pack, bytes)) co_return std::move(*directory);
  const Result<StoredObject> object = co_await store.get_object(
      {.key = get_pack_key(pack), .range = ByteRange{bytes.size(), kMaxPackBytes}, .allows_short_range = true});
  Result<PackDirectory> directory =
      object.and_then([](const StoredObject& stored) { return decode_object<PackDirectory>(*stored.body); });
  // Damage in the store or in transit is no evidence against the copy.
  if (has_error_code(directory, ErrorCode::kCorrupt)) directory.error().code = ErrorCode::kUnavailable;
  co_return directory;
}

Task<Status> verify_pages(PackId pack, std::string_view bytes, ObjectStore& store) {
  record_rare_branch("pack verified against its directory");
  const Result<PackDirectory> directory = co_await read_directory(pack, bytes, store);
  FSTORE_CO_RETURN_IF_ERROR(directory);
  std::string buffer;
  uint32_t offset = 0;
  for (size_t page_count = 0; const PackEntry& entry : directory->entries) {
    FSTORE_CO_RETURN_IF_ERROR(open_page(bytes.substr(offset, entry.length), entry.get_reference(pack, offset), buffer));
    offset += entry.length;
    if (++page_count % kPagesPerSlice == 0) co_await yield_to_executor();
  }
  co_return Status();
}

}  // namespace

SharedBytes add_pack_trailer(PackId pack, std::string_view bytes) {
  const std::optional<PackDirectory> directory = find_directory(pack, bytes);
  const std::string_view pages = directory ? bytes.substr(0, count_page_bytes(*directory)) : bytes;
  std::string copy;
  copy.reserve(bytes.size() + kPackTrailerBytes);
  append_fixed(copy.append(pages), make_trailer(pack, pages));
  copy.resize(bytes.size() + kPackTrailerBytes);
  return share_bytes(std::move(copy));
}

bool matches_directory(PackId pack, std::string_view bytes, uint32_t offset, const PackDirectory& directory) {
  std::string buffer;
  uint32_t end = 0;
  for (const PackEntry& entry : directory.entries) {
    const uint32_t start = std::exchange(end, end + entry.length);
    if (start < offset) continue;
    if (end - offset > bytes.size() ||
        !open_page(bytes.substr(start - offset, entry.length), entry.get_reference(pack, start), buffer))
      return false;
  }
  if (end < offset) return false;
  const std::string_view trailer = bytes.substr(end - offset, kPackTrailerBytes);
  return trailer.empty() || trailer.ends_with(kTrailerMagic);  // Version 0.2.0 stored none.
}

Task<Result<SharedBytes>> verify_pack_copy(PackId pack, SharedBytes bytes, uint32_t byte_count, ObjectStore& store) {
  const std::string_view unpadded = std::string_view(*bytes).substr(0, bytes->find_last_not_of('\0') + 1);
  if (bytes->size() > byte_count && unpadded.size() >= kPackTrailerBytes && unpadded.ends_with(kTrailerMagic)) {
    const std::string_view pages = unpadded.substr(0, unpadded.size() - kPackTrailerBytes);
    if (load_fixed<Trailer>(&unpadded[pages.size()]) == make_trailer(pack, pages)) co_return bytes;
    co_return make_error(ErrorCode::kCorrupt, "a copy of {} does not match its checksum", get_pack_key(pack));
  }
  const std::string_view pages = std::string_view(*bytes).substr(0, byte_count);
  FSTORE_CO_RETURN_IF_ERROR(co_await verify_pages(pack, pages, store));
  co_return add_pack_trailer(pack, pages);
}

}  // namespace fstore
