#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"

namespace fstore {

// One receive call delivers at most this much.
inline constexpr size_t kReceiveBytes = 64 * kKiB;

// The received bytes that a session has not executed yet, with their arrival times. In the common case it only
// borrows the thread's receive buffer and owns no memory.
class InputBuffer {
 public:
  // `bytes` must stay valid until retain_bytes().
  void append_bytes(std::string_view bytes, TimePoint arrival_time);
  // Copies what is left of borrowed bytes, and frees the memory of consumed ones if few are left.
  void retain_bytes();
  // Copies `other`, which borrows no bytes, into an empty buffer.
  void copy_input(const InputBuffer& other);
  // Moves the unread bytes to an allocation of `capacity_bytes`.
  void reallocate(size_t capacity_bytes);
  // Consumes and returns the next bytes. It copies them or those after them, whichever are fewer.
  std::string take_bytes(size_t byte_count);

  [[nodiscard]] std::string_view get_bytes() const { return unread_; }
  // The number of bytes consumed so far.
  [[nodiscard]] uint64_t get_stream_offset() const { return stream_offset_; }
  [[nodiscard]] size_t get_capacity_bytes() const { return storage_.empty() ? 0 : storage_.capacity(); }
  // What can be appended without an allocation.
  [[nodiscard]] size_t get_free_bytes() const { return get_capacity_bytes() - storage_.size(); }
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
