#include "storage/metadata/root_backup.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "runtime/base/task_group.h"
#include "storage/format/object_keys.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// A running primary restores its own root, which is newer than any backup, within this time.
constexpr Duration kRestoreDelay = 3s;

Task<Result<std::vector<ObjectSummary>>> list_objects_after(ObjectStore& store, std::string prefix, std::string key) {
  std::vector<ObjectSummary> objects;
  ListRequest request{.prefix = std::move(prefix), .start_after = std::move(key), .priority = Priority::kControl};
  do {
    Result<ObjectListing> listing = co_await store.list_page(request);
    FSTORE_CO_RETURN_IF_ERROR(listing);
    std::ranges::move(listing->objects, std::back_inserter(objects));
    request.continuation_token = std::move(listing->continuation_token);
  } while (request.continuation_token);
  co_return objects;
}

// Returns the backup with the highest name, if that is above the name of `root`.
Task<Result<std::optional<RootBackupName>>> find_newer_backup(ObjectStore& store, const Root& root) {
  // In a bucket that is being replicated, a backup can arrive before the objects that it names.
  if (root.stored_format < StoredFormat::k4 || root.is_duplicate_at(store.get_location())) co_return std::nullopt;
  const RootBackupName root_name(root.term, root.version);
  const auto objects =
      co_await list_objects_after(store, std::string(kHistoryKeyPrefix), get_root_backup_key(root_name));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  std::optional<RootBackupName> newest;
  for (const ObjectSummary& object : *objects) newest = std::max(newest, parse_root_backup_key(object.key));
  co_return newest > root_name ? newest : std::nullopt;
}

// `root` is the stored root of `stored_version`, or a backup that would replace it.
Task<Status> check_log_not_collected(ObjectStore& store, const Root& root, uint64_t stored_version) {
  // A claim raises the term of an outdated root too.
  const Term term = root.checkpoint_terms.empty() ? 1 : root.checkpoint_terms.back();
  const auto objects = co_await list_objects_after(store, "checkpoints/", get_manifest_key({term, root.checkpoint.id}));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  std::string key;
  for (const ObjectSummary& object : *objects) {
    const std::optional<CheckpointName> name = parse_checkpoint_key(object.key);
    if (name && name->term >= term && name->id > root.checkpoint.id && object.key == get_manifest_key(*name)) {
      key = std::max(key, object.key);
    }
  }
  if (key.empty()) co_return Status();

  const Result<Manifest> manifest = co_await read_object<Manifest>(store, {key, {}, Priority::kControl});
  // It may never have been published, and its loss must then not stop anything.
  if (!manifest || manifest->checkpoint.point.next_slot.sequence <= root.get_log_floor()) co_return Status();
  // A checkpoint includes only committed segments, which stay until it is published.
  const LogSlot slot = manifest->checkpoint.point.next_slot;
  const std::string segment_key = get_log_key({slot.term, slot.sequence - 1});
  const Result<StoredObject> segment = co_await store.get_object({segment_key, ByteRange{0, 1}, Priority::kControl});
  if (!has_error_code(segment, ErrorCode::kNotFound)) co_return Status();
  const Result<Root> stored = co_await read_object<Root>(store, {std::string(kRootKey), {}, Priority::kControl});
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (stored->version != stored_version) co_return Status();
  co_return make_error(ErrorCode::kCorrupt,
                       "the root names checkpoint {} at position {}, but '{}' has position {} and '{}' is missing: the "
                       "store has rolled the root back or lost that segment; put either back, or use a backup",
                       root.checkpoint.id, root.checkpoint.point.position, key, manifest->checkpoint.point.position,
                       segment_key);
}

Task<Status> restore_backup(ObjectStore& store, RootTracker& roots, RootBackupName name) {
  Result<StoredRoot> stored;
  for (const Duration delay : {Duration(), kRestoreDelay}) {
    co_await sleep_for(delay);
    stored = co_await roots.read_root();
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (RootBackupName(stored->root.term, stored->root.version) >= name) co_return Status();
  }
  const Root& root = stored->root;
  Result<Root> backup = co_await read_object<Root>(store, {get_root_backup_key(name), {}, Priority::kControl});
  Status status = backup.map([](const Root&) {});
  if (backup) status = co_await visit_catalog_manifests(store, *backup, [](const Manifest& /*manifest*/) {});
  const bool is_lost = has_error_code(status, ErrorCode::kNotFound) || has_error_code(status, ErrorCode::kCorrupt);
  if (is_lost || (status && (backup->database_id != root.database_id || backup->checkpoint.id < root.checkpoint.id))) {
    co_return co_await check_root_not_outdated(store, root);
  }
  FSTORE_CO_RETURN_IF_ERROR(status);
  // Later backups may have failed.
  FSTORE_CO_RETURN_IF_ERROR(co_await check_log_not_collected(store, *backup, root.version));
  // Its primary, should it still run, has published later roots, and must not continue from this one.
  ++backup->term;
  backup->version = std::max(backup->version, root.version) + 1;
  for (const EtagForm form : {EtagForm::kAsReturned, EtagForm::kUnquoted}) {
    const Result<std::string> etag = co_await store.put_object({.key = std::string(kRootKey),
                                                                .body = share_bytes(encode_object(*backup)),
                                                                .if_match_etag = format_etag(stored->etag, form),
                                                                .priority = Priority::kControl});
    status = etag.map([](const std::string&) {});
    if (!has_error_code(status, ErrorCode::kPreconditionFailed) && !has_error_code(status, ErrorCode::kInvalidArgument))
      break;
  }
  // A follower may lack the right, and then waits for another node.
  if (!status)
    co_return make_error(ErrorCode::kUnavailable, "restoring a backup of the root: {}", status.error().message);
  spdlog::error("the store had rolled the root back to version {} of term {}; restored version {} of term {}",
                root.version, root.term, name.second, name.first);
  roots.observe_root(*backup);
  co_return Status();
}

}  // namespace

// Existing store policies let primaries write below kHistoryKeyPrefix.
std::string get_root_backup_key(RootBackupName name) {
  return fmt::format("{}{:010}/{:016}.root", kHistoryKeyPrefix, name.first, name.second);
}

std::optional<RootBackupName> parse_root_backup_key(std::string_view key) {
  const std::optional<RootBackupName> name = parse_held_pack_list_key(key);
  return name && get_root_backup_key(*name) == key ? name : std::nullopt;
}

Task<Status> check_root_not_outdated(ObjectStore& store, Root root) {
  co_return co_await check_log_not_collected(store, root, root.version);
}

Task<Status> restore_outdated_root(ObjectStore& store, RootTracker& roots, Root root) {
  TaskGroup tasks;
  Future<Status> check = tasks.spawn(check_root_not_outdated(store, root));
  const Result<std::optional<RootBackupName>> name = co_await find_newer_backup(store, root);
  FSTORE_CO_RETURN_IF_ERROR(name);
  if (*name) co_return co_await restore_backup(store, roots, **name);
  co_return co_await check;
}

}  // namespace fstore
