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
constexpr size_t kMaxConcurrentProbeCount = 64;

bool is_object_lost(const auto& result) {
  return has_error_code(result, ErrorCode::kNotFound) || has_error_code(result, ErrorCode::kCorrupt);
}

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

// A claim raises the term of an outdated root too, but not this one.
Term get_checkpoint_term(const Root& root) { return root.checkpoint_terms.empty() ? 1 : root.checkpoint_terms.back(); }

bool is_backup_newer(const Root& backup, const Root& root) {
  return backup.database_id == root.database_id && backup.checkpoint.id >= root.checkpoint.id &&
         (backup.checkpoint.id > root.checkpoint.id ||
          RootBackupName(backup.term, backup.version) > RootBackupName(root.term, root.version));
}

// Returns the backup with the highest name, if that is readable and newer than `root`.
Task<Result<std::optional<Root>>> find_newer_backup(ObjectStore& store, const Root& root) {
  const Term term = get_checkpoint_term(root);
  const auto objects = co_await list_objects_after(
      store, std::string(kHistoryKeyPrefix), get_root_backup_key({term, std::max<uint64_t>(root.version, 1) - 1}));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  std::optional<RootBackupName> name;
  for (const ObjectSummary& object : *objects) name = std::max(name, parse_root_backup_key(object.key));
  if (!name || name == RootBackupName(root.term, root.version)) co_return std::nullopt;
  Result<Root> backup = co_await read_object<Root>(store, {get_root_backup_key(*name), {}, Priority::kControl});
  if (is_object_lost(backup)) co_return std::nullopt;
  FSTORE_CO_RETURN_IF_ERROR(backup);
  // In a bucket that is being replicated, a backup can arrive before the objects that it names.
  if (!is_backup_newer(*backup, root) || backup->is_duplicate_at(store.get_location())) co_return std::nullopt;
  co_return std::move(*backup);
}

// Returns the key of a missing object that `root` needs, and that the publication of `manifest` would have released.
Task<Result<std::optional<std::string>>> find_collected_object(ObjectStore& store, const Root& root,
                                                               const Manifest& manifest) {
  std::vector<std::string> keys;
  // A checkpoint includes only committed segments, which stay until it is published.
  if (const LogSlot slot = manifest.checkpoint.point.next_slot; slot.sequence > root.get_log_floor()) {
    keys.push_back(get_log_key({slot.term, slot.sequence - 1}));
  }
  // The history can keep the log for longer than the packs.
  if (manifest.checkpoint.id == root.checkpoint.id + 1) {
    for (const PackUsage& usage : manifest.packs) {
      if (usage.live_bytes == 0) keys.push_back(get_pack_key(usage.pack));
    }
  } else {
    const Result<Catalog> catalog = co_await read_catalog(store, root);
    if (!catalog && !is_object_lost(catalog)) co_return tl::unexpected(catalog.error());
    if (catalog) {
      for (const auto& [pack, usage] : catalog->packs) keys.push_back(get_pack_key(pack));
    }
  }
  for (size_t start = 0; start < keys.size(); start += kMaxConcurrentProbeCount) {
    std::vector<Future<Result<StoredObject>>> probes;
    for (size_t index = start; index < std::min(keys.size(), start + kMaxConcurrentProbeCount); ++index) {
      probes.push_back(store.get_object({keys[index], ByteRange{0, 1}, Priority::kControl}));
    }
    for (size_t index = 0; index < probes.size(); ++index) {
      const Result<StoredObject> object = co_await probes[index];
      if (has_error_code(object, ErrorCode::kNotFound)) co_return keys[start + index];
    }
  }
  co_return std::nullopt;
}

// `root` is the stored root of `stored_version`, or a backup that would replace it.
Task<Status> check_objects_not_collected(ObjectStore& store, const Root& root, uint64_t stored_version) {
  const Term term = get_checkpoint_term(root);
  const auto objects = co_await list_objects_after(store, "checkpoints/", get_manifest_key({term, root.checkpoint.id}));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  std::string key;
  uint64_t min_id = root.checkpoint.id + 1;
  for (const ObjectSummary& object : *objects) {
    const std::optional<CheckpointName> name = parse_checkpoint_key(object.key);
    if (name && name->term >= term && name->id >= min_id && object.key == get_manifest_key(*name)) {
      key = object.key;
      min_id = name->id;
    }
  }
  if (key.empty()) co_return Status();
  // Usually the primary has published checkpoints since `root` was read, and the probes of all its packs are needless.
  if (min_id > root.checkpoint.id + 1) {
    const Result<Root> stored = co_await read_object<Root>(store, {std::string(kRootKey), {}, Priority::kControl});
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (stored->version != stored_version) co_return Status();
  }

  const Result<Manifest> manifest = co_await read_object<Manifest>(store, {key, {}, Priority::kControl});
  // It may never have been published, and its loss must then not stop anything.
  if (!manifest) co_return Status();
  const Result<std::optional<std::string>> missing_key = co_await find_collected_object(store, root, *manifest);
  FSTORE_CO_RETURN_IF_ERROR(missing_key);
  if (!*missing_key) co_return Status();
  const Result<Root> stored = co_await read_object<Root>(store, {std::string(kRootKey), {}, Priority::kControl});
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (stored->version != stored_version) co_return Status();
  co_return make_error(ErrorCode::kCorrupt,
                       "the root names checkpoint {} at position {}, but '{}' has position {} and '{}' is missing: the "
                       "store has rolled the root back or lost that object; put either back, or use a backup",
                       root.checkpoint.id, root.checkpoint.point.position, key, manifest->checkpoint.point.position,
                       **missing_key);
}

Task<Status> restore_backup(ObjectStore& store, RootTracker& roots, Root backup) {
  Result<StoredRoot> stored;
  for (const Duration delay : {Duration(), kRestoreDelay}) {
    co_await sleep_for(delay);
    stored = co_await roots.read_root();
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (!is_backup_newer(backup, stored->root)) co_return Status();
  }
  const Root& root = stored->root;
  Status status = co_await visit_catalog_manifests(store, backup, [](const Manifest& /*manifest*/) {});
  if (is_object_lost(status)) co_return co_await check_root_not_outdated(store, root);
  FSTORE_CO_RETURN_IF_ERROR(status);
  // Later backups may have failed.
  FSTORE_CO_RETURN_IF_ERROR(co_await check_objects_not_collected(store, backup, root.version));
  const RootBackupName name(backup.term, backup.version);
  // Its primary, should it still run, has published later roots, and must not continue from this one.
  backup.term = std::max(backup.term, root.term) + 1;
  backup.version = std::max(backup.version, root.version) + 1;
  for (const EtagForm form : {EtagForm::kAsReturned, EtagForm::kUnquoted}) {
    const Result<std::string> etag = co_await store.put_object({.key = std::string(kRootKey),
                                                                .body = share_bytes(encode_object(backup)),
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
  roots.observe_root(backup);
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
  co_return co_await check_objects_not_collected(store, root, root.version);
}

Task<Status> restore_outdated_root(ObjectStore& store, RootTracker& roots, Root root) {
  TaskGroup tasks;
  Future<Status> check = tasks.spawn(check_root_not_outdated(store, root));
  Result<std::optional<Root>> backup = co_await find_newer_backup(store, root);
  FSTORE_CO_RETURN_IF_ERROR(backup);
  if (*backup) co_return co_await restore_backup(store, roots, std::move(**backup));
  co_return co_await check;
}

}  // namespace fstore
