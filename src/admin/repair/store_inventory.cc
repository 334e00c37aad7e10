#include "admin/repair/store_inventory.h"

#include <algorithm>

#include "storage/format/copy_claim.h"
#include "storage/metadata/interrupted_repair.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore::repair {
namespace {

constexpr int kMaxReadCount = 3;  // A "not found" may be false.
constexpr size_t kConcurrentReadCount = 32;

// Repeats `read` after any error. An error that lasts is the object's if the store answers other GETs meanwhile.
template <typename Read, typename Outcome = inspect::AwaitedValue<std::invoke_result_t<Read>>::Type>
Task<Result<Outcome>> read_despite_damage(ObjectStore& store, Read read) {
  Backoff backoff;
  for (int read_count = 1;; ++read_count) {
    Outcome outcome = co_await read();
    if (has_error_code(outcome, ErrorCode::kUnavailable)) {
      const Result<StoredObject> probe = co_await store.get_object({get_challenge_key(0)});
      if (!has_error_code(probe, ErrorCode::kNotFound)) co_return tl::unexpected(outcome.error());
      ++read_count;  // The client has repeated the request, but an outage may have ended just before the probe.
    } else if (!outcome && !is_object_lost(outcome)) {
      co_return tl::unexpected(outcome.error());
    }
    if (outcome || read_count >= kMaxReadCount) co_return Result<Outcome>(tl::in_place, std::move(outcome));
    co_await backoff.sleep();
  }
}

Task<Status> read_and_check(ObjectStore& store, std::string key, absl::FunctionRef<Status(const SharedBytes&)> check,
                            bool& is_delivered) {
  const Result<StoredObject> object = co_await store.get_object({std::move(key)});
  is_delivered = object.has_value();
  co_return object.and_then([&](const StoredObject& stored) { return check(stored.body); });
}

template <typename T>
Task<Result<std::optional<T>>> try_read_object(ObjectStore& store, std::string key) {
  std::optional<T> object;
  const auto decode = [&](const SharedBytes& bytes) {
    return decode_object<T>(*bytes).map([&](T&& decoded) { object = std::move(decoded); });
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await check_stored_object(store, std::move(key), decode));
  co_return object;
}

Task<Status> read_stored_root(ObjectStore& store, StoreInventory& inventory) {
  const Result<std::optional<Root>> first_read = co_await try_read_object<Root>(store, std::string(kRootKey));
  FSTORE_CO_RETURN_IF_ERROR(first_read);
  const Result<Root> root = co_await read_object<Root>(store, {std::string(kRootKey)}, &inventory.root_etag);
  if (root) {
    inventory.stored_root = *root;
    inventory.roots.push_back(*root);
    co_return Status();
  }
  if (*first_read) co_return make_error(ErrorCode::kUnavailable, "{}", root.error().message);
  if (root.error().code != ErrorCode::kCorrupt) {
    inventory.root_state = root.error().code == ErrorCode::kNotFound ? RootState::kMissing : RootState::kUndeliverable;
    co_return Status();
  }
  inventory.root_state = RootState::kDamaged;
  if (!co_await read_object<CopyClaim>(store, {std::string(kRootKey)})) co_return Status();
  co_return make_error(ErrorCode::kInvalidArgument, "the prefix holds an unfinished copy; run fstore copy again");
}

// Without a root, the stored keys of the backups show the key namespace.
Task<Status> select_key_namespace(ObjectStore& store) {
  const Result<inspect::ObjectSizes> objects =
      co_await inspect::list_all_objects(store, std::string(kHistoryKeyPrefix));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  std::map<uint64_t, std::string> keys;  // One for each namespace.
  for (const auto& [stored_key, size] : *objects) {
    const auto [key_namespace, key] = KeyNamespace::split_key(stored_key);
    if (parse_root_backup_key(key)) keys[key_namespace.id] = stored_key;
  }
  if (keys.size() > 1) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "'{}' and '{}' are backups of different databases; delete those of the replaced database",
                         keys.begin()->second, keys.rbegin()->second);
  }
  if (!keys.empty()) store.set_key_namespace({keys.begin()->first});
  co_return Status();
}

Task<Status> read_backups(ObjectStore& store, StoreInventory& inventory) {
  const Result<inspect::ObjectSizes> objects =
      co_await inspect::list_all_objects(store, std::string(kHistoryKeyPrefix));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  std::vector<Root>& roots = inventory.roots;
  std::vector<Root> original_roots;  // A duplicate has the backups of its original.
  RootBackupName unreadable_name;
  for (const auto& [key, size] : *objects) {
    const std::optional<RootBackupName> name = parse_root_backup_key(key);
    if (!name) continue;
    inventory.has_backup_marker = objects->contains(std::string(kRootBackupMarkerKey));
    inventory.max_term = std::max(inventory.max_term, name->first);
    inventory.max_version = std::max(inventory.max_version, name->second);
    const Result<std::optional<Root>> backup = co_await try_read_object<Root>(store, key);
    FSTORE_CO_RETURN_IF_ERROR(backup);
    if (!*backup) {
      unreadable_name = *name;
    } else if (!inventory.stored_root || (*backup)->database_id == inventory.stored_root->database_id) {
      ((*backup)->is_duplicate_at(store.get_location()) ? original_roots : roots).push_back(**backup);
    }
  }
  if (roots.empty()) roots = std::move(original_roots);
  if (roots.empty()) {
    co_return make_error(ErrorCode::kNotFound,
                         "the prefix has neither a readable root nor a backup of one; check --store, put the object "
                         "'root' back, or use a copy of the database");
  }
  std::iter_swap(roots.begin(), std::ranges::min_element(roots, is_backup_newer));
  std::erase_if(roots, [id = roots.front().database_id](const Root& root) { return root.database_id != id; });
  if (is_backup_name_newer(unreadable_name, roots.front())) {
    inventory.unreadable_backup_key = get_root_backup_key(unreadable_name);
  }
  store.bind_database(roots.front().database_id, roots.front().key_namespace);
  co_return Status();
}

