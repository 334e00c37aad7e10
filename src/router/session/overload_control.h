#pragma once

#include "admission/load_shedder.h"
#include "router/nodes/backend.h"
#include "server/session/open_loop_detector.h"

namespace fstore::router {

// Refuses the reads that the fleet cannot serve, before they cost a node anything. See journal/router-overload.md.
//
// As on a node, only clients that send without waiting for replies are refused, since others slow down by themselves,
// and each tenant gets an equal share.
//
// A backlog behind a disk, a peer or the store leaves a node idle time, so its ConcurrencyLimit finds no queue. During
// an overload the limits therefore also follow Little's law, with the lowest latency that keeps most of the throughput.
class OverloadControl {
 public:
  static constexpr Duration kPeriod = 100ms;

  struct Client {
    OpenLoopDetector detector;
    uint64_t marked_overload_index = 0;  // The client counts as open-loop until that overload ends.
  };

  // For a short read. `backlog_delay` is its `latency` without waits for proofs and positions, which refusals of other
  // reads would not shorten.
  void record_reply(const Client& client, Duration latency, Duration backlog_delay) {
    total_latency_ += latency;
    ++reply_count_;
    has_backlog_ = has_backlog_ || (backlog_delay > kBacklogLatency && client.detector.is_open_loop());
  }
  void finish_period(bool is_fleet_full, const Backends& nodes);

  // Refusals hide the evidence of the detector.
  [[nodiscard]] bool is_sheddable(const Client& client) const {
    return remaining_period_count_ > 0 &&
           (client.marked_overload_index == overload_index_ || client.detector.is_open_loop());
  }
  // For a read that has waited in the router for `delay`.
  bool try_admit_read(Client& client, uint64_t tenant_hash, const Backend& node, Duration delay);

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr Duration kBacklogLatency = 300ms;
  static constexpr Seconds kMinTargetLatency = 15ms;

  LoadShedder shares_{kDistantPast};
  uint64_t overload_index_ = 0;
  Duration total_latency_{};
  int64_t reply_count_ = 0;
  double refusal_count_ = 0;
  bool has_backlog_ = false;
  Duration previous_latency_{};  // The mean of the last period.
  Duration first_latency_{};     // That of the first period in which it has grown.
  size_t growth_count_ = 0;
  size_t remaining_period_count_ = 0;
  double peak_rate_ = 0;  // Of the replies of all nodes, in this overload.
  Seconds target_latency_ = kMinTargetLatency;
};

}  // namespace fstore::router
