#pragma once

#include "admission/load_shedder.h"
#include "server/session/open_loop_detector.h"

namespace fstore::router {

// Refuses the reads that the fleet cannot serve, before they cost a node anything. See journal/router-links.md.
//
// As on a node, only clients that send without waiting for replies are refused, since others slow down by themselves,
// and each tenant gets an equal share.
class OverloadControl {
 public:
  struct Client {
    OpenLoopDetector detector;
    uint64_t marked_overload_index = 0;  // The client counts as open-loop until that overload ends.
  };

  void record_reply(Duration latency) {
    total_latency_ += latency;
    ++reply_count_;
  }
  // Called ten times a second. A latency that levels off is that of the store, not an overload.
  void finish_period(bool is_fleet_full) {
    const Duration latency = std::exchange(total_latency_, {}) / std::max<int64_t>(std::exchange(reply_count_, 0), 1);
    // A long backlog grows by too small a share for the first comparison.
    const bool has_grown =
        latency > previous_latency_ + previous_latency_ / 16 || latency > std::max(kLongLatency, smoothed_latency_);
    previous_latency_ = latency;
    smoothed_latency_ += (latency - smoothed_latency_) / 8;
    growth_count_ = is_fleet_full && has_grown ? growth_count_ + 1 : 0;
    if (growth_count_ >= kMinGrowthCount && remaining_period_count_ == 0) ++overload_index_;
    if (growth_count_ >= kMinGrowthCount || (std::exchange(has_refused_, false) && is_fleet_full)) {
      remaining_period_count_ = kOverloadPeriodCount;
    } else if (remaining_period_count_ > 0) {
      --remaining_period_count_;
    }
  }

  // Refusals hide the evidence of the detector.
  [[nodiscard]] bool is_open_loop(const Client& client) const {
    return client.detector.is_open_loop() ||
           (remaining_period_count_ > 0 && client.marked_overload_index == overload_index_);
  }
  // For a read that has waited in the router for `delay`.
  bool try_admit_read(Client& client, uint64_t tenant_hash, bool is_node_full, Duration delay) {
    if (remaining_period_count_ == 0 || !is_open_loop(client)) return true;
    client.marked_overload_index = overload_index_;
    const bool is_admitted = delay <= kMaxStartDelay && shares_.try_admit_read(tenant_hash, is_node_full);
    if (is_admitted) shares_.record_work(tenant_hash, 1, kReadWorkBytes);
    has_refused_ = has_refused_ || !is_admitted;
    return is_admitted;
  }

 private:
  static constexpr size_t kMinGrowthCount = 5;
  static constexpr size_t kOverloadPeriodCount = 10;
  static constexpr Duration kLongLatency = 1s;
  static constexpr Duration kMaxStartDelay = 20ms;
  // Lets a tenant be four reads ahead of its share.
  static constexpr size_t kReadWorkBytes = 64 * kKiB;

  LoadShedder shares_{kDistantPast};
  uint64_t overload_index_ = 0;
  Duration total_latency_{};
  int64_t reply_count_ = 0;
  Duration previous_latency_{};  // The mean of the last period.
  Duration smoothed_latency_{};
  size_t growth_count_ = 0;
  size_t remaining_period_count_ = 0;
  bool has_refused_ = false;
};

}  // namespace fstore::router
