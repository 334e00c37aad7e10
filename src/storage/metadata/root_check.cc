#include "storage/metadata/root_check.h"
#include "storage/log/log_objects.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "runtime/base/backoff.h"
#include "runtime/base/task_group.h"
#include "storage/format/object_keys.h"
#include "storage/format/standby.h"
#include "storage/metadata/first_segment.h"
#include "storage/metadata/interrupted_repair.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// A running primary restores its own root, which is newer than any backup, within this time.
constexpr Duration kRestoreDelay = 3s;
constexpr Duration kRootPollInterval = 200ms;

tl::unexpected<Error> make_refusal(const Root& root, std::string_view evidence) {
  return make_error(ErrorCode::kCorrupt,
                    "the root names checkpoint {} at position {}, but {}: the store has rolled the root back or lost "
                    "an object; put it back, or run fstore repair",
                    root.checkpoint.id, root.checkpoint.point.position, evidence);
}

Task<Status> check_objects_exist(ObjectStore& store, const Root& root, std::vector<std::string> keys,
                                 std::string later_key) {
  const Result<std::optional<std::string>> missing_key = co_await find_missing_key(store, std::move(keys));
  FSTORE_CO_RETURN_IF_ERROR(missing_key);
  if (!*missing_key) co_return Status();
  co_return make_refusal(root, fmt::format("'{}' is newer and '{}' is missing", later_key, **missing_key));
}

struct LastManifest {
  CheckpointName name;   // Has the highest id. The term is 0 if no manifest follows the root's checkpoint.
  bool is_next = false;  // Its predecessor is the root's checkpoint.
};

Task<Result<LastManifest>> find_last_manifest(ObjectStore& store, Root root) {
  const Term term = std::max(get_checkpoint_term(root), get_first_term(root));
  const auto objects = co_await list_objects_after(store, "checkpoints/", get_manifest_key({term, root.checkpoint.id}));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  CheckpointName last{0, root.checkpoint.id};
  bool is_next = true;
  for (const ObjectSummary& object : *objects) {
    const std::optional<CheckpointName> name = parse_checkpoint_key(object.key);
    if (!name || name->term < term || object.key != get_manifest_key(*name)) continue;
    is_next = is_next && name->id == root.checkpoint.id + 1;
    if (name->id > root.checkpoint.id && std::pair(name->id, name->term) > std::pair(last.id, last.term)) last = *name;
  }
  co_return LastManifest{last, is_next};
}

// Returns the first slot from `slot` on, and before `end`, that no listed segment fills.
Task<Result<std::optional<LogSlot>>> find_unlisted_slot(ObjectStore& store, LogSlot slot, LogSlot end) {
  ListRequest request = make_log_list_request(slot);
  const auto advance_slot = [&](const ObjectSummary& object) {
    // The copy follows the late seal that has replaced its segment.
    if (parse_segment_copy_key(object.key) == LogSlot{slot.term - 1, slot.sequence}) {
      slot = {slot.term - 1, slot.sequence + 1};
    }
    const std::optional<LogSlot> listed_slot = parse_log_key(object.key);
    // A running primary's log can grow faster than it is listed.
    if (listed_slot >= end) return false;
    if (listed_slot >= slot && listed_slot->sequence == slot.sequence) {
      slot = is_seal_size(object.size) ? LogSlot{listed_slot->term + 1, slot.sequence}
                                       : LogSlot{listed_slot->term, slot.sequence + 1};
    }
    return slot.sequence < end.sequence;
  };
  if (slot.sequence < end.sequence) FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, request, advance_slot));
  co_return slot.sequence < end.sequence ? std::optional(slot) : std::nullopt;
}

