#include "cluster/membership/shared_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "runtime/base/coverage.h"
#include "runtime/base/posted_task.h"

namespace fstore {
namespace {

constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kStartUpdateInterval = 10ms;
constexpr Duration kRateTimeConstant = 5s;
constexpr Duration kHandoverStallTime = 3s;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

SharedCache::SharedCache(const MembershipOptions& options, const DiskCacheOptions& disk_options, std::string address,
                         const Environment& environment, uint64_t random_seed)
    : control_(environment.control),
      warm_(environment.warm),
      placement_(environment.placement),
      membership_(options, std::move(address), control_, placement_, random_seed),
      publisher_(copies_,
                 [this](PackId pack) {
                   if (disk_) disk_->verify_pack(pack);
                 }),
      watcher_(placement_, environment.peers, copies_, environment.serves_reads),
      copier_(environment.peers, watcher_, placement_, environment.store),
      supplier_(environment.store, membership_, copies_, watcher_, publisher_, copier_),
      disk_(environment.disk != nullptr ? std::make_unique<DiskCache>(disk_options, warm_, *environment.disk,
                                                                      environment.store, environment.errors, &supplier_)
                                        : nullptr) {}

void SharedCache::start() {
  control_.post([this] { control_tasks_.spawn(membership_.run(disk_.get())); });
  warm_.post([this] {
    warm_tasks_.spawn(publisher_.run());
    warm_tasks_.spawn(follow_placement());
    warm_tasks_.spawn(measure_fill_rate());
  });
}

Task<> SharedCache::follow_placement() {
  std::shared_ptr<const Placement> role_placement;
  for (Signal& changed = placement_.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    const bool has_members = membership_.is_placed();
    update_state();
    if (role_placement ? !role_placement->has_same_ownership(*watcher_.get_placement())
                       : has_members && watcher_.is_settled()) {
      if (!std::exchange(role_placement, watcher_.get_placement())) {
        copies_.take_changed_packs();
        warm_tasks_.spawn(follow_copies());
      }
      if (disk_) co_await disk_->update_all_roles();
      supplier_.enable_roles();
    }
    const bool awaits_peers = has_members && !role_placement;
    co_await changed.wait_for_change(generation,
                                     get_current_time() + (awaits_peers ? kStartUpdateInterval : kUpdateInterval));
  }
}

Task<> SharedCache::follow_copies() {
  for (Signal& changed = copies_.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    std::vector<PackId> packs = copies_.take_changed_packs();
    if (disk_ && !packs.empty()) co_await disk_->update_roles(std::move(packs));
    co_await changed.wait_for_change(generation);
  }
}

void SharedCache::update_state() {
  const DiskState state = std::max(disk_ ? disk_->get_state() : DiskState::kUnreadable,
                                   is_stopping_ ? DiskState::kStopping : DiskState::kAccepting);
  watcher_.update_members(state);
  publisher_.set_progress(
      {membership_.get_member_id(), state, disk_ && !disk_->is_filled(), live_packs_.get_finished_pack()});
  is_any_peer_filling_ = watcher_.is_any_peer_filling();
  unreachable_peer_count_ = watcher_.count_unreachable_peers();
  const Placement& placement = *watcher_.get_placement();
  is_address_unreachable_ = placement.find_member(placement.get_own_id()) != nullptr &&
                            watcher_.count_publishing_peers() > 0 && !publisher_.has_subscribers();
}

Task<> SharedCache::measure_fill_rate() {
  double rate = 0;
  for (uint64_t filled_bytes = 0;;) {
    const TimePoint start_time = get_current_time();
    co_await sleep_for(kUpdateInterval);
    const double seconds = convert_to_seconds(get_current_time() - start_time);
    const uint64_t old_bytes = std::exchange(filled_bytes, supplier_.get_store_bytes() + copier_.get_copied_bytes());
    rate = std::lerp(static_cast<double>(filled_bytes - old_bytes) / seconds, rate,
                     std::exp(-seconds / convert_to_seconds(kRateTimeConstant)));
    fill_bytes_per_second_ = static_cast<uint64_t>(rate);
  }
}

DiskCacheStatistics SharedCache::get_statistics() const {
  const bool is_complete = live_packs_.is_complete();
  DiskCacheStatistics statistics = disk_ ? disk_->get_statistics() : DiskCacheStatistics();
  statistics.reachable_fraction = is_complete ? copies_.get_readable_fraction() : 0;
  statistics.fill_bytes_per_second = fill_bytes_per_second_;
  statistics.store_fill_bytes = supplier_.get_store_bytes();
  statistics.peer_fill_bytes = copier_.get_copied_bytes();
  statistics.requested_copy_count = membership_.get_requested_copy_count();
  statistics.unreachable_peer_count = unreachable_peer_count_;
  statistics.is_address_unreachable = is_address_unreachable_;
  const uint64_t free_bytes = statistics.capacity_bytes - std::min(statistics.capacity_bytes, statistics.used_bytes);
  // A disk that was filled and has fallen behind catches up, unless it is too small.
  if (disk_ && (!disk_->is_filled() || statistics.unfilled_bytes <= free_bytes)) {
    statistics.remaining_fill_bytes = std::min(statistics.unfilled_bytes, free_bytes);
  }
  return statistics;
}

void SharedCache::replace_catalog(std::vector<PackUsage> packs) {
  warm_.post([this, packs = std::move(packs)]() mutable { live_packs_.replace_catalog(std::move(packs)); });
}

Future<Status> SharedCache::add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes,
                                            TimePoint peer_deadline) {
  return post_task(warm_, warm_tasks_,
                   live_packs_.add_checkpoints(base_checkpoint_id, std::move(changes), peer_deadline));
}

void SharedCache::finish_adoption() {
  if (disk_) warm_.post([this] { disk_->finish_adoption(); });
}

void SharedCache::set_attached_packs(std::vector<PackUsage> packs) {
  warm_.post([this, packs = std::move(packs)]() mutable { live_packs_.set_attached_packs(std::move(packs)); });
}

Future<Status> SharedCache::hand_over_packs() { return post_task(warm_, warm_tasks_, wait_for_handover()); }

Task<Status> SharedCache::wait_for_handover() {
  is_stopping_ = true;
  update_state();
  uint64_t remaining_bytes = copies_.get_sole_copy_bytes();
  if (remaining_bytes == 0 || !watcher_.is_any_peer_accepting()) co_return Status();
  record_rare_branch("packs handed over");
  spdlog::info("handing over {} MiB that no peer holds", remaining_bytes / kMiB);
  for (TimePoint deadline = get_current_time() + kHandoverStallTime;
       remaining_bytes > 0 && get_current_time() < deadline && watcher_.is_any_peer_accepting();) {
    co_await copies_.get_change_signal().wait(deadline);
    if (copies_.get_sole_copy_bytes() >= remaining_bytes) continue;
    remaining_bytes = copies_.get_sole_copy_bytes();
    deadline = get_current_time() + kHandoverStallTime;
  }
  co_return Status();
}

}  // namespace fstore
