#pragma once

#include <boost/container_hash/hash.hpp>
#include <vector>

#include "tools/history/event.h"

namespace fstore::bench {

// Identifies gets whose row the node has in memory, since a reply does not say where its row came from.
class HotRowDetector {
 public:
  // Returns true if `read` is a get, and the same node has just served that row several times.
  bool record_read(const history::Read& read) {
    if (read.kind != history::ReadKind::kGet || read.rows.size() != 1) return false;
    const size_t hash = boost::hash_value(std::tuple(read.node, read.rows[0].table, read.rows[0].key));
    Slot& slot = slots_[hash % kSlotCount];
    if (slot.hash != hash || read.receive_time > slot.read_time + kMaxReadInterval) slot = {hash};
    slot.read_time = read.receive_time;
    return slot.read_count++ >= kMinEarlierReadCount;
  }

 private:
  struct Slot {
    size_t hash = 0;
    uint64_t read_count = 0;
    TimePoint read_time;
  };

  static constexpr size_t kSlotCount = size_t{1} << 16;
  // A node caches a row at its second miss, a few milliseconds later.
  static constexpr uint64_t kMinEarlierReadCount = 4;
  static constexpr Duration kMaxReadInterval = 1s;

  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace fstore::bench
