#pragma once

#include <map>
#include <vector>

#include "storage/format/log_segment.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// The last applied segments that no checkpoint covers, from which a candidate restores those that the store has lost.
// Used on the control executor.
class RecentSegments {
 public:
  // Above this size, the oldest segments are dropped. The newest one is always kept.
  static constexpr size_t kMaxBytes = 64 * kMiB;

  void add_segment(const Segment& segment);
  // Returns the consecutive segments that start at `sequence`.
  [[nodiscard]] std::vector<SharedBytes> list_segments(uint64_t sequence) const;
  // Returns all segments from `sequence` on.
  [[nodiscard]] std::map<LogSlot, SharedBytes> map_segments(uint64_t sequence) const;
  // Runs for the lifetime of the node.
  Task<> drop_checkpointed_segments(RootTracker& roots);

 private:
  void drop_oldest_segment();

  struct Entry {
    Term term = 0;
    SharedBytes bytes;
  };

  std::map<uint64_t, Entry> segments_;  // By sequence.
  size_t byte_count_ = 0;
};

}  // namespace fstore
