#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <utility>

namespace fstore {

// Records during which of the last kCheckpointCount checkpoints a node's clients have read a table.
//
// Lock-free. A race can lose a record, which affects only the warming of the table's new pages.
class ReadHistory {
 public:
  static constexpr uint32_t kCheckpointCount = 32;

  ReadHistory() = default;
  ReadHistory(const ReadHistory& other) : state_(other.state_.load(std::memory_order_relaxed)) {}
  ReadHistory& operator=(const ReadHistory&) = delete;

  // Only the first call for each `checkpoint_id` writes to memory.
  void record_read(uint64_t checkpoint_id) {
    const uint32_t mask = get_mask(checkpoint_id);
    if ((mask & 1) == 0) state_.store(checkpoint_id << kCheckpointCount | mask | 1, std::memory_order_relaxed);
  }
  // Among those up to `checkpoint_id`.
  [[nodiscard]] uint32_t count_checkpoints_with_reads(uint64_t checkpoint_id) const {
    return static_cast<uint32_t>(std::popcount(get_mask(checkpoint_id)));
  }

 private:
  // Bit 0 is that of `checkpoint_id`, or of the newest record if that is later.
  [[nodiscard]] uint32_t get_mask(uint64_t checkpoint_id) const {
    const uint64_t state = state_.load(std::memory_order_relaxed);
    const auto age = static_cast<int32_t>(checkpoint_id - (state >> kCheckpointCount));
    return std::cmp_less(age, kCheckpointCount) ? static_cast<uint32_t>(state) << std::max(age, 0) : 0;
  }

  // The low half of the id of the newest checkpoint with a read, above one bit for each checkpoint.
  std::atomic<uint64_t> state_ = 0;
};

}  // namespace fstore
