#include "cluster/primary/full_store_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/checkpoint/garbage_collector.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// A refused PUT is repeated within this time.
constexpr Duration kRetryPeriod = 1s;
// While space remains to be reclaimed, a checkpointer without writes publishes at least once in this many intervals.
constexpr int kIdleIntervalCount = 3;

bool is_store_full(const ErrorReporter& errors) {
  return get_current_time() - errors.get_last_store_full_time() < kRetryPeriod;
}

}  // namespace

void FullStoreGate::update_state() {
  const TimePoint now = get_current_time();
  const uint64_t root_version = replica_.roots.get_newest_root()->version;
  if (std::exchange(root_version_, root_version) != root_version) root_change_time_ = now;

  if (is_store_full(replica_.errors)) {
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
    if (!is_store_full(context.errors)) continue;
    const std::shared_ptr<const Root> root = context.roots.get_newest_root();
    const Result<Catalog> catalog = co_await read_catalog(context.store, *root);
    if (!catalog) {
      context.errors.report_error("reading the catalog", catalog.error());
      continue;
    }
    record_rare_branch("candidate collects garbage");
    GarbageCollector collector(context, retention, *root, *catalog);
    collector.keep_store_check_objects();
    // The claim of the next term turns the unpublished packs of this one into garbage.
    while (context.roots.get_newest_root()->term == root->term) co_await sleep_for(kRetryPeriod);
  }
}

}  // namespace fstore
