#include "cluster/checkpoint/history_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/backoff.h"
#include "storage/metadata/first_segment.h"

namespace fstore {

HistoryKeeper::HistoryKeeper(const CheckpointContext& context, const CheckpointOptions& options, StoredRoot& root,
                             const Leases& leases, GarbageCollector& collector)
    : context_(context),
      options_(options),
      root_(root),
      collector_(collector),
      ages_(root.root.ages, context.roots.get_observation_time(root.root.ages)),
      purge_deadlines_(context.store, root.root),
      verifier_(context.store, root.root, collector, options.kept_checkpoint_interval),
      next_pack_(make_pack_id(root.root.term, 0)) {
  for (const auto& [id, lease] : leases) note_lease(lease);
  tasks_.spawn(run());
  tasks_.spawn(watch_newest_checkpoint());
  tasks_.spawn(watch_oldest_checkpoints());
}

Task<Status> HistoryKeeper::publish_checkpoint(Root root, const Manifest& manifest, PackId next_pack) {
  for (Backoff backoff;; co_await backoff.sleep()) {
    Status status = co_await run_exclusively(try_publish_checkpoint(root, manifest, next_pack));
    if (status || has_error_code(status, ErrorCode::kPreconditionFailed)) co_return status;
  }
}

Task<> HistoryKeeper::run() {
  while (true) {
    uint64_t thinning_start_id = UINT64_MAX;
    if (is_thinning_due_) thinning_start_id = co_await find_oldest_intact_checkpoint();
    const Status status = co_await run_exclusively(apply_policy(thinning_start_id, get_current_time()));
    if (has_error_code(status, ErrorCode::kPreconditionFailed)) co_return;
    co_await sleep_for(std::min({options_.interval, options_.retention, ErrorReporter::kFullStoreRetryPeriod}));
  }
}

// `fstore history --keep` may delete it on a full store and then fail to store the window, unnoticed by an idle
// primary.
Task<> HistoryKeeper::watch_newest_checkpoint() {
  for (;; co_await sleep_for(ErrorReporter::kFullStoreRetryPeriod)) {
    const std::vector<KeptCheckpoint>& checkpoints = root_.root.history.checkpoints;
    if (!checkpoints.empty()) std::ignore = co_await probe_checkpoint(checkpoints.back().checkpoint);
  }
}

// Another process may have deleted them on a full store, which refused the ages that it had measured.
Task<> HistoryKeeper::watch_oldest_checkpoints() {
  for (;; co_await sleep_for(ErrorReporter::kFullStoreRetryPeriod)) {
    Root root = *context_.roots.get_newest_root();
    released_end_id_ = co_await find_end_of_released_history(context_.store, std::move(root));
  }
}

Task<Status> HistoryKeeper::probe_checkpoint(Checkpoint checkpoint) {
  if (checkpoint.id < intact_id_ || checkpoint.point.next_slot.sequence >= root_.root.get_log_floor())
    co_return Status();
  const Result<std::string> key = co_await find_first_segment(context_.store, checkpoint.point.next_slot);
  if (!has_error_code(key, ErrorCode::kNotFound)) co_return key.map([](const std::string&) {});
  if (checkpoint.id >= root_.root.get_oldest_checkpoint().id) {
    spdlog::warn("the history lacks the log after position {}", checkpoint.point.position);
  }
  intact_id_ = std::max(intact_id_, checkpoint.id + 1);
  co_return Status();
}

Task<uint64_t> HistoryKeeper::find_oldest_intact_checkpoint() {
  for (const std::vector<KeptCheckpoint> checkpoints = root_.root.history.checkpoints;
       const KeptCheckpoint& kept : checkpoints) {
    if (kept.is_retired()) continue;
    const Status status = co_await probe_checkpoint(kept.checkpoint);
    if (status && kept.checkpoint.id >= intact_id_) co_return kept.checkpoint.id;
  }
  co_return UINT64_MAX;
}

bool HistoryKeeper::lacks_intact_checkpoint(const Root& root) const {
  return root.history.find_oldest_readable() != nullptr &&
         root.history.checkpoints.back().checkpoint.id < std::min(intact_id_, root.checkpoint.id);
}

Task<Status> HistoryKeeper::run_exclusively(Task<Status> update) {
  while (is_updating_) co_await update_finished_.wait();
  is_updating_ = true;
  Status status = co_await update;
  is_updating_ = false;
  update_finished_.notify_all();
  co_return status;
}

Task<Status> HistoryKeeper::try_publish_checkpoint(Root root, const Manifest& manifest, PackId next_pack) {
  FSTORE_CO_RETURN_IF_ERROR(co_await keep_due_checkpoint());
  root.history = root_.root.history;
  // Otherwise the import's packs could be released before any kept checkpoint has them. The next primary could then
  // not tell them from those of an aborted import.
  const bool has_import = std::ranges::count(manifest.leases, Lease::State::kImported, &Lease::state) > 0;
  if ((has_import && root.history.find_oldest_readable() != nullptr) || lacks_intact_checkpoint(root)) {
    FSTORE_CO_RETURN_IF_ERROR(co_await keep_checkpoint(root, manifest.packs, next_pack));
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await store_root(std::move(root)));
  next_pack_ = next_pack;
  for (const Lease& lease : manifest.leases) note_lease(lease);
  collector_.note_published_checkpoint(root_.root, manifest, next_pack);
  co_return Status();
}

Task<Status> HistoryKeeper::keep_due_checkpoint() {
  // `fstore history --keep` may have freed the space for the next checkpoint since the last periodic probe.
  if (context_.errors.is_store_full() && !root_.root.history.checkpoints.empty()) {
    std::ignore = co_await probe_checkpoint(root_.root.history.checkpoints.back().checkpoint);
  }
  Root root = root_.root;
  const HistoryPolicy policy(context_.roots.get_newest_root()->history_window_ms, get_wall_time_ms(),
                             options_.kept_checkpoint_interval);
  if (root.history.find_oldest_readable() == nullptr) co_return Status();
  const bool is_required = lacks_intact_checkpoint(root);
  if (!is_required && !policy.is_checkpoint_due(root)) co_return Status();
  const Status status = co_await keep_checkpoint(root, {}, next_pack_);
  if (status) co_return co_await store_history(std::move(root));
  co_return is_required || context_.errors.is_store_full() ? status : Status();
}

Task<Status> HistoryKeeper::apply_policy(uint64_t thinning_start_id, TimePoint probe_time) {
  Root root = root_.root;
  const uint64_t window_ms = context_.roots.get_newest_root()->history_window_ms;
  const HistoryPolicy policy(window_ms, get_wall_time_ms(), options_.kept_checkpoint_interval);
  if (policy.is_checkpoint_due(root) || lacks_intact_checkpoint(root)) {
    std::ignore = co_await keep_checkpoint(root, {}, next_pack_);
  }
  // The wall clock may be behind, so the store's clock must also put the time in the future.
  if (const std::optional<TimeRange> store_time = context_.store.get_dates().find_range(get_current_time());
      store_time && !root.history.checkpoints.empty() && root.history.checkpoints.back().time_ms > store_time->max_ms) {
    const uint64_t latest_time_ms = std::max(get_wall_time_ms(), store_time->min_ms);
    HistoryPolicy(window_ms, latest_time_ms, options_.kept_checkpoint_interval).correct_future_time(root);
  }
  const Duration window = std::chrono::milliseconds(window_ms);
  const uint64_t expired_id = std::max({released_end_id_, ages_.find_newest_checkpoint(root.history, window),
                                        purge_deadlines_.find_newest_checkpoint(root.history, window)});
  const auto remove_checkpoints = [&](uint64_t intact_id, HistoryPolicy::ThinningPredicate may_thin) {
    DatabaseHistory history = root.history;
    policy.remove_checkpoints(history, exports_, expired_id, intact_id, may_thin);
    return history;
  };
  // The probe is outdated if this update has waited for a refused one.
  const bool is_probe_recent = get_current_time() - probe_time < ErrorReporter::kFullStoreRetryPeriod;
  const ThinningVerifier::PredecessorIds verified_ids = verifier_.take_verified_ids();
  const auto is_verified = [&](uint64_t id, uint64_t predecessor_id) {
    return verified_ids.contains(id) && verified_ids.at(id) == predecessor_id;
  };
  root.history = remove_checkpoints(is_probe_recent ? thinning_start_id : UINT64_MAX, is_verified);
  absl::btree_set<uint64_t> candidate_ids;
  remove_checkpoints(intact_id_, [&](uint64_t id, uint64_t) { return candidate_ids.insert(id).second; });
  is_thinning_due_ = !candidate_ids.empty();
  verifier_.set_candidates(std::move(candidate_ids));
  if (root.history == root_.root.history && !policy.is_age_update_due(root, ages_.measure_ages(root)))
    co_return Status();
  co_return co_await store_history(std::move(root));
}

Task<Status> HistoryKeeper::keep_checkpoint(Root& root, std::span<const PackUsage> changed_packs, PackId next_pack) {
  HeldPackList list;
  for (const auto& [pack, released] : collector_.get_held_packs()) list.packs.push_back(released);
  for (const PackUsage& usage : changed_packs) {
    const ReleasedPack released{usage.pack, usage.total_bytes, root.checkpoint.id};
    if (usage.live_bytes == 0 && root.history.holds_pack(released)) list.packs.push_back(released);
  }
  std::string key;
  if (!list.packs.empty()) {
    key = get_held_pack_list_key(root.term, root_.root.version, written_list_count_++);
    // It is not retried here, so that history can expire between the attempts on a full store.
    const Result<std::string> etag = co_await context_.store.put_object({key, share_bytes(encode_object(list))});
    if (!etag) {
      context_.errors.report_error("writing the history", etag.error());
      collector_.note_abandoned_object(key);
      co_return make_error(ErrorCode::kUnavailable, "{}", etag.error().message);
    }
  }
  root.history.held_pack_list_key = std::move(key);
  const HistoryPolicy policy(context_.roots.get_newest_root()->history_window_ms, get_wall_time_ms(),
                             options_.kept_checkpoint_interval);
  uint64_t time_ms = policy.choose_kept_time_ms(root);
  // No time after its publication may select the deleted checkpoint before it.
  if (lacks_intact_checkpoint(root)) time_ms = std::min(time_ms, root.find_checkpoint_time_ms().value_or(time_ms));
  root.history.checkpoints.push_back(root.make_kept_checkpoint(time_ms, next_pack));
  co_return Status();
}

Task<Status> HistoryKeeper::store_history(Root root) {
  FSTORE_CO_RETURN_IF_ERROR(co_await store_root(std::move(root)));
  collector_.note_stored_root(root_.root);
  co_return Status();
}

Task<Status> HistoryKeeper::store_root(Root root) {
  root.history_window_ms = root_.root.history_window_ms;  // Only tools change it.
  root.log_nodes = root_.root.log_nodes;
  root.generation = root_.root.generation;
  root.ages = ages_.measure_ages(root);
  Result<StoredRoot> stored = co_await context_.roots.replace_root(root_, std::move(root));
  FSTORE_CO_RETURN_IF_ERROR(stored);
  root_ = std::move(*stored);
  co_return Status();
}

void HistoryKeeper::note_lease(const Lease& lease) {
  exports_.erase(lease.id);
  if (lease.state == Lease::State::kExporting) exports_.insert(lease.id);
}

}  // namespace fstore
