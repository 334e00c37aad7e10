#include "storage/metadata/purge_deadline_tracker.h"

#include <spdlog/spdlog.h>

#include "runtime/base/backoff.h"
#include "storage/metadata/history_policy.h"
#include "storage/metadata/stored_purges.h"

namespace fstore {
namespace {

// True if the ages of `root` omit no time since the purge, because its primary was the last one, and shared this
// process's monotonic clock. The store's clock could then only be wrong.
bool is_downtime_measured(const Root& root, const PurgeDeadline& deadline) {
  const Term term = deadline.first_checkpoint.point.next_slot.term;
  return root.ages.clock_id != 0 && root.ages.clock_id == Executor::get_current().get_clock_id() &&
         root.checkpoint.point.next_slot.term == term && root.term <= term + 1;
}

}  // namespace

PurgeDeadlineTracker::PurgeDeadlineTracker(ObjectStore& store, const Root& root, TimeSource time_source)
    : store_(store) {
  if (root.history.find_oldest_readable() != nullptr) tasks_.spawn(load_deadlines(root, time_source));
}

uint64_t PurgeDeadlineTracker::find_newest_checkpoint(const DatabaseHistory& history, Duration window) const {
  const KeptCheckpoint* oldest = history.find_oldest_readable();
  const std::chrono::milliseconds gap(HistoryPolicy(to_milliseconds(window), get_wall_time_ms()).get_widest_gap_ms());
  uint64_t newest_id = 0;
  for (const auto& [clean_id, start_time] : start_times_) {
    // A deadline that has been met says nothing about the checkpoints that remain.
    if (oldest == nullptr || oldest->checkpoint.id >= clean_id || get_current_time() - start_time < window + gap)
      continue;
    for (const KeptCheckpoint& kept : history.checkpoints) {
      if (kept.is_retired() || kept.checkpoint.id < clean_id) continue;
      newest_id = kept.checkpoint.id;
      break;
    }
  }
  return newest_id;
}

Task<> PurgeDeadlineTracker::load_deadlines(Root root, TimeSource time_source) {
  for (Backoff backoff(1s, 1min);; co_await backoff.sleep()) {
    Result<PurgeDeadlines> deadlines = co_await read_purge_deadlines(store_);
    if (has_error_code(deadlines, ErrorCode::kNotFound)) co_return;
    if (deadlines) std::erase_if(deadlines->entries, std::bind_front(is_downtime_measured, std::cref(root)));
    // The damage may be in transit, so the reads continue.
    const bool is_damaged = has_error_code(deadlines, ErrorCode::kCorrupt);
    if (is_damaged) {
      spdlog::warn("estimating the deadlines of purges: {}", deadlines.error().message);
      deadlines = co_await estimate_purge_deadlines(store_, root);
    }
    Status status = deadlines.map([](const PurgeDeadlines&) {});
    if (status) status = co_await set_deadlines(*deadlines, time_source);
    if (status && !is_damaged) co_return;
    if (!status) spdlog::warn("reading the deadlines of purges: {}", status.error().message);
  }
}

Task<Status> PurgeDeadlineTracker::set_deadlines(const PurgeDeadlines& deadlines, TimeSource time_source) {
  const Result<StoredObject> root = co_await store_.get_object({std::string(kRootKey)});
  FSTORE_CO_RETURN_IF_ERROR(root);
  const TimePoint now = get_current_time();
  const std::optional<uint64_t> reported_time_ms =
      time_source == TimeSource::kDateHeader ? root->response_time_ms : root->modification_time_ms;
  const uint64_t store_time_ms = std::min(reported_time_ms.value_or(0), store_.get_dates().get_max_time_ms(now));
  constexpr auto kMaxAge = std::chrono::duration_cast<std::chrono::milliseconds>(kMaxHistoryWindow);
  start_times_.clear();
  for (const PurgeDeadline& deadline : deadlines.entries) {
    const std::chrono::milliseconds age(static_cast<int64_t>(store_time_ms - deadline.start_time_ms));
    start_times_.emplace(deadline.clean_checkpoint_id, now - std::clamp(age, -kMaxAge, kMaxAge));
  }
  co_return Status();
}

}  // namespace fstore
