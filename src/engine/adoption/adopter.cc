#include "engine/adoption/adopter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/adoption/row_updater.h"
#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// Replaying more segments than this takes longer than loading the catalog and refilling the cache.
constexpr uint64_t kMaxReplayedSegmentCount = 4096;
// Adopting cold costs reader latency, but the installed checkpoint's packs are deleted after the retention time. A
// checkpoint can wait for the warming of its predecessor and then for its own, each with a last attempt.
constexpr int kWarmingTimeoutsPerRetention = 3;
constexpr Duration kMinWarmingTimeout = 1s;
constexpr Duration kMaxWarmingTimeout = 10s;
// An attempt that starts after the deadline, as at the end of an outage, still gets this fraction of the timeout.
constexpr int kLastAttemptDivisor = 5;
// An adoption that starts late, or amid frequent checkpoints, still warms the pages that a disk holds for this long.
// The rest of it then fits into a second, so a node that its readers saturate does not fall behind. See
// journal/adoption-cost.md.
constexpr Duration kMinDiskWarmingTime = 750ms;
constexpr int kRowUpdatePeriodDivisor = 16;
constexpr Duration kLogPollInterval = 20ms;
constexpr Duration kDiskOpenTimeout = 2s;

}  // namespace

Adopter::Adopter(Engine& engine, ObjectStore& store, PageFetcher& fetcher, CacheTiers& tiers, RootTracker& roots,
                 ErrorReporter& errors, size_t overlay_limit_bytes, Duration min_retention)
    : engine_(engine),
      store_(store),
      fetcher_(fetcher),
      tiers_(tiers),
      roots_(roots),
      errors_(errors),
      overlay_limit_bytes_(overlay_limit_bytes),
      warming_timeout_(
          std::clamp(min_retention / kWarmingTimeoutsPerRetention, kMinWarmingTimeout, kMaxWarmingTimeout)) {}

Task<> Adopter::run() {
  TaskGroup tasks;
  tasks.spawn(root_backlog_.record_roots());
  Backoff backoff;
  while (true) {
    const uint64_t generation = roots_.get_change_signal().get_generation();
    const std::shared_ptr<const Root> root = roots_.get_newest_root();
    const auto is_adopted = [&](const std::shared_ptr<const Snapshot>& snapshot) {
      return snapshot && snapshot->checkpoint.id >= root->checkpoint.id;
    };
    if (const bool is_idle = !root || is_adopted(engine_.get_snapshot()); is_idle) {
      co_await roots_.get_change_signal().wait_for_change(generation);
    } else if (const Status status = co_await advance_to_checkpoint(*root); status) {
      tiers_.finish_adoption();
      backoff.reset();
      warming_deadline_.reset();
      has_warming_failed_ = false;
    } else {
      errors_.report_error(fmt::format("adopting checkpoint {}", root->checkpoint.id), status.error());
      // The checkpoint may have been collected, and only a newer root can tell.
      if (status.error().code == ErrorCode::kNotFound) static_cast<void>(co_await roots_.read_root());
      co_await backoff.sleep();
    }
  }
}

bool Adopter::is_overlay_over_limit() const {
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  return snapshot && snapshot->get_overlay_bytes() > 2 * overlay_limit_bytes_;
}

size_t Adopter::get_free_overlay_bytes() const {
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  return 2 * overlay_limit_bytes_ - (snapshot ? std::min(snapshot->get_overlay_bytes(), 2 * overlay_limit_bytes_) : 0);
}

Status Adopter::check_overlay_capacity() const {
  if (!is_overlay_over_limit()) return {};
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  const std::shared_ptr<const Root> root = roots_.get_newest_root();
  if (root->checkpoint.id <= snapshot->checkpoint.id || snapshot->point.next_slot.sequence < awaited_sequence_)
    return {};
  record_rare_branch("log application paused for adoption");
  return make_error(ErrorCode::kUnavailable, "the overlay holds {} bytes; waiting to adopt checkpoint {}",
                    snapshot->get_overlay_bytes(), root->checkpoint.id);
}

Task<Status> Adopter::advance_to_checkpoint(const Root& root) {
  // The target stays fixed while the log catches up, or a lagging node would never adopt anything.
  while (true) {
    const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
    if (snapshot && snapshot->point.next_slot.sequence >= root.get_log_floor()) break;
    const std::shared_ptr<const Root> newest = roots_.get_newest_root();
    if (!snapshot || should_restart(*snapshot, *newest)) co_return co_await restart_from_checkpoint(*newest);
    if (is_overlay_over_limit()) {
      const std::shared_ptr<const Root> nearest = root_backlog_.find_nearest_root(*snapshot);
      if (!nearest) co_return co_await restart_from_checkpoint(*newest);
      if (snapshot->point.next_slot.sequence >= nearest->get_log_floor()) {
        record_rare_branch("full overlay adopts an earlier checkpoint");
        const Status status = co_await adopt_checkpoint(*nearest);
        if (status || has_error_code(status, ErrorCode::kUnavailable)) co_return status;
        co_return co_await restart_from_checkpoint(*newest);  // The earlier manifests may have been deleted.
      }
      awaited_sequence_ = nearest->get_log_floor();
    }
    record_rare_branch("checkpoint waits for the log");
    co_await sleep_for(kLogPollInterval);
  }
  co_return co_await adopt_checkpoint(root);
}

