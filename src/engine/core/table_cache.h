#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "engine/core/reads.h"

namespace fstore {

// One thread's copies of the tables that it has read since the last adoption: name, id and trees in adjacent CPU cache
// lines. A hit replaces two descents of persistent maps and three more dependent loads.
//
// It is exact for one checkpoint and one schema epoch, which together determine a snapshot's names and handles. A newer
// checkpoint empties it, a newer epoch removes the names that changed, and an older snapshot bypasses it.
class TableCache {
 public:
  // For up to kMaxBatchSize names. The results are valid until the next call, and while `snapshot` is.
  void find_tables(const Snapshot& snapshot, std::span<const std::string_view> names, ResolvedTable* tables);

 private:
  struct Entry;
  struct alignas(64) Line {
    std::array<char, 64> bytes;
  };
  // Of a linear-probing hash table.
  struct Slot {
    uint16_t line_index = 0;
    uint8_t line_count = 0;  // 0 if the slot is empty.
    uint8_t tag = 0;
  };

  // Returns false if `snapshot` is older than the content.
  bool advance_to_snapshot(const Snapshot& snapshot);
  void clear_entries(size_t line_count);
  // The first slot from `index` on that is empty or has the tag of `hash`.
  [[nodiscard]] size_t find_candidate_slot(size_t index, uint64_t hash) const;
  // The slot of the name's entry, or the empty one where it belongs.
  [[nodiscard]] size_t find_slot(size_t index, uint64_t hash, std::string_view name) const;
  [[nodiscard]] Entry* get_entry(size_t slot_index) const;
  void add_entry(uint64_t hash, std::string_view name, const ResolvedTable& table);

  std::unique_ptr<Line[]> lines_;  // NOLINT(*-avoid-c-arrays): a vector would touch all of it. As many as slots.
  std::vector<Slot> slots_;
  size_t used_line_count_ = 0;
  size_t entry_count_ = 0;
  bool is_full_ = false;
  uint64_t checkpoint_id_ = 0;
  uint64_t schema_epoch_ = 0;
};

}  // namespace fstore
