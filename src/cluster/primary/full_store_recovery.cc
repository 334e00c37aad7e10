#include "cluster/primary/full_store_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/checkpoint/garbage_collector.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr Duration kRetryPeriod = ErrorReporter::kFullStoreRetryPeriod;
// The history is shortened, and the space of that is available, within this time, unless the store refuses the root
// too.
constexpr Duration kHistoryDeletionPeriod = 5 * kRetryPeriod;
// While space remains to be reclaimed, a checkpointer without writes publishes at least once in this many intervals.
constexpr int kIdleIntervalCount = 3;

}  // namespace

void FullStoreGate::update_state() {
  const TimePoint now = get_current_time();
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (std::exchange(root_version_, root->version) != root->version) root_change_time_ = now;
  const bool is_full = replica_.errors.is_store_full();
  const DatabaseHistory& history = root->history;
  const bool is_shortened =
      std::exchange(truncation_time_ms_, history.truncation_time_ms) != history.truncation_time_ms;
  if (is_shortened || (!is_full && !history.checkpoints.empty())) history_time_ = now;

  if (is_full) {
    if (now - history_time_ < kHistoryDeletionPeriod) return;
    if (std::exchange(is_closed_, true)) return;
    record_rare_branch("writes refused because the store is full");
    return spdlog::error("the store is full: refusing writes while garbage is collected");
  }
  if (!is_closed_) return;
  const TimePoint full_time = replica_.errors.get_last_store_full_time();
  const Duration idle_period = kRetryPeriod + kIdleIntervalCount * std::min(options_.interval, options_.retention);
  // After a retention period, the first checkpoints have freed space, even if more of them follow.
  is_closed_ = now - std::max(full_time, root_change_time_) < idle_period && now - full_time < options_.retention;
  if (!is_closed_) spdlog::info("the store has space again: accepting writes");
}

Task<> collect_garbage_when_store_is_full(CheckpointContext context, Duration retention) {
  for (;; co_await sleep_for(kRetryPeriod)) {
    if (!context.errors.is_store_full()) continue;
    const std::shared_ptr<const Root> root = context.roots.get_newest_root();
    const Result<Catalog> catalog = co_await read_catalog(context.store, *root);
    if (!catalog) {
      context.errors.report_error("reading the catalog", catalog.error());
      continue;
    }
    record_rare_branch("candidate collects garbage");
    GarbageCollector collector(context, retention, *root, *catalog,
                               co_await recover_held_packs(context.store, *root, *catalog, context.errors));
    collector.keep_store_check_objects();
    // The claim of the next term turns the unpublished packs of this one into garbage.
    while (context.roots.get_newest_root()->term == root->term) co_await sleep_for(kRetryPeriod);
  }
}

}  // namespace fstore
