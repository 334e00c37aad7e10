#pragma once

#include "server/session/session.h"

namespace fstore {

// A client's connection or a stream of a router's link, as the node sees it when it has to reclaim memory.
class SessionOwner {
 public:
  virtual ~SessionOwner() = default;

  virtual Session& get_session() = 0;
  [[nodiscard]] virtual MemoryUsage get_memory_usage() const = 0;
  // Closes at once, discarding unsent replies. The object stays valid until the current callback returns.
  virtual void close() = 0;

  // Called periodically while memory is short. For how long the session has been waiting for a client that transfers
  // almost nothing.
  Duration measure_stall(TimePoint now) {
    if (now - std::exchange(stall_check_time_, now) > kMaxStallCheckInterval ||
        transferred_bytes_ >= kMinProgressBytes || !get_session().is_waiting_for_client()) {
      stall_start_time_ = now;
      transferred_bytes_ = 0;
    }
    return now - stall_start_time_;
  }

 protected:
  void record_progress(size_t byte_count) { transferred_bytes_ += byte_count; }

 private:
  // A smaller transfer does not end a stall, or a client could hold memory for ever by sending single bytes.
  static constexpr size_t kMinProgressBytes = kMiB;
  static constexpr Duration kMaxStallCheckInterval = 1s;

  size_t transferred_bytes_ = 0;  // Since stall_start_time_.
  TimePoint stall_start_time_;
  TimePoint stall_check_time_ = kDistantPast;
};

}  // namespace fstore
