#include "storage/metadata/root_backup.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/task_group.h"
#include "storage/format/object_keys.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// A running primary restores its own root, which is newer than any backup, within this time.
constexpr Duration kRestoreDelay = 3s;

// A descendant of `backup` has a higher version, so a claim with the same version has replaced it unconditionally.
bool is_backup_newer(const Root& backup, const Root& root) {
  if (backup.database_id != root.database_id) return false;
  if (backup.checkpoint.id != root.checkpoint.id) return backup.checkpoint.id > root.checkpoint.id;
  if (get_checkpoint_term(backup) != get_checkpoint_term(root))
    return get_checkpoint_term(backup) > get_checkpoint_term(root);
  return backup.term > root.term || backup.version > root.version ||
         (backup.version == root.version && backup.term != root.term);
}

// Returns the first term after `term` without a log object. No later one has had a primary, which would have sealed it.
Task<Result<Term>> find_empty_term(ObjectStore& store, Term term) {
  while (true) {
    const std::string key = get_log_key({++term, 0});
    const auto first_key = co_await find_first_key(store, {key.substr(0, key.rfind('/') + 1)});
    FSTORE_CO_RETURN_IF_ERROR(first_key);
    if (!*first_key) co_return term;
  }
}

// Replaces `replaced` with `backup`, in a higher term and version than both.
Task<Status> store_backup_as_root(ObjectStore& store, RootTracker& roots, Root backup, const StoredRoot& replaced) {
  const RootBackupName name(backup.term, backup.version);
  // A primary that still runs has published later roots. It must not continue from this one, or share a term.
  const Result<Term> term = co_await find_empty_term(store, std::max(backup.term, replaced.root.term));
  FSTORE_CO_RETURN_IF_ERROR(term);
  backup.term = *term;
  backup.version = std::max(backup.version, replaced.root.version) + 1;
  Status status;
  for (const EtagForm form : {EtagForm::kAsReturned, EtagForm::kUnquoted}) {
    const Result<std::string> etag = co_await store.put_object({.key = std::string(kRootKey),
                                                                .body = share_bytes(encode_object(backup)),
                                                                .if_match_etag = format_etag(replaced.etag, form),
                                                                .priority = Priority::kControl});
    status = etag.map([](const std::string&) {});
    if (!has_error_code(status, ErrorCode::kPreconditionFailed) && !has_error_code(status, ErrorCode::kInvalidArgument))
      break;
  }
  // A follower may lack the right, and then waits for another node.
  if (!status)
    co_return make_error(ErrorCode::kUnavailable, "restoring a backup of the root: {}", status.error().message);
  spdlog::error("restored version {} of term {} from the backup of the root", name.second, name.first);
  roots.observe_root(backup);
  co_return Status();
}

// False if the store lacks the catalog of `backup`, or a pack that `root` does not need. An S3 tool that copies a
// running database can include a later backup without them.
Task<Result<bool>> is_backup_complete(ObjectStore& store, const Root& backup, const Root& root) {
  const Result<Catalog> catalog = co_await read_catalog(store, backup);
  if (is_object_lost(catalog)) co_return false;
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  const Result<Catalog> root_catalog = co_await read_catalog(store, root);
  if (is_object_lost(root_catalog)) co_return true;
  FSTORE_CO_RETURN_IF_ERROR(root_catalog);
  std::vector<std::string> keys;
  for (const auto& [pack, usage] : catalog->packs) {
    if (!root_catalog->packs.contains(pack)) keys.push_back(get_pack_key(pack));
  }
  const Result<std::optional<std::string>> missing_key = co_await find_missing_key(store, std::move(keys));
  FSTORE_CO_RETURN_IF_ERROR(missing_key);
  co_return !missing_key->has_value();
}

// Succeeds without a change if the stored root is no longer older than `backup`, or if that is incomplete.
Task<Status> restore_backup(ObjectStore& store, RootTracker& roots, Root backup) {
  Result<StoredRoot> stored;
  for (const Duration delay : {Duration(), kRestoreDelay}) {
    co_await sleep_for(delay);
    stored = co_await roots.read_root();
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (!is_backup_newer(backup, stored->root)) co_return Status();
  }
  const Root& root = stored->root;
  const Result<bool> is_complete = co_await is_backup_complete(store, backup, root);
  FSTORE_CO_RETURN_IF_ERROR(is_complete);
  if (!*is_complete) co_return Status();
  // Later backups may have failed.
  FSTORE_CO_RETURN_IF_ERROR(co_await find_later_checkpoint(store, backup, root.checkpoint));
  FSTORE_CO_RETURN_IF_ERROR(co_await store_backup_as_root(store, roots, std::move(backup), *stored));
  spdlog::error("the store had rolled the root back to version {} of term {}", root.version, root.term);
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

Task<Status> store_root_backup(ObjectStore& store, const Root& root) {
  const Result<std::string> etag =
      co_await store.put_object({get_root_backup_key({root.term, root.version}), share_bytes(encode_object(root))});
  co_return etag.map([](const std::string&) {});
}

Task<Result<std::optional<Root>>> find_newer_backup(ObjectStore& store, Root root) {
  const Term term = get_checkpoint_term(root);
  // Each claim has raised the version of an outdated root.
  const uint64_t version = root.version - std::min<uint64_t>(root.version, std::max(root.term, term) - term);
  const auto objects =
      co_await list_objects_after(store, std::string(kHistoryKeyPrefix), get_root_backup_key({term, version}));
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

Task<Status> check_root_not_outdated(ObjectStore& store, Root root) {
  FSTORE_CO_RETURN_IF_ERROR(co_await find_later_checkpoint(store, root, root.checkpoint));
  co_return Status();
}

Task<Status> check_root_permits_collection(ObjectStore& store, const RootTracker& roots, Root root) {
  if (root.term == get_checkpoint_term(root) || root.term == roots.get_own_first_slot().term) co_return Status();
  const Result<std::optional<Root>> backup = co_await find_newer_backup(store, root);
  FSTORE_CO_RETURN_IF_ERROR(backup);
  if (*backup && (co_await is_backup_complete(store, **backup, root)).value_or(true)) {
    co_return make_error(ErrorCode::kUnavailable, "version {} of the root is older than its backup", root.version);
  }
  const Result<std::optional<LaterCheckpoint>> later = co_await find_later_checkpoint(store, root, root.checkpoint);
  FSTORE_CO_RETURN_IF_ERROR(later);
  if (*later && (*later)->missing_object_error && (*later)->name.term < root.term) {
    co_return tl::unexpected(*(*later)->missing_object_error);
  }
  co_return Status();
}

Task<Result<std::optional<LaterCheckpoint>>> restore_outdated_root(ObjectStore& store, RootTracker& roots, Root root,
                                                                   uint64_t applied_end_sequence) {
  TaskGroup tasks;
  auto later = tasks.spawn(find_later_checkpoint(store, root, root.checkpoint, applied_end_sequence));
  Result<std::optional<Root>> backup = co_await find_newer_backup(store, root);
  FSTORE_CO_RETURN_IF_ERROR(backup);
  if (*backup) {
    FSTORE_CO_RETURN_IF_ERROR(co_await restore_backup(store, roots, std::move(**backup)));
    if (roots.get_newest_root()->checkpoint != root.checkpoint) co_return std::nullopt;
  }
  co_return co_await later;
}

}  // namespace fstore
