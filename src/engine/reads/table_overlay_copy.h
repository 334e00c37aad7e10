#pragma once

#include <memory>

#include "admission/memory_reservation.h"
#include "engine/core/snapshot.h"
#include "engine/reads/read_request.h"

namespace fstore {

// Builds a snapshot that gives one scan the same result as its source, but whose overlay has only the rows of the
// scanned range. The source's memtables hold the log of all tables.
class TableOverlayCopy {
 public:
  enum class Progress : uint8_t { kFinished, kBudgetExhausted, kTooLarge };

  // About 16,000 rows without their values.
  static constexpr size_t kMaxBytes = 2 * kMiB;

  explicit TableOverlayCopy(const std::shared_ptr<MemoryPool>& pool) : queue_(pool->get_queue()), memory_(pool) {}

  // Each call has the same arguments. It returns kTooLarge at kMaxBytes, and if client memory is short.
  Progress run_slice(const ReadRequest& request, const Snapshot& source, MemoryOwner owner);
  // After kFinished. The memory of the result stays reserved for the lifetime of this object.
  std::shared_ptr<const Snapshot> take_snapshot(const Snapshot& source);

 private:
  bool try_add_row(TableId table, Row row, Position position, MemoryOwner owner);

  const MemoryQueue& queue_;
  MemoryReservation memory_;
  std::shared_ptr<Memtable> memtable_;  // Null until the first row.
  size_t copied_memtable_count_ = 0;    // The oldest is copied first.
  std::string next_key_;                // In the following memtable.
};

}  // namespace fstore
