#pragma once

#include <array>

#include "router/session/routed_request.h"

namespace fstore::router {

// Applies WAIT to the reads of one session as a node does, across attempts and streams: time spent behind a read
// that was refused counts toward the WAIT of a read with the same cause.
class ReadWaits {
 public:
  // True if `reply` ends a wait for a position, a proof of freshness or a node's recovery.
  [[nodiscard]] static bool is_wait_refusal(std::string_view reply);
  [[nodiscard]] static bool has_wait_expired(const RoutedRequest& request, TimePoint now);
  // The WAIT of the next attempt of `request`.
  [[nodiscard]] static Duration get_attempt_timeout(const RoutedRequest& request, TimePoint now);

  // Sets `start_time` and `wait_credit` of a new `request`.
  void start_wait(RoutedRequest& request, TimePoint now) const;
  // Follows start_wait() for a read in a snapshot on `node`, which has one attempt.
  void limit_pinned_credit(RoutedRequest& request, const Backend& node, TimePoint now) const;
  // For a wait refusal of the attempt that was sent to `node` at `send_time`. Returns true if `request` should be sent
  // again, because the node has waited for less than it is entitled to.
  [[nodiscard]] bool try_continue_wait(RoutedRequest& request, std::string_view reply, TimePoint send_time,
                                       const Backend& node, TimePoint now) const;
  // The client gets the wait refusal `reply`.
  void record_refusal(const RoutedRequest& request, std::string_view reply, TimePoint now);

 private:
  struct FailedWait {
    [[nodiscard]] Duration get_credit(const RoutedRequest& request) const;

    TimePoint start_time = kDistantPast;
    TimePoint end_time = kDistantPast;
    std::optional<Duration> max_staleness{};
  };

  // The credit of `request`, if it waits on `node` for the cause of `cause_index`.
  [[nodiscard]] Duration get_credit(const RoutedRequest& request, size_t cause_index, const Backend& node,
                                    TimePoint now) const;

  std::array<FailedWait, 3> failed_waits_;  // The last one for BEHIND, STALE and LOADING.
};

}  // namespace fstore::router
