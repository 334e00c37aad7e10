#include <ranges>

#include "admin/repair/repair_plan.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/held_packs.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore::repair {
namespace {

// Moves the log of `root` to its term. The next primary then skips a range of positions, as that of a duplicate does.
Status truncate_log(const RepairPlan& plan, uint64_t random_bits, Root& root) {
  const LogPrefix& log = plan.state.log;
  if (root.stored_format < StoredFormat::k3) {
    return make_error(ErrorCode::kUnsupported,
                      "stored format {} cannot record discarded positions; use fstore copy --position {}",
                      fmt::underlying(root.stored_format), log.end_position);
  }
  const Position last_position = std::max({log.end_position, plan.newest_root.checkpoint.point.position});
  const Result<Position> first_position = root.choose_first_position(last_position, random_bits);
  FSTORE_RETURN_IF_ERROR(first_position);
  root.origins.push_back({root.get_public_id(root.location), log.end_position, *first_position, root.term});
  root.checkpoint.point.next_slot = {root.term, plan.unused_sequence};
  return {};
}

// Continues the log in the plan's term with copies of the readable segments, so that no stored object follows its end.
Task<Status> copy_log(ObjectStore& store, const RepairPlan& plan) {
  const LogPrefix& log = plan.state.log;
  co_return co_await inspect::run_concurrently(log.segment_slots.size(), kMaxSegmentsInFlight, [&](size_t index) {
    return copy_segment(store, log.segment_slots[index], {plan.term, plan.unused_sequence + index});
  });
}

// Its segments and its manifest would count as proof that the log has lost its end. The backup identifies them, so it
// is deleted last.
Task<Status> delete_interrupted_repair(ObjectStore& store, RootBackupName name) {
  std::vector<std::string> keys;
  const auto add_key = [&](ObjectSummary object) {
    const std::optional<CheckpointName> checkpoint = parse_checkpoint_key(object.key);
    if (checkpoint ? checkpoint->term == name.first : parse_log_key(object.key).has_value())
      keys.push_back(std::move(object.key));
    return true;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {"checkpoints/"}, add_key));
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {get_log_key_prefix(name.first)}, add_key));
  keys.push_back(get_root_backup_key(name));
  for (std::string& key : keys) FSTORE_CO_RETURN_IF_ERROR(co_await store.delete_object(std::move(key)));
  co_return Status();
}

// The checkpoints since the backup of the root may have released packs or committed imports, or their log may be
// incomplete. The history therefore keeps the new checkpoint, and every pack that an earlier one may need.
Task<Status> extend_history(ObjectStore& store, const Catalog& catalog, Root& root) {
  if (root.history.checkpoints.empty()) {
    root.history = {};
    co_return Status();
  }
  const Result<HeldPacks> packs = co_await list_possibly_held_packs(store, root, catalog);
  FSTORE_CO_RETURN_IF_ERROR(packs);
  HeldPackList list;
  for (const auto& [pack, released] : *packs) list.packs.push_back(released);
  root.history.held_pack_list_key = get_held_pack_list_key(root.term, root.version, 0);
  co_return co_await create_object(store, root.history.held_pack_list_key, share_bytes(encode_object(list)));
}

Task<Status> store_root(ObjectStore& store, const RepairPlan& plan, const Root& root) {
  if (plan.root_state == RootState::kIntact || plan.root_state == RootState::kDamaged) {
    co_return co_await overwrite_root(store, root, plan.root_etag);
  }
  // MinIO refuses every conditional PUT of an object whose metadata is damaged.
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({.key = std::string(kRootKey),
                                                       .body = share_bytes(encode_object(root)),
                                                       .if_absent = plan.root_state == RootState::kMissing}));
  co_return Status();
}

}  // namespace

Task<Status> apply_repair(ObjectStore& store, RepairPlan plan, uint64_t random_bits) {
  Catalog& catalog = plan.state.catalog;
  Root root = plan.newest_root;
  root.term = plan.term;
  root.version = plan.version;
  root.checkpoint = {plan.checkpoint_id, catalog.checkpoint.point};
  root.catalog_checkpoint_id = plan.checkpoint_id;
  root.checkpoint_terms = {plan.term};
  root.generation = plan.generation;
  root.floor_batch = plan.floor_batch;
  if (plan.truncates_log()) FSTORE_CO_RETURN_IF_ERROR(truncate_log(plan, random_bits, root));
  if (plan.history_start) root.history.checkpoints.push_back(*plan.history_start);
  // The plan has rejected the later checkpoints as incomplete.
  std::erase_if(root.history.checkpoints,
                [&](const KeptCheckpoint& kept) { return kept.checkpoint.id > catalog.checkpoint.id; });
  catalog.checkpoint = root.checkpoint;
  const std::vector<PutRequest> objects = encode_full_checkpoint(catalog, root);

  FSTORE_CO_RETURN_IF_ERROR(co_await extend_history(store, catalog, root));
  if (!root.history.checkpoints.empty()) {
    const Result<uint64_t> time_ms = co_await find_start_time_ms(store, plan.state.log);
    FSTORE_CO_RETURN_IF_ERROR(time_ms);
    root.history.checkpoints.push_back(root.make_kept_checkpoint(
        std::max(*time_ms, root.history.checkpoints.back().time_ms), make_pack_id(root.term, 0)));
  }

  // From the backup on, no node starts from the old root. It is complete with the first shard, which is written last.
  FSTORE_CO_RETURN_IF_ERROR(co_await store_root_backup(store, root));
  for (const RootBackupName& name : plan.interrupted_repairs) {
    FSTORE_CO_RETURN_IF_ERROR(co_await delete_interrupted_repair(store, name));
  }
  if (plan.truncates_log()) FSTORE_CO_RETURN_IF_ERROR(co_await copy_log(store, plan));
  for (const PutRequest& object : std::views::reverse(objects)) {
    FSTORE_CO_RETURN_IF_ERROR(co_await create_object(store, object.key, object.body));
  }
  co_return co_await store_root(store, plan, root);
}

}  // namespace fstore::repair