// It keeps such a backup if no other root is readable, or if a later root has continued from it.
Task<Status> remove_interrupted_repairs(ObjectStore& store, StoreInventory& inventory) {
  std::vector<Root>& roots = inventory.roots;
  const Root* stored_root = inventory.stored_root ? &*inventory.stored_root : nullptr;
  for (size_t index = roots.size(); index-- > 0 && roots.size() > 1;) {
    const Root& backup = roots[index];
    const Result<bool> is_interrupted = co_await is_backup_of_interrupted_repair(store, backup, stored_root);
    FSTORE_CO_RETURN_IF_ERROR(is_interrupted);
    const auto has_same_origin = [&](const Root& root) {
      return std::ranges::count(root.origins, backup.origins.back().first_position, &CopyOrigin::first_position) > 0;
    };
    if (!*is_interrupted || std::ranges::count_if(roots, has_same_origin) > 1) continue;
    inventory.interrupted_repairs.emplace_back(backup.term, backup.version);
    roots.erase(roots.begin() + static_cast<ptrdiff_t>(index));
  }
  // Two divergent roots can each count as newer, and the stored one must not displace the backup again.
  if (!inventory.interrupted_repairs.empty())
    std::iter_swap(roots.begin(), std::ranges::min_element(roots, is_backup_newer));
  co_return Status();
}

Task<Status> read_manifest_summary(ObjectStore& store, CheckpointName name, StoreInventory& inventory) {
  const Result<std::optional<Manifest>> manifest = co_await try_read_object<Manifest>(store, get_manifest_key(name));
  FSTORE_CO_RETURN_IF_ERROR(manifest);
  std::optional<ManifestSummary>& summary = inventory.manifests[{name.id, name.term}];
  if (*manifest && (*manifest)->checkpoint.id == name.id)
    summary = {(*manifest)->checkpoint, (*manifest)->completed_catalog};
  co_return Status();
}

Task<Status> read_manifest_summaries(ObjectStore& store, StoreInventory& inventory) {
  const uint64_t min_id =
      std::ranges::min_element(inventory.roots, {}, &Root::catalog_checkpoint_id)->catalog_checkpoint_id;
  std::vector<CheckpointName> names;
  const auto add_name = [&](const ObjectSummary& object) {
    if (const std::optional<CheckpointName> name = parse_checkpoint_key(object.key); name && name->term > 0) {
      inventory.max_term = std::max(inventory.max_term, name->term);
      inventory.max_checkpoint_id = std::max(inventory.max_checkpoint_id, name->id);
      if (name->id >= min_id && object.key == get_manifest_key(*name) &&
          !inventory.is_term_of_interrupted_repair(name->term)) {
        names.push_back(*name);
      }
    }
    return true;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {"checkpoints/"}, add_name));
  co_return co_await inspect::run_concurrently(names.size(), kConcurrentReadCount, [&](size_t index) {
    return read_manifest_summary(store, names[index], inventory);
  });
}

}  // namespace

Task<Result<Status>> check_stored_object(ObjectStore& store, std::string key,
                                         absl::FunctionRef<Status(const SharedBytes&)> check) {
  bool is_delivered = false;
  const Result<Status> status =
      co_await read_despite_damage(store, [&] { return read_and_check(store, key, check, is_delivered); });
  if (!status || *status || !is_delivered) co_return status;
  // It fails with kUnavailable if the object is damaged only in transit.
  const Status repeated = co_await inspect::check_object(store, {key}, check);
  if (!repeated && !has_error_code(repeated, ErrorCode::kCorrupt)) co_return tl::unexpected(repeated.error());
  co_return Result<Status>(tl::in_place, repeated);
}

Task<Result<Result<Catalog>>> try_read_catalog(ObjectStore& store, const Root& root) {
  co_return co_await read_despite_damage(store, [&] { return read_catalog(store, root); });
}

Task<Result<StoreInventory>> read_inventory(ObjectStore& store) {
  StoreInventory inventory;
  FSTORE_CO_RETURN_IF_ERROR(co_await read_stored_root(store, inventory));
  if (!store.get_bound_database_id() && store.get_key_namespace().id == 0)
    FSTORE_CO_RETURN_IF_ERROR(co_await select_key_namespace(store));
  FSTORE_CO_RETURN_IF_ERROR(co_await read_backups(store, inventory));
  for (const Root& root : inventory.roots) {
    inventory.max_term = std::max(inventory.max_term, root.term);
    inventory.max_version = std::max(inventory.max_version, root.version);
    inventory.max_checkpoint_id = std::max(inventory.max_checkpoint_id, root.checkpoint.id);
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await remove_interrupted_repairs(store, inventory));
  FSTORE_CO_RETURN_IF_ERROR(co_await read_manifest_summaries(store, inventory));
  const auto add_pack = [&](const ObjectSummary& object) {
    if (const std::optional<PackId> pack = parse_pack_key(object.key)) inventory.packs.insert(*pack);
    return true;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {"packs/"}, add_pack));
  co_return inventory;
}

}  // namespace fstore::repair
