#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "storage/format/types.h"

namespace fstore {

// Keys outlive page addresses, which change with every merge.
struct SampledKey {
  TableId table = kNoTable;
  std::string key;         // Possibly truncated.
  uint8_t read_count = 0;  // Saturates.
  uint8_t row_count = 0;   // The most rows that one read asked for, starting at the key. Saturates.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.table, self.key, self.read_count, self.row_count);
  }
};

// A sample of the keys that clients read. Its size and its cost per second are fixed, whatever the read rate and the
// size of the database. Each key has one slot, and another key takes that slot by being sampled more often.
// Thread-safe.
class KeySampler {
 public:
  // Until this is called, nothing is sampled.
  void allocate_slots(size_t slot_count);

  [[nodiscard]] bool is_sample_due(TimePoint now) const { return now >= due_time_.load(std::memory_order_relaxed); }
  // Never blocks.
  void add_sample(TableId table, std::string_view key, size_t row_count, TimePoint now);
  void clear_samples();

  // Returns the keys of up to `slot_count` slots from `first_index` on.
  [[nodiscard]] std::vector<SampledKey> copy_keys(size_t first_index, size_t slot_count) const;
  [[nodiscard]] uint64_t get_sample_count() const;
  [[nodiscard]] size_t get_slot_count() const;

 private:
  void age_slot(SampledKey& slot) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  alignas(64) std::atomic<TimePoint> due_time_ = kNoDeadline;
  alignas(64) mutable Mutex mutex_;
  std::vector<SampledKey> slots_ ABSL_GUARDED_BY(mutex_);  // An empty one has a read_count of 0.
  size_t key_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t sample_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace fstore
