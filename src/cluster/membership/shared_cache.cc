#include "cluster/membership/shared_cache.h"

#include <algorithm>
#include <cmath>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kMeasurementInterval = 100ms;
constexpr Duration kRateTimeConstant = 5s;
constexpr Duration kPollInterval = 25ms;
constexpr Duration kPollTimeout = 250ms;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

SharedCache::SharedCache(const MembershipOptions& options, const DiskCacheOptions& disk_options, std::string address,
                         const Environment& environment, uint64_t random_seed)
    : control_(environment.control),
      warm_(environment.warm),
      peers_(environment.peers),
      placement_(environment.placement),
      membership_(options, std::move(address), control_, placement_, random_seed),
      supplier_(environment.store, peers_, membership_, placement_) {
  if (environment.disk == nullptr) return;
  disk_ = std::make_unique<DiskCache>(disk_options, warm_, *environment.disk, environment.store, environment.errors,
                                      &supplier_);
}

void SharedCache::start() {
  control_.post([this] { control_tasks_.spawn(membership_.run(disk_.get())); });
  warm_.post([this] {
    warm_tasks_.spawn(supplier_.run());
    warm_tasks_.spawn(measure_progress());
  });
}

bool SharedCache::is_filling() const {
  const std::shared_ptr<const Placement> placement = placement_.get_placement();
  return (disk_ && !disk_->is_filled()) || std::ranges::any_of(placement->get_members(), [&](const Member& member) {
           return member.id != placement->get_own_id() && member.is_connected && member.is_filling;
         });
}

Task<> SharedCache::measure_progress() {
  double rate = 0;
  uint64_t filled_bytes = 0;
  std::shared_ptr<const Placement> measured_placement;
  std::vector<uint32_t> measured_fills;
  while (true) {
    const TimePoint start_time = get_current_time();
    co_await sleep_for(kMeasurementInterval);
    const double seconds = convert_to_seconds(get_current_time() - start_time);
    const uint64_t old_bytes = std::exchange(filled_bytes, supplier_.get_store_bytes() + supplier_.get_peer_bytes());
    rate = std::lerp(static_cast<double>(filled_bytes - old_bytes) / seconds, rate,
                     std::exp(-seconds / convert_to_seconds(kRateTimeConstant)));
    fill_bytes_per_second_ = static_cast<uint64_t>(rate);

    const std::shared_ptr<const Placement> placement = placement_.get_placement();
    const auto get_fill_ppm = [&](const Member& member) {
      const bool is_peer = member.id != placement->get_own_id() && member.is_connected;
      return is_peer && peers_.is_reachable(member.id) ? member.fill_ppm : 0;
    };
    std::vector<uint32_t> fills;
    std::ranges::transform(placement->get_members(), std::back_inserter(fills), get_fill_ppm);
    if (measured_placement && measured_placement->has_same_ownership(*placement) && fills == measured_fills) continue;
    const Placement::Coverage coverage = placement->estimate_peer_coverage(fills);
    owned_peer_coverage_ = coverage.of_owned_packs;
    unowned_peer_coverage_ = coverage.of_other_packs;
    measured_placement = placement;
    measured_fills = std::move(fills);
  }
}

DiskCacheStatistics SharedCache::get_statistics() const {
  DiskCacheStatistics statistics = disk_ ? disk_->get_statistics() : DiskCacheStatistics();
  statistics.fill_bytes_per_second = fill_bytes_per_second_;
  statistics.store_fill_bytes = supplier_.get_store_bytes();
  statistics.peer_fill_bytes = supplier_.get_peer_bytes();
  statistics.is_fleet_cold = membership_.is_fleet_cold();
  if (disk_ && !disk_->is_filled()) {
    const uint64_t free_bytes = statistics.capacity_bytes - std::min(statistics.capacity_bytes, statistics.used_bytes);
    statistics.remaining_fill_bytes = std::min(statistics.unfilled_bytes, free_bytes);
  }
  if (statistics.capacity_bytes == 0) {
    statistics.reachable_fraction = unowned_peer_coverage_;
  } else if (statistics.live_bytes > 0) {
    const uint64_t missing_bytes = statistics.live_bytes - statistics.covered_bytes;
    const uint64_t owned_bytes = std::min(missing_bytes, statistics.owned_bytes - statistics.covered_owned_bytes);
    const double unreachable_bytes = static_cast<double>(owned_bytes) * (1 - owned_peer_coverage_) +
                                     static_cast<double>(missing_bytes - owned_bytes) * (1 - unowned_peer_coverage_);
    statistics.reachable_fraction = 1 - unreachable_bytes / static_cast<double>(statistics.live_bytes);
  }
  return statistics;
}

Future<Status> SharedCache::wait_for_peers(std::vector<PackId> packs, TimePoint deadline) {
  const std::shared_ptr<const Placement> placement = placement_.get_placement();
  std::erase_if(packs, [&](PackId pack) { return placement->owns_pack(pack); });
  if (packs.empty()) return make_ready_future(Status());
  const Promise<Status> promise;
  warm_.post([this, deadline, promise, packs = std::move(packs)]() mutable {
    warm_tasks_.spawn(poll_packs(std::move(packs), deadline, promise));
  });
  return promise.get_future();
}

Task<> SharedCache::poll_packs(std::vector<PackId> packs, TimePoint deadline, Promise<Status> promise) {
  std::set<MemberId> skipped_members;
  for (const PackId pack : packs) {
    while (get_current_time() < deadline && co_await is_pack_pending(pack, skipped_members)) {
      record_rare_branch("adoption waits for a peer");
      co_await sleep_for(kPollInterval);
    }
  }
  promise.set_value({});
}

// True if no owner has the pack, and one that responds is about to get it.
Task<bool> SharedCache::is_pack_pending(PackId pack, std::set<MemberId>& skipped_members) {
  const std::shared_ptr<const Placement> placement = placement_.get_placement();
  Placement::Members owners = placement->rank_members(pack);
  owners.resize(std::min({owners.size(), placement->get_copy_count(), Placement::kMaxSourceCount}));
  bool is_pending = false;
  for (const Member* owner : owners) {
    // A disk that is neither filled nor filling is full or broken.
    const bool takes_packs = owner->is_connected && (owner->is_filled || owner->is_filling);
    if (!takes_packs || owner->id == placement->get_own_id() || skipped_members.contains(owner->id)) continue;
    const Result<SharedBytes> reply =
        co_await peers_.read_pack_range(*owner, pack, {}, {Priority::kBackground, get_current_time() + kPollTimeout});
    if (reply) co_return false;
    if (reply.error().code == ErrorCode::kNotFound) {
      is_pending = true;
    } else {
      skipped_members.insert(owner->id);
    }
  }
  co_return is_pending;
}

}  // namespace fstore
