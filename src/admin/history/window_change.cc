#include "admin/history/window_change.h"

#include "cluster/checkpoint/full_store_collector.h"
#include "storage/metadata/checkpoint_ages.h"
#include "storage/metadata/history_policy.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {
// The nodes' --retention is unknown. A read that loses an object to the shorter time is refused.
constexpr Duration kRetention = 1s;
}  // namespace

Task<> free_space_for_window(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration window) {
  return collect_garbage_when_store_is_full(store, roots, errors, {kRetention, window});
}

Task<uint64_t> compute_window_start(Root root, TimePoint observation_time) {
  CheckpointAges ages(root.ages, observation_time);
  const uint64_t expired_id =
      ages.find_newest_checkpoint(root.history, std::chrono::milliseconds(root.history_window_ms));
  co_return HistoryPolicy(root.history_window_ms, get_wall_time_ms()).find_window_start(root.history, expired_id);
}

Task<Status> remove_history_without_primary(ObjectStore& store, RootTracker& roots, uint64_t checkpoint_id, Term term) {
  while (true) {
    Result<StoredRoot> current = co_await roots.read_root();
    FSTORE_CO_RETURN_IF_ERROR(current);
    Root root = current->root;
    const Result<Catalog> catalog = co_await read_catalog(store, root);
    FSTORE_CO_RETURN_IF_ERROR(catalog);
    absl::btree_set<LeaseId> exports;
    for (const auto& [id, lease] : catalog->leases) {
      if (lease.state == Lease::State::kExporting) exports.insert(id);
    }
    remove_checkpoints_before(checkpoint_id, root.history, exports);
    if (root.history == current->root.history) co_return Status();
    if (checkpoint_id == root.checkpoint.id && root.history.find_oldest_readable() == nullptr) {
      // A full store has deleted every kept checkpoint, so no export reads one.
      root.history = current->root.get_extended_history();
      remove_checkpoints_before(checkpoint_id, root.history, {});
      root.history.held_pack_list_key.clear();
    }
    if (root.term != term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "{} took over in term {}", root.primary_address, root.term);
    }
    ++root.term;
    if (co_await roots.replace_root(std::move(*current), std::move(root))) co_return Status();
  }
}

}  // namespace fstore