// A late PUT can undo the deletion of the marker, which follows the next checkpoint of `term` and precedes the deletion
// of the first segment. A checkpoint need not have a segment.
Task<Result<bool>> is_marker_credible(ObjectStore& store, const Root& root, Term term) {
  const auto start_probe = [&](std::string key) {
    return store.get_object({std::move(key), ByteRange{0, 1}, Priority::kControl});
  };
  Future<Result<StoredObject>> page_list_probe = start_probe(get_page_list_key({term, root.checkpoint.id + 1}));
  const Result<StoredObject> marker = co_await start_probe(std::string(kRootBackupMarkerKey));
  const Result<StoredObject> page_list = co_await page_list_probe;
  if (marker && page_list && marker->modification_time_ms &&
      marker->modification_time_ms <= page_list->modification_time_ms) {
    co_return true;
  }
  co_return co_await has_first_segment(store, root, root.checkpoint.point.next_slot);
}

// The manifest `last` follows the checkpoint of `root`. Either it was never published, or `root` is outdated.
// `is_uncollected` means that no collector has deleted an object of `root`.
Task<Status> check_later_manifest(ObjectStore& store, const Root& root, LastManifest last, bool is_uncollected,
                                  RootCheckOptions options) {
  const std::string key = get_manifest_key(last.name);
  const Result<Manifest> manifest = co_await read_object<Manifest>(store, {key, {}, Priority::kControl});
  if (!manifest && is_uncollected) {
    // A store that delays a PUT itself may record the time of its arrival, so times do not decide about a lost
    // manifest.
    const Result<bool> is_credible =
        co_await (is_object_lost(manifest) ? has_first_segment(store, root, root.checkpoint.point.next_slot)
                                           : is_marker_credible(store, root, last.name.term));
    FSTORE_CO_RETURN_IF_ERROR(is_credible);
    if (*is_credible) co_return Status();
  }
  if (!manifest) {
    Error error =
        make_refusal(root, fmt::format("the newer '{}' is unreadable ({})", key, manifest.error().message)).value();
    if (!is_object_lost(manifest)) error.code = manifest.error().code;
    co_return tl::unexpected(std::move(error));
  }
  const LogPoint& point = manifest->checkpoint.point;
  if (is_from_original(root, point)) co_return Status();

  // A checkpoint includes only committed segments.
  const Result<std::optional<LogSlot>> slot = co_await find_unlisted_slot(
      store, {root.checkpoint.point.next_slot.term, std::max(root.get_log_floor(), options.applied_end_sequence)},
      point.next_slot);
  FSTORE_CO_RETURN_IF_ERROR(slot);
  std::vector<std::string> keys;
  if (*slot) keys.push_back(get_log_key(**slot));
  // The next primary would delete the manifest's packs, which may have the only copy of the rows of a missing pack.
  const auto is_released = [](const PackUsage& usage) { return usage.live_bytes == 0; };
  if (last.is_next && !options.is_reader && !(is_uncollected && std::ranges::all_of(manifest->packs, is_released))) {
    for (const PackUsage& usage : manifest->packs) {
      if (is_released(usage)) keys.push_back(get_pack_key(usage.pack));
    }
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await check_objects_exist(store, root, std::move(keys), key));
  if (last.is_next || is_uncollected) co_return Status();
  co_return make_refusal(root, fmt::format("'{}' is newer, and objects may have been deleted without a backup", key));
}

// Succeeds as soon as the stored root no longer has `stored_checkpoint`, which is usual while a primary runs.
Task<Status> await_check_or_next_checkpoint(ObjectStore& store, Task<Status> check, Checkpoint stored_checkpoint) {
  TaskGroup tasks;
  Future<Status> pending = tasks.spawn(std::move(check));
  while (true) {
    co_await pending.wait_until_ready(get_current_time() + kRootPollInterval);
    const std::optional<Status> status = pending.is_ready() ? std::optional(pending.take_value()) : std::nullopt;
    if (status && *status) co_return Status();
    const Result<Root> stored = co_await read_object<Root>(store, {std::string(kRootKey), {}, Priority::kControl});
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (stored->checkpoint != stored_checkpoint) co_return Status();
    if (status) co_return *status;
  }
}

