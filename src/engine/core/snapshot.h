#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <span>

#include "engine/core/memtable.h"
#include "engine/core/read_history.h"
#include "engine/core/table_names.h"
#include "runtime/base/reclaimer.h"
#include "storage/format/lease.h"
#include "storage/format/manifest.h"

namespace fstore {

// A table's checkpointed rows. They are immutable, and shared by all snapshots until a checkpoint changes the table.
struct TableHandle : ReferenceCounted {
  explicit TableHandle(TableDescriptor table_descriptor, const ReadHistory& earlier_reads = {})
      : descriptor(std::move(table_descriptor)), reads(earlier_reads) {}
  TableDescriptor descriptor;
  mutable ReadHistory reads;
};

using HandleMap = PersistentMap<TableId, TableHandle>;

// The proof that, at `time` on this node's clock, the bounded positions were at most `position`.
struct PositionBound {
  TimePoint time = kDistantPast;
  Position position = 0;
};

struct Freshness {
  PositionBound acknowledged;  // Bounds the writes that any primary had acknowledged.
  PositionBound servable;      // Bounds the positions that any node could have served.
};

// How the last applied part of the log had committed.
enum class LogTip : uint8_t {
  kStored,       // In the store, which thus has all slots before `point.next_slot`.
  kOpenBatch,    // On log nodes, as a part of `point.next_slot`.
  kClosedBatch,  // On log nodes, as the last part of the slot before that.
};

// The exact state of the database at one position: a checkpoint plus the log after it. Immutable once published.
struct Snapshot : std::enable_shared_from_this<Snapshot> {
  LogPoint point;
  uint64_t log_time_ms = 0;  // Decides which rows have expired. It never decreases along the log.
  LogTip tip = LogTip::kStored;
  uint64_t batch_cut_sequence = 0;  // Follows the last cut that was applied before it was known to be stored.
  Checkpoint checkpoint;
  TableNames names;
  HandleMap handles;                                    // A table without a handle has no checkpointed rows.
  uint64_t checkpoint_min_deadline_ms = kNoDeadlineMs;  // No checkpointed row has an earlier deadline.
  // Everything logged after the checkpoint, newest first. All but the first are frozen.
  boost::container::small_vector<std::shared_ptr<const Memtable>, 4> memtables;
  std::shared_ptr<const Leases> leases;
  std::shared_ptr<const PositionGaps> position_gaps;  // All up to point.position.
  Freshness freshness;                                // Both bounds are at most point.position.

  // Follows the last slot of which anything is applied.
  [[nodiscard]] uint64_t get_end_sequence() const {
    return point.next_slot.sequence + (tip == LogTip::kOpenBatch ? 1 : 0);
  }
  // For a snapshot that is not published yet. It leaves `names` to the caller. Requires
  // operation.changes_schema().
  void apply_schema_change(const Operation& operation);

  // Visits the schema changes after `schema_epoch` and the checkpoint, newest first, while `visit` returns true.
  bool visit_schema_changes(uint64_t schema_epoch, auto visit) const {
    for (const auto& memtable : memtables) {
      for (const auto* change = memtable->get_newest_schema_change(); change != nullptr; change = change->previous) {
        if (change->schema_epoch <= schema_epoch) return true;
        if (change->schema_epoch <= point.schema_epoch && !visit(*change)) return false;
      }
    }
    return true;
  }
  [[nodiscard]] size_t get_overlay_bytes() const;
  // No row that a read returns has an earlier deadline. Deleted and overwritten rows count until they are merged.
  [[nodiscard]] uint64_t get_min_deadline_ms() const;
  // The frozen memtables that end after log sequence `begin` and at or before `end`, oldest first.
  [[nodiscard]] std::vector<std::shared_ptr<const Memtable>> get_frozen_memtables(uint64_t begin, uint64_t end) const;
};

// The newest version of each of the table's rows in `memtables` (frozen, oldest first), sorted by key.
std::vector<Row> collect_table_rows(std::span<const std::shared_ptr<const Memtable>> memtables, TableId table);

// Keeps a snapshot alive outside a ReadSection. It is released through the Reclaimer, so that a reading thread never
// runs the destructor of a snapshot.
class SnapshotPin {
 public:
  // Called inside the ReadSection that obtained `snapshot`, or while another pin holds it.
  SnapshotPin(const Snapshot& snapshot, Reclaimer& reclaimer)
      : snapshot_(snapshot.shared_from_this()), reclaimer_(reclaimer) {}
  ~SnapshotPin() { reclaimer_.retire(std::move(snapshot_)); }
  SnapshotPin(const SnapshotPin&) = delete;
  SnapshotPin& operator=(const SnapshotPin&) = delete;

  const Snapshot& operator*() const { return *snapshot_; }
  const Snapshot* operator->() const { return snapshot_.get(); }

 private:
  std::shared_ptr<const Snapshot> snapshot_;
  Reclaimer& reclaimer_;
};

}  // namespace fstore
