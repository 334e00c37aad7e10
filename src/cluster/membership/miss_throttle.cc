#include "cluster/membership/miss_throttle.h"

#include <utility>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kInterval = 250ms;
// The limit starts when a fill has waited for the first time, and ends when none has for the second.
constexpr Duration kCongestedWaitTime = 1s;
constexpr Duration kHoldTime = 5s;
constexpr uint64_t kFillBytesPerMissByte = 9;

}  // namespace

Task<> throttle_misses(const SharedCache& cache, const PlacementHolder& placement, const ObjectStore& store,
                       PageFetcher& fetcher) {
  TimePoint end_time = kDistantPast;
  for (uint64_t other_bytes = 0;;) {
    co_await sleep_for(kInterval);
    const DiskCacheStatistics disk = cache.get_statistics();
    const std::shared_ptr<const Placement> members = placement.get_placement();
    const uint64_t old_bytes = std::exchange(other_bytes, store.get_traffic().bytes_read - disk.store_fill_bytes);
    // The fills of a disk that cannot hold its share never end.
    const bool can_finish = disk.unfilled_bytes > 0 && disk.used_bytes + disk.unfilled_bytes <= disk.capacity_bytes;
    if (!can_finish || !members->has_peers()) {
      end_time = kDistantPast;
    } else if (cache.get_download_wait_time() > kCongestedWaitTime) {
      end_time = get_current_time() + kHoldTime;
    }
    // Each download is copied to the other owners.
    const uint64_t allowed_rate = disk.fill_bytes_per_second / members->get_copy_count() / kFillBytesPerMissByte;
    const uint64_t allowed_bytes = allowed_rate * kInterval / 1s;
    if (get_current_time() >= end_time || other_bytes <= old_bytes) continue;
    record_rare_branch("misses throttled for fills");
    fetcher.reduce_read_requests(static_cast<double>(allowed_bytes) / static_cast<double>(other_bytes - old_bytes));
  }
}

}  // namespace fstore
