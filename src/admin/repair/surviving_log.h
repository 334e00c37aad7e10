#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/repair/store_inventory.h"

namespace fstore::repair {

// The readable segments that directly follow a checkpoint.
struct LogPrefix {
  std::vector<LogSlot> segment_slots;
  LogSlot end_slot;
  Position end_position = 0;
  uint64_t byte_count = 0;
  std::vector<PackId> attached_packs;  // Of the imports that the segments commit.
  std::string damage;                  // If not empty, why the log may have continued at `end_slot`.
  uint64_t end_object_bytes = 0;       // The listed size of the object in `end_slot`, if there is one.
  uint64_t later_record_count = 0;     // In the readable segments after `end_slot`.
};

// The stored log of a database without a primary. It reads each segment once, and keeps only a summary.
class SurvivingLog {
 public:
  SurvivingLog(ObjectStore& store, const StoreInventory& inventory) : store_(store), inventory_(inventory) {}

  Task<Result<LogPrefix>> read_prefix(const Root& root);
  // At or above the term and the sequence of every object after the checkpoints passed so far.
  [[nodiscard]] LogSlot get_upper_bound() const;

 private:
  struct Entry {
    bool is_seal = false;
    Status status;
    SegmentHeader header;
    uint64_t record_count = 0;
    uint64_t byte_count = 0;
    std::vector<PackId> attached_packs;
  };

  Task<Status> load_entries(LogSlot first_slot);
  Task<Status> load_segment(LogSlot slot);
  // Returns where the log continues if a repair after `slot` has truncated it at `position`.
  [[nodiscard]] std::optional<LogSlot> find_seal_after_repair(const Root& root, LogSlot slot, Position position) const;

  ObjectStore& store_;
  const StoreInventory& inventory_;
  std::optional<LogSlot> first_loaded_slot_;
  std::map<LogSlot, Entry> entries_;
};

// Returns a Unix time at which the checkpoint before `log` had all writes: just before the first segment.
Task<Result<uint64_t>> find_start_time_ms(ObjectStore& store, const LogPrefix& log);

// Writes the records of the segment in `source` to `destination`.
Task<Status> copy_segment(ObjectStore& store, LogSlot source, LogSlot destination);

}  // namespace fstore::repair