// An S3 tool that copies a running database can include a later backup without its objects.
Task<Status> check_backup_complete(ObjectStore& store, const Root& root, const RootBackups& backups) {
  const Root& backup = *backups.newer_root;
  const std::string key = get_root_backup_key({backup.term, backup.version});
  const Result<bool> is_interrupted = co_await is_backup_of_interrupted_repair(store, backup, &root);
  FSTORE_CO_RETURN_IF_ERROR(is_interrupted);
  if (*is_interrupted) {
    co_return make_error(ErrorCode::kCorrupt, "'{}' is from a repair that has not finished; run fstore repair", key);
  }
  const Result<Catalog> catalog = co_await read_catalog(store, backup);
  if (is_object_lost(catalog)) {
    co_return make_refusal(root, fmt::format("the newer '{}' is incomplete ({})", key, catalog.error().message));
  }
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  const Result<Catalog> root_catalog = co_await read_catalog(store, root);
  if (!is_object_lost(root_catalog)) FSTORE_CO_RETURN_IF_ERROR(root_catalog);
  std::vector<std::string> keys;
  for (const auto& [pack, usage] : catalog->packs) {
    if (root_catalog && !root_catalog->packs.contains(pack)) keys.push_back(get_pack_key(pack));
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await check_objects_exist(store, root, std::move(keys), key));
  const Result<LastManifest> last = co_await find_last_manifest(store, backup);
  FSTORE_CO_RETURN_IF_ERROR(last);
  if (last->name.term == 0) co_return Status();
  co_return co_await check_later_manifest(store, backup, *last, backups.precede_deletions, {.is_reader = true});
}

// Returns the first term after `term` without a log object. No later one has had a primary, which would have sealed it.
Task<Result<Term>> find_empty_term(ObjectStore& store, Term term) {
  while (true) {
    const auto first_key = co_await find_first_key(store, {get_log_key_prefix(++term)});
    FSTORE_CO_RETURN_IF_ERROR(first_key);
    if (!*first_key) co_return term;
  }
}

// Succeeds without a change if the stored root is no longer older than the backup.
Task<Status> restore_backup(ObjectStore& store, RootTracker* roots, const RootBackups& backups) {
  Root backup = *backups.newer_root;
  const std::string key = get_root_backup_key({backup.term, backup.version});
  Result<Root> root;
  std::string etag;
  for (const Duration delay : {Duration(), kRestoreDelay}) {
    co_await sleep_for(delay);
    root = co_await read_object<Root>(store, {std::string(kRootKey), {}, Priority::kControl}, &etag);
    FSTORE_CO_RETURN_IF_ERROR(root);
    if (roots != nullptr) roots->observe_root(*root);
    if (!is_backup_newer(backup, *root) && !has_checkpoint_after_claim(*root, backup)) co_return Status();
    if (roots == nullptr) co_return make_refusal(*root, fmt::format("'{}' is newer", key));
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await check_backup_complete(store, *root, backups));
  // A primary that still runs has published later roots. It must not continue from this one, or share a term.
  const Result<Term> term = co_await find_empty_term(store, std::max(backup.term, root->term));
  FSTORE_CO_RETURN_IF_ERROR(term);
  backup.term = *term;
  backup.version = std::max(backup.version, root->version) + 1;
  // A follower may lack the right, and then waits for another node.
  if (const Status status = co_await overwrite_root(store, backup, etag); !status) {
    co_return make_error(ErrorCode::kUnavailable, "restoring a backup of the root: {}", status.error().message);
  }
  spdlog::error("the store had rolled the root back to version {} of term {}; restored it from '{}'", root->version,
                root->term, store.get_key_namespace().qualify_key(key));
  roots->observe_root(backup);
  co_return Status();
}

