#include "cluster/membership/holdings_publisher.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/base/task_group.h"

namespace fstore {
namespace {

// Changes within this fraction of the interval share an update.
constexpr int kMaxUpdatesPerInterval = 20;

}  // namespace

void HoldingsPublisher::record_holding(PackId pack, bool is_held) {
  const MutexLock lock(mutex_);
  recorded_.emplace_back(pack, is_held);
  if (recorded_.size() == 1) holding_recorded_.notify_all();
}

Task<> HoldingsPublisher::run() {
  while (true) {
    const uint64_t generation = holding_recorded_.get_generation();
    std::vector<std::pair<PackId, bool>> changes;
    {
      const MutexLock lock(mutex_);
      changes.swap(recorded_);
    }
    for (const auto& [pack, is_held] : std::exchange(changes, {})) {
      copies_.set_holder(pack, CopyTracker::kOwnSlot, is_held);
      // A pack's changes alternate, so two of them cancel.
      for (Changes& unsent : subscribers_) {
        if (const auto [entry, is_first] = unsent.emplace(pack, is_held); !is_first) unsent.erase(entry);
      }
    }
    changed_.notify_all();
    co_await holding_recorded_.wait_for_change(generation);
  }
}

void HoldingsPublisher::set_progress(const MemberProgress& progress) {
  if (std::exchange(progress_, progress) != progress) changed_.notify_all();
}

Task<Status> HoldingsPublisher::serve_subscriber(Channel& channel) {
  Duration interval = kHoldingsInterval;
  const auto handle_message = [&]<typename Message>(const Message& message) {
    if constexpr (std::same_as<Message, UpdateInterval>) {
      interval = std::max<Duration>(message.interval_ms * 1ms, kHoldingsInterval);
    } else {
      handle_damage_(message.pack);
    }
  };
  TaskGroup sender;
  sender.spawn(send_updates(channel, interval));
  while (true) {
    const Result<SharedBytes> message = co_await channel.receive_message(Duration::max());
    FSTORE_CO_RETURN_IF_ERROR(message);
    FSTORE_CO_RETURN_IF_ERROR(
        (MessageSet<DamagedPackReport, UpdateInterval>::dispatch_message(**message, handle_message)));
  }
}

Task<> HoldingsPublisher::send_updates(Channel& channel, const Duration& interval) {
  const auto unsent = subscribers_.emplace(subscribers_.end());
  const absl::Cleanup unsubscribe = [&] { subscribers_.erase(unsent); };
  std::vector<PackId> added =
      copies_.list_packs([](const PackCopies& copies) { return copies.holders[CopyTracker::kOwnSlot]; });
  while (true) {
    MemberProgress sent_progress = progress_;
    const TimePoint next_update_time = get_current_time() + interval;
    if (channel.get_unsent_bytes() == 0) {
      std::vector<PackId> removed;
      for (const auto& [pack, is_held] : std::exchange(*unsent, {})) (is_held ? added : removed).push_back(pack);
      std::ranges::sort(added);
      send_holdings_update(channel, {progress_, PackIdList::from_sorted(std::exchange(added, {})),
                                     PackIdList::from_sorted(std::move(removed))});
    }
    co_await sleep_for(interval / kMaxUpdatesPerInterval);
    while (unsent->empty() && get_current_time() < next_update_time) {
      if (interval > kHoldingsInterval) sent_progress.finished_pack = progress_.finished_pack;
      if (sent_progress != progress_) break;
      co_await changed_.wait(next_update_time);
    }
  }
}

}  // namespace fstore
