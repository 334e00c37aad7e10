#include "storage/metadata/import_markers.h"

#include <algorithm>
#include <charconv>

#include "storage/format/object_keys.h"

namespace fstore {
namespace {

// Existing store policies let primaries write below kHistoryKeyPrefix. The lease id takes the place of the term.
std::string get_marker_directory(LeaseId import) { return fmt::format("{}{:010}/", kHistoryKeyPrefix, import); }
std::string get_open_marker_key(LeaseId import) { return get_marker_directory(import) + "0000000000000000.open"; }
std::string get_commit_marker_key(LeaseId import) { return get_marker_directory(import) + "0000000000000000.commit"; }

Task<Status> write_marker(ObjectStore& store, std::string key) {
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object(
      {.key = std::move(key), .body = share_bytes("fstore import\n"), .priority = Priority::kControl}));
  co_return Status();
}

// Returns true if the store lists either marker.
Task<Result<bool>> find_listed_marker(ObjectStore& store, LeaseId import) {
  std::optional<std::string> continuation_token;
  do {
    Result<ObjectListing> listing = co_await store.list_objects(get_marker_directory(import), continuation_token);
    FSTORE_CO_RETURN_IF_ERROR(listing);
    const auto is_marker = [&](const ObjectSummary& object) { return parse_import_marker_key(object.key) == import; };
    if (std::ranges::any_of(listing->objects, is_marker)) co_return true;
    continuation_token = std::move(listing->continuation_token);
  } while (continuation_token);
  co_return false;
}

}  // namespace

std::optional<LeaseId> parse_import_marker_key(std::string_view key) {
  if (!key.starts_with(kHistoryKeyPrefix)) return std::nullopt;
  LeaseId import = 0;
  std::from_chars(key.data() + kHistoryKeyPrefix.size(), key.data() + key.size(), import);
  if (key != get_open_marker_key(import) && key != get_commit_marker_key(import)) return std::nullopt;
  return import;
}

Task<Status> write_open_marker(ObjectStore& store, LeaseId import) {
  return write_marker(store, get_open_marker_key(import));
}

Task<Status> prevent_revocation(ObjectStore& store, LeaseId import) {
  FSTORE_CO_RETURN_IF_ERROR(co_await write_marker(store, get_commit_marker_key(import)));
  FSTORE_CO_RETURN_IF_ERROR(co_await store.get_object({get_open_marker_key(import), {}, Priority::kControl}));
  co_return Status();
}

Task<Result<bool>> try_revoke_import(ObjectStore& store, LeaseId import) {
  // A pack proves that the open marker has been written, and so will not appear after its deletion.
  const Result<ObjectListing> packs =
      co_await store.list_objects(get_pack_key_prefix(get_first_import_pack(import)), std::nullopt);
  FSTORE_CO_RETURN_IF_ERROR(packs);
  if (packs->objects.empty()) co_return false;
  FSTORE_CO_RETURN_IF_ERROR(co_await store.delete_object(get_open_marker_key(import)));
  const Result<StoredObject> marker = co_await store.get_object({get_commit_marker_key(import)});
  if (!has_error_code(marker, ErrorCode::kNotFound)) co_return marker.map([](const StoredObject&) { return false; });
  // One "not found" can be false.
  const Result<bool> is_listed = co_await find_listed_marker(store, import);
  FSTORE_CO_RETURN_IF_ERROR(is_listed);
  co_return !*is_listed;
}

}  // namespace fstore