// Returns a root whose only checkpoint has `id`, and the state of that of `root`.
Task<Result<Root>> write_catalog_with_id(ObjectStore& store, Root root, uint64_t id) {
  Result<Catalog> catalog = co_await read_catalog(store, root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  catalog->checkpoint.id = root.checkpoint.id = root.catalog_checkpoint_id = id;
  root.checkpoint_terms = {root.term};
  for (const PutRequest& object : encode_full_checkpoint(*catalog, root)) {
    FSTORE_CO_RETURN_IF_ERROR(co_await create_object(store, object.key, object.body));
  }
  co_return root;
}

}  // namespace

Task<Result<uint64_t>> check_root(ObjectStore& store, Root root, RootCheckOptions options) {
  // The store may have applied an update of the copier after a primary had taken the standby over.
  if (is_standby(root)) {
    const Result<RootBackups> backups = co_await find_root_backups(store, root);
    FSTORE_CO_RETURN_IF_ERROR(backups);
    if (backups->newer_root) FSTORE_CO_RETURN_IF_ERROR(co_await restore_backup(store, options.roots, *backups));
  }
  // A duplicate may have received later objects of its original without the log.
  if (root.is_duplicate_at(store.get_location())) co_return root.checkpoint.id;
  TaskGroup tasks;
  Future<Result<LastManifest>> manifest_listing = tasks.spawn(find_last_manifest(store, root));
  const Result<RootBackups> backups = co_await find_root_backups(store, root);
  FSTORE_CO_RETURN_IF_ERROR(backups);
  if (backups->newer_root) FSTORE_CO_RETURN_IF_ERROR(co_await restore_backup(store, options.roots, *backups));
  const Result<LastManifest> last = co_await manifest_listing;
  FSTORE_CO_RETURN_IF_ERROR(last);
  if (last->name.term == 0) co_return last->name.id;
  Task<Status> check = check_later_manifest(store, root, *last, backups->precede_deletions, options);
  FSTORE_CO_RETURN_IF_ERROR(co_await await_check_or_next_checkpoint(store, std::move(check), root.checkpoint));
  co_return last->name.id;
}

Task<Result<StoredRoot>> skip_used_checkpoint_ids(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                                                  StoredRoot claim, uint64_t last_used_id) {
  // Any failover can leave the next manifest, and the new primary repeats its work under the same id.
  if (last_used_id <= claim.root.checkpoint.id + 1) co_return claim;
  // No node has the preceding id, so each one reads the full catalog.
  const uint64_t id = last_used_id + 2;
  for (Backoff backoff; roots.get_newest_root()->term == claim.root.term;) {
    Result<Root> root = co_await write_catalog_with_id(store, claim.root, id);
    if (root) co_return co_await roots.replace_root(std::move(claim), std::move(*root));
    errors.report_error("skipping used checkpoint ids", root.error());
    co_await backoff.sleep();
    std::ignore = co_await roots.read_root();
  }
  co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}",
                       roots.get_newest_root()->term);
}

Term get_first_term(const Root& root) { return root.origins.empty() ? 1 : root.origins.back().first_term; }

bool is_from_original(const Root& root, const LogPoint& point) {
  return point != root.checkpoint.point && point.position < root.skip_position_gap(point.position);
}

Position get_repaired_end_position(const Root& root, std::string_view location) {
  const bool is_repair = !root.origins.empty() && root.origins.back().database_id == root.get_public_id(location);
  return is_repair ? root.origins.back().source_position : 0;
}

Task<Status> overwrite_root(ObjectStore& store, const Root& root, std::string etag) {
  Result<std::string> result;
  for (const EtagForm form : {EtagForm::kAsReturned, EtagForm::kUnquoted}) {
    result = co_await store.put_object({.key = std::string(kRootKey),
                                        .body = share_bytes(encode_object(root)),
                                        .if_match_etag = format_etag(etag, form),
                                        .priority = Priority::kControl});
    if (!has_error_code(result, ErrorCode::kPreconditionFailed) && !has_error_code(result, ErrorCode::kInvalidArgument))
      break;
  }
  co_return result.map([](const std::string&) {});
}

}  // namespace fstore
