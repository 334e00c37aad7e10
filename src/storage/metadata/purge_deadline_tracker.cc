#include "storage/metadata/purge_deadline_tracker.h"

#include <spdlog/spdlog.h>

#include "runtime/base/backoff.h"
#include "storage/format/purge_deadlines.h"
#include "storage/metadata/history_policy.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {

PurgeDeadlineTracker::PurgeDeadlineTracker(ObjectStore& store, const Root& root) : store_(store) {
  if (root.history.find_oldest_readable() != nullptr) tasks_.spawn(load_deadlines());
}

uint64_t PurgeDeadlineTracker::find_newest_checkpoint(const DatabaseHistory& history, Duration window) const {
  const KeptCheckpoint* oldest = history.find_oldest_readable();
  uint64_t newest_id = 0;
  for (const auto& [clean_id, start_time] : start_times_) {
    // A deadline that has been met says nothing about the checkpoints that remain.
    if (oldest == nullptr || oldest->checkpoint.id >= clean_id || get_current_time() - start_time < window) continue;
    for (const KeptCheckpoint& kept : history.checkpoints) {
      if (kept.is_retired() || kept.checkpoint.id < clean_id) continue;
      newest_id = kept.checkpoint.id;
      break;
    }
  }
  return newest_id;
}

Task<> PurgeDeadlineTracker::load_deadlines() {
  for (Backoff backoff(1s, 1min);; co_await backoff.sleep()) {
    const Status status = co_await try_load_deadlines();
    if (status) co_return;
    spdlog::warn("reading the deadlines of purges: {}", status.error().message);
  }
}

Task<Status> PurgeDeadlineTracker::try_load_deadlines() {
  const Result<PurgeDeadlines> deadlines =
      co_await read_object<PurgeDeadlines>(store_, {std::string(kPurgeDeadlinesKey)});
  if (has_error_code(deadlines, ErrorCode::kNotFound)) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(deadlines);
  const Result<StoredObject> root = co_await store_.get_object({std::string(kRootKey)});
  FSTORE_CO_RETURN_IF_ERROR(root);
  const TimePoint now = get_current_time();
  const uint64_t store_time_ms = std::min(root->modification_time_ms.value_or(0), store_.get_max_clock_time_ms(now));
  constexpr auto kMaxAge = std::chrono::duration_cast<std::chrono::milliseconds>(kMaxHistoryWindow);
  for (const PurgeDeadline& deadline : deadlines->entries) {
    const std::chrono::milliseconds age(static_cast<int64_t>(store_time_ms - deadline.start_time_ms));
    start_times_.emplace(deadline.clean_checkpoint_id, now - std::clamp(age, -kMaxAge, kMaxAge));
  }
  co_return Status();
}

}  // namespace fstore
