#include "storage/metadata/root_backup.h"

#include <algorithm>

#include "storage/format/object_keys.h"
#include "storage/format/standby.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// An upper bound for the names of the ancestors of `root` in `term`. Each later claim has raised the version.
RootBackupName get_last_name(const Root& root, Term term) {
  return {term, root.version - std::min<uint64_t>(root.version, std::max(root.term, term) - term)};
}

// True if the primary of `switched` has published the next checkpoint in `late`, over its concurrent switch of the
// generation. That ends the primary, and only `switched` names the log nodes that have the last writes.
bool has_replaced_switch(const Root& late, const Root& switched) {
  return late.checkpoint.id == switched.checkpoint.id + 1 && get_checkpoint_term(late) == switched.term &&
         switched.generation.serial > late.generation.serial && !is_standby(late);
}

// Returns the root that the primary would have stored if the update with the checkpoint of `root` had failed its
// condition, instead of replacing `backup`. A node that has read `root` accepts it.
Root add_concurrent_checkpoint(const Root& backup, Root root) {
  root.version = backup.version;
  root.term = backup.term;
  root.stored_format = std::max(root.stored_format, backup.stored_format);
  root.history_window_ms = backup.history_window_ms;
  root.log_nodes = backup.log_nodes;
  root.generation = backup.generation;
  return root;
}

}  // namespace

// Existing store policies let primaries write below kHistoryKeyPrefix.
std::string get_root_backup_key(RootBackupName name) {
  return fmt::format("{}{:010}/{:016}.root", kHistoryKeyPrefix, name.first, name.second);
}

std::optional<RootBackupName> parse_root_backup_key(std::string_view key) {
  const std::optional<RootBackupName> name = parse_held_pack_list_key(key);
  return name && get_root_backup_key(*name) == key && key != kRootBackupMarkerKey ? name : std::nullopt;
}

Task<Status> store_root_backup(ObjectStore& store, const Root& root) {
  const Result<std::string> etag =
      co_await store.put_object({get_root_backup_key({root.term, root.version}), share_bytes(encode_object(root))});
  co_return etag.map([](const std::string&) {});
}

Task<Status> store_root_backup_marker(ObjectStore& store) {
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({std::string(kRootBackupMarkerKey), share_bytes("marker")}));
  co_return Status();
}

Term get_checkpoint_term(const Root& root) { return root.checkpoint_terms.empty() ? 1 : root.checkpoint_terms.back(); }

// A descendant of `backup` has a higher version, so a claim with the same version has replaced it unconditionally.
bool is_backup_newer(const Root& backup, const Root& root) {
  if (backup.database_id != root.database_id) return false;
  // Only a primary that has taken a standby over writes backups there.
  if (is_standby(backup) != is_standby(root)) return is_standby(root);
  if (has_replaced_switch(root, backup)) return true;
  // If `backup` is of a later term, the switch is the late update.
  if (backup.term == root.term && has_replaced_switch(backup, root)) return false;
  // A deposed primary can reach higher checkpoint ids than its successor.
  if (get_checkpoint_term(backup) != get_checkpoint_term(root))
    return get_checkpoint_term(backup) > get_checkpoint_term(root);
  if (backup.checkpoint.id != root.checkpoint.id) return backup.checkpoint.id > root.checkpoint.id;
  return backup.term > root.term || backup.version > root.version ||
         backup.generation.serial > root.generation.serial ||
         (backup.version == root.version && backup.term != root.term);
}

bool has_checkpoint_after_claim(const Root& root, const Root& backup) {
  return backup.database_id == root.database_id && !is_standby(root) && !is_standby(backup) &&
         root.checkpoint.id > backup.checkpoint.id && get_checkpoint_term(root) < backup.term;
}

bool is_backup_name_newer(RootBackupName name, const Root& root) {
  return name > get_last_name(root, std::min(name.first, root.term));
}

Task<Result<RootBackups>> find_root_backups(ObjectStore& store, Root root) {
  const auto objects = co_await list_objects_after(store, std::string(kHistoryKeyPrefix), {});
  FSTORE_CO_RETURN_IF_ERROR(objects);
  RootBackups backups{.precede_deletions = std::ranges::count(*objects, kRootBackupMarkerKey, &ObjectSummary::key) > 0};
  RootBackupName name;
  for (const ObjectSummary& object : *objects) name = std::max(name, parse_root_backup_key(object.key).value_or(name));
  if (name == RootBackupName()) co_return RootBackups();
  if (name <= get_last_name(root, get_checkpoint_term(root)) && !is_standby(root)) co_return backups;

  Result<Root> backup = co_await read_object<Root>(store, {get_root_backup_key(name), {}, Priority::kControl});
  if (!backup && is_backup_name_newer(name, root)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "reading a backup that is newer than the root: {}; if this lasts, run fstore repair",
                         backup.error().message);
  }
  if (!backup && name == get_last_name(root, root.term) && !is_standby(root)) co_return backups;
  // In a bucket that is being replicated, a backup can arrive before the objects that it names.
  if (!backup || backup->is_duplicate_at(store.get_location())) co_return RootBackups();
  bool is_newer = is_backup_newer(*backup, root);
  if (!is_newer && has_checkpoint_after_claim(root, *backup)) {
    // A tool also stores the backup of a claim that has sealed nothing, and whose predecessor may therefore continue.
    const auto first_key = co_await find_first_key(store, {get_log_key_prefix(backup->term)});
    FSTORE_CO_RETURN_IF_ERROR(first_key);
    is_newer = first_key->has_value();
  }
  if (!is_newer) co_return backups;
  const bool is_concurrent = has_replaced_switch(root, *backup);
  backups.newer_root = is_concurrent ? add_concurrent_checkpoint(*backup, std::move(root)) : std::move(*backup);
  co_return backups;
}

}  // namespace fstore
