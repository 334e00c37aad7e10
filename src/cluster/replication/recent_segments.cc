#include "cluster/replication/recent_segments.h"

namespace fstore {

void RecentSegments::add_segment(const Segment& segment) {
  const LogSlot slot = segment.header.slot;
  if (segments_.try_emplace(slot.sequence, Entry{slot.term, segment.bytes}).second)
    byte_count_ += segment.bytes->size();
  while (segments_.size() > 1 && byte_count_ > kMaxBytes) drop_oldest_segment();
}

std::vector<SharedBytes> RecentSegments::list_segments(uint64_t sequence) const {
  std::vector<SharedBytes> segments;
  for (; segments_.contains(sequence); ++sequence) segments.push_back(segments_.at(sequence).bytes);
  return segments;
}

std::map<LogSlot, SharedBytes> RecentSegments::map_segments(uint64_t sequence) const {
  std::map<LogSlot, SharedBytes> segments;
  for (auto entry = segments_.lower_bound(sequence); entry != segments_.end(); ++entry) {
    segments.emplace(LogSlot{entry->second.term, entry->first}, entry->second.bytes);
  }
  return segments;
}

Task<> RecentSegments::drop_checkpointed_segments(RootTracker& roots) {
  for (Signal& changed = roots.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    while (!segments_.empty() && segments_.begin()->first < roots.get_newest_root()->get_log_floor()) {
      drop_oldest_segment();
    }
    co_await changed.wait_for_change(generation);
  }
}

void RecentSegments::drop_oldest_segment() {
  byte_count_ -= segments_.begin()->second.bytes->size();
  segments_.erase(segments_.begin());
}

}  // namespace fstore
