#pragma once

#include <algorithm>
#include <atomic>

#include "runtime/base/bytes.h"

namespace fstore {

// The node-wide total of buffered request and reply bytes. Thread-safe.
class BufferBudget {
 public:
  // One holder's share. It counts whole units only, so that ordinary requests write no shared cache line.
  class Account {
   public:
    explicit Account(BufferBudget& budget) : budget_(budget) {}
    ~Account() { set_byte_count(0); }
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;

    [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
    void set_byte_count(size_t byte_count) {
      byte_count -= byte_count % kUnitBytes;
      if (byte_count == byte_count_) return;
      if (byte_count_ == 0) ++budget_.holder_count_;
      if (byte_count == 0) --budget_.holder_count_;
      budget_.used_bytes_ += byte_count - byte_count_;  // Wraps around for a decrease.
      byte_count_ = byte_count;
    }

   private:
    BufferBudget& budget_;
    size_t byte_count_ = 0;
  };

  explicit BufferBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] size_t get_mean_holder_bytes() const { return used_bytes_ / std::max<size_t>(holder_count_, 1); }
  // These two discount `released_bytes`, which are about to be freed.
  // Large reads are refused, and stalled holders are disconnected.
  [[nodiscard]] bool is_under_pressure(size_t released_bytes = 0) const {
    return used_bytes_ > limit_bytes_ / 4 * 3 + released_bytes;
  }
  // The largest holders are disconnected.
  [[nodiscard]] bool is_exceeded(size_t released_bytes = 0) const {
    return used_bytes_ > limit_bytes_ + released_bytes;
  }

 private:
  static constexpr size_t kUnitBytes = 32 * kKiB;

  const size_t limit_bytes_;
  alignas(64) std::atomic<size_t> used_bytes_ = 0;
  std::atomic<size_t> holder_count_ = 0;
};

}  // namespace fstore
