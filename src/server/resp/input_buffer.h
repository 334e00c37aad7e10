#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/executor.h"

namespace fstore {

// The received bytes that a session has not executed yet, with their arrival times. In the common case it only
// borrows the thread's receive buffer and owns no memory.
class InputBuffer {
 public:
  // `bytes` must stay valid until retain_bytes().
  void append_bytes(std::string_view bytes, TimePoint arrival_time);
  // Copies what is left of borrowed bytes, and frees the memory of consumed ones.
  void retain_bytes();

  [[nodiscard]] std::string_view get_bytes() const { return unread_; }
  // The number of bytes consumed so far.
  [[nodiscard]] uint64_t get_stream_offset() const { return stream_offset_; }
  [[nodiscard]] size_t get_owned_bytes() const { return storage_.size(); }
  // A time at which the next `byte_count` bytes had arrived.
  [[nodiscard]] TimePoint get_arrival_time(size_t byte_count) const {
    for (const Arrival& arrival : earlier_arrivals_) {
      if (arrival.end_offset >= stream_offset_ + byte_count) return arrival.time;
    }
    return last_arrival_time_;
  }

  void consume_bytes(size_t byte_count) {
    unread_.remove_prefix(byte_count);
    stream_offset_ += byte_count;
  }

 private:
  struct Arrival {
    uint64_t end_offset;
    TimePoint time;
  };

  std::string_view unread_;  // Borrowed if storage_ is empty, and otherwise a suffix of it.
  std::string storage_;
  uint64_t stream_offset_ = 0;
  std::vector<Arrival> earlier_arrivals_;
  TimePoint last_arrival_time_;
};

}  // namespace fstore