bool Adopter::should_restart(const Snapshot& snapshot, const Root& root) const {
  const uint64_t sequence = snapshot.point.next_slot.sequence;
  return missing_sequence_ == sequence || root.get_log_floor() - sequence > kMaxReplayedSegmentCount;
}

Task<Status> Adopter::restart_from_checkpoint(const Root& root) {
  const TimePoint start_time = get_current_time();
  const Result<Catalog> catalog = co_await read_full_catalog(root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  if (engine_.get_snapshot()) record_rare_branch("restart from a checkpoint");
  if (engine_.restart_from_checkpoint(*catalog)) {
    fetcher_.get_cache().start_row_update(std::nullopt, root.checkpoint.id);
    fetcher_.get_cache().finish_row_update();
    engine_.get_background_times().catalog_load.record_duration(get_current_time() - start_time);
    spdlog::info("loaded checkpoint {}: position {}, {} tables", root.checkpoint.id, root.checkpoint.point.position,
                 catalog->tables.size());
  }
  co_return Status();
}

// The disk cache opens meanwhile, so that the first reads find it.
Task<Result<Catalog>> Adopter::read_full_catalog(const Root& root) {
  engine_.set_origins(root.origins);
  if (disk_ != nullptr) disk_->start(root.database_id);
  const TimePoint open_deadline = get_current_time() + kDiskOpenTimeout;
  Result<Catalog> catalog = co_await read_catalog(store_, root);
  if (is_object_lost(catalog) && !engine_.get_snapshot())
    catalog.error().message += "; if this lasts, run fstore repair";
  if (!catalog) co_return catalog;
  for (const CopyOrigin& origin : root.origins) catalog->position_gaps.add_gap(origin.get_gap());
  tiers_.replace_catalog(list_packs(*catalog));
  if (disk_ != nullptr && !engine_.get_snapshot()) co_await disk_->wait_until_opened(open_deadline);
  co_return catalog;
}

Task<Status> Adopter::adopt_checkpoint(const Root& root) {
  const TimePoint start_time = get_current_time();
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  pacing_period_ = std::min(pacing_.start_run(), warming_timeout_ / 2);
  if (root.checkpoint.id > snapshot->checkpoint.id + 1) pacing_period_ = {};  // This node is behind.
  CheckpointWarmer warmer(*snapshot, fetcher_, predict_pack_tier(),
                          [&] { return should_stop_disk_reads(root, start_time); });
  const Result<Catalog> changes = co_await read_changes_and_warm(root, *snapshot, warmer);
  FSTORE_CO_RETURN_IF_ERROR(changes);

  const TimePoint plan_time = get_current_time();
  AdoptionPlan plan = AdoptionPlan::prepare(*snapshot, *changes);
  engine_.get_background_times().plan.record_duration(get_current_time() - plan_time);
  // From here to the commit, the cache admits no row.
  co_await update_cached_rows(*snapshot, root.checkpoint, fetcher_.get_cache(),
                              pacing_period_ / kRowUpdatePeriodDivisor);
  engine_.get_background_times().prepare.record_duration(get_current_time() - start_time);
  co_await yield_to_executor();
  FSTORE_CO_RETURN_IF_ERROR(engine_.commit_adoption(std::move(plan)));
  if (warmer.has_skipped_pages()) engine_.get_background_times().partial_warming_count.increment();
  co_await warmer.mark_replaced_pages_obsolete(pacing_period_);
  co_return Status();
}

PageTier Adopter::predict_pack_tier() const {
  if (has_warming_failed_ || !tiers_.is_covered()) return PageTier::kStore;
  if (disk_ == nullptr) return PageTier::kPeer;
  const DiskCacheStatistics disk = disk_->get_statistics();
  return disk.capacity_bytes > 0 && !disk.is_suspended && disk.owned_bytes >= disk.live_bytes ? PageTier::kDisk
                                                                                              : PageTier::kPeer;
}

bool Adopter::should_stop_disk_reads(const Root& root, TimePoint start_time) const {
  const TimePoint now = get_current_time();
  if (now < start_time + kMinDiskWarmingTime) return false;
  // A slow disk must not cause the timeout of the warming either.
  return roots_.get_newest_root()->checkpoint.id != root.checkpoint.id ||
         now + warming_timeout_ / kLastAttemptDivisor >= warming_deadline_.value_or(kNoDeadline);
}

Task<Result<Catalog>> Adopter::read_changes_and_warm(const Root& root, const Snapshot& snapshot,
                                                     CheckpointWarmer& warmer) {
  const uint64_t first_id = snapshot.checkpoint.id + 1;
  // After a rollback of the root, the installed id may denote another checkpoint. Only a root that retains it tells.
  if (!root.retains_checkpoint(std::max<uint64_t>(snapshot.checkpoint.id, 1))) {
    record_rare_branch("adoption from the full catalog");
    co_return co_await read_full_catalog(root);
  }
  if (first_id < root.checkpoint.id) record_rare_branch("adoption skips checkpoints");

  const TimePoint shared_deadline = warming_deadline_.value_or(get_current_time() + warming_timeout_);
  warming_deadline_ = shared_deadline;
  TaskGroup tasks;
  std::vector<Future<Result<PageList>>> page_lists;
  for (uint64_t id = first_id; id <= root.checkpoint.id; ++id) {
    page_lists.push_back(tasks.spawn(read_object<PageList>(store_, {get_page_list_key(root.get_checkpoint_name(id))})));
  }
  Result<std::vector<Manifest>> manifests = co_await read_manifests(store_, root, snapshot.checkpoint.id);
  const bool is_last_attempt = get_current_time() >= shared_deadline;
  if (!manifests && is_last_attempt && root.catalog_checkpoint_id >= first_id) {
    errors_.report_error("reading the manifests", manifests.error());
    co_return co_await read_full_catalog(root);
  }
  FSTORE_CO_RETURN_IF_ERROR(manifests);

  const TimePoint deadline = std::max(shared_deadline, get_current_time() + warming_timeout_ / kLastAttemptDivisor);
  Catalog changes{.checkpoint = snapshot.checkpoint};
  std::span<Manifest> remaining_manifests = *manifests;
  Future<Status> warming = tasks.spawn(warm_checkpoints(remaining_manifests, page_lists, changes, warmer, deadline));
  // A full overlay has paused the log and taken the cache's memory, which costs the readers more than cold pages.
  while (!warming.is_ready() && get_current_time() < deadline && !is_overlay_over_limit()) {
    co_await warming.wait_until_ready(std::min(deadline, get_current_time() + kLogPollInterval));
  }
  tasks.cancel_all();
  Status warmed;
  if (warming.is_ready()) {
    warmed = warming.take_value();
  } else if (get_current_time() >= deadline) {
    warmed = make_error(ErrorCode::kUnavailable, "timeout while warming pages");
  }

  // A warmer that has relied on the disk has rebuilt no page, so the next attempt does.
  if (!warmed && !std::exchange(has_warming_failed_, true) && warmer.get_pack_tier() == PageTier::kDisk) {
    co_return tl::unexpected(warmed.error());
  }
  // While the store is unavailable the overlay can serve rows that the new pages could not, so adoption waits. The
  // next attempt then cannot read the manifests. If it can, the store works, and the deadline applies.
  const bool can_wait = !is_last_attempt && snapshot.get_overlay_bytes() < overlay_limit_bytes_ / 2;
  if (has_error_code(warmed, ErrorCode::kUnavailable) && can_wait) co_return tl::unexpected(warmed.error());
  if (!warmed) errors_.report_error("warming a checkpoint", warmed.error());
  for (Manifest& manifest : remaining_manifests) changes.apply_manifest(std::move(manifest));
  co_return changes;
}

Task<Status> Adopter::warm_checkpoints(std::span<Manifest>& manifests, std::vector<Future<Result<PageList>>> page_lists,
                                       Catalog& changes, CheckpointWarmer& warmer, TimePoint deadline) const {
  // The second half of the time remains for fetching the pages elsewhere.
  Future<Status> filled = tiers_.add_checkpoints(changes.checkpoint.id, collect_pack_changes(manifests),
                                                 get_current_time() + (deadline - get_current_time()) / 2);
  for (Future<Result<PageList>>& page_list : page_lists) {
    const Result<PageList> pages = co_await page_list;
    if (has_error_code(pages, ErrorCode::kUnavailable)) co_return tl::unexpected(pages.error());
    if (pages) co_await warmer.rebuild_pages(changes, manifests.front(), *pages, pacing_period_);
    changes.apply_manifest(std::move(manifests.front()));
    manifests = manifests.subspan(1);
  }
  const TimePoint wait_start_time = get_current_time();
  TaskGroup early_reads;
  while (!filled.is_ready()) {
    early_reads.spawn(warmer.read_arrived_pages(pacing_period_));
    co_await filled.wait_until_ready(get_current_time() + kLogPollInterval);
  }
  FSTORE_CO_RETURN_IF_ERROR(filled.take_value());
  engine_.get_background_times().pack_wait.record_duration(get_current_time() - wait_start_time);
  FSTORE_CO_RETURN_IF_ERROR(co_await warmer.fetch_remaining_pages(changes, deadline, pacing_period_));
  co_await early_reads.join();
  co_return Status();
}

}  // namespace fstore
