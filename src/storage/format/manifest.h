// The versioned metadata of checkpoints.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "storage/format/lease.h"
#include "storage/format/object_keys.h"
#include "storage/format/page.h"
#include "storage/format/position_gaps.h"
#include "storage/format/stored_format.h"

namespace fstore {

struct Subtree {
  PageReference page;
  uint8_t level = 0;                                         // 0 for a leaf.
  uint64_t min_deadline_ms : kDeadlineBits = kNoDeadlineMs;  // Of its rows.

  // Of the stored level: the deadline follows it.
  static constexpr uint16_t kDeadlineFlag = 0x100;

  // If true, it holds one row, whose key is that of its entry in its parent.
  [[nodiscard]] bool is_large_leaf() const { return page.get_plain_length() > kMaxSharedLeafBytes && level == 0; }
  bool operator==(const Subtree&) const = default;
  template <typename Self>
  static void visit_fields(Self& self, auto& archive) {
    uint64_t deadline_ms = self.min_deadline_ms;
    auto stored_level = static_cast<uint16_t>(self.level | (deadline_ms != kNoDeadlineMs ? kDeadlineFlag : 0));
    archive(self.page, stored_level);
    if ((stored_level & kDeadlineFlag) != 0) archive(deadline_ms);
    if constexpr (!std::is_const_v<Self>) {
      if (stored_level >= 2 * kDeadlineFlag || deadline_ms > kNoDeadlineMs) archive.invalidate();
      self.level = static_cast<uint8_t>(stored_level);
      self.min_deadline_ms = deadline_ms;
    }
  }
};

inline Subtree get_child_subtree(PageView page, size_t index) {
  return {page.get_child(index), static_cast<uint8_t>(page.get_level() - 1),
          page.has_deadlines() ? page.get_row(index).deadline_ms : kNoDeadlineMs};
}

// An immutable B+tree.
struct Tree {
  Subtree root;
  uint64_t byte_count = 0;  // Of all its pages, before compression.
  uint64_t row_count = 0;   // Deletions included.

  [[nodiscard]] bool is_empty() const { return row_count == 0; }
  [[nodiscard]] uint64_t get_mean_row_bytes() const { return is_empty() ? 0 : byte_count / row_count; }
  bool operator==(const Tree&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.row_count);
    if (!self.is_empty()) archive(self.byte_count, self.root);
  }
};

// The checkpointed rows of a table. A row in a run hides the same key in older runs and in the base.
struct TableDescriptor {
  Tree base;               // Holds no deletions.
  std::vector<Tree> runs;  // Newest first; none is empty.

  [[nodiscard]] bool is_empty() const { return base.is_empty() && runs.empty(); }
  // Rows that are hidden by newer ones count too.
  [[nodiscard]] uint64_t find_min_deadline_ms() const {
    uint64_t deadline_ms = base.root.min_deadline_ms;
    for (const Tree& run : runs) deadline_ms = std::min<uint64_t>(deadline_ms, run.root.min_deadline_ms);
    return deadline_ms;
  }
  bool operator==(const TableDescriptor&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.base, self.runs); }
};

struct CatalogEntry {
  TableId id = 0;
  std::string name;
  TableDescriptor descriptor;

  static void visit_fields(auto& self, auto& archive) { archive(self.id, self.name, self.descriptor); }
};

struct PackUsage {
  PackId pack = 0;
  uint32_t total_bytes = 0;  // Of its pages.
  uint32_t live_bytes = 0;   // Of the pages still referenced. 0 removes the pack from the catalog.

  static void visit_fields(auto& self, auto& archive) { archive(self.pack, self.total_bytes, self.live_bytes); }
};

// Exactly the log prefix up to `point`. Retained ids are consecutive; 0 is the empty database.
struct Checkpoint {
  uint64_t id = 0;
  LogPoint point;

  bool operator==(const Checkpoint&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.id, self.point); }
};

struct FullCatalog {
  uint64_t checkpoint_id = 0;
  uint32_t shard_count = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.checkpoint_id, self.shard_count); }
};

// What a checkpoint changed since the previous one. A shard of the full catalog has the same format, and lists part
// of the changes since the empty database.
struct Manifest {
  static constexpr ObjectType kType = ObjectType::kManifest;
  static constexpr uint8_t kNewestVersion = 4;
  Checkpoint checkpoint;
  std::vector<CatalogEntry> tables;
  std::vector<TableId> dropped_tables;
  std::vector<PackUsage> packs;
  // Complete, not a difference: the pages of dropped tables that still count as live.
  std::vector<Subtree> unreleased_subtrees;
  std::vector<Lease> leases;
  // From stored format 4 on, the full catalog that this checkpoint's root is the first to name. Otherwise it is empty.
  FullCatalog completed_catalog;
  std::vector<PositionGap> position_gaps;  // The new ones. Empty before stored format 5.
  uint64_t log_time_ms = 0;                // At the checkpoint's position. 0 until the first row gets a deadline.

  [[nodiscard]] uint8_t get_version() const {
    if (log_time_ms > 0) return 4;
    if (!position_gaps.empty()) return 3;
    return completed_catalog.shard_count > 0 ? 2 : 1;
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.checkpoint, self.tables, self.dropped_tables, self.packs, self.unreleased_subtrees, self.leases);
    if (archive.get_version() >= 2) archive(self.completed_catalog);
    if (archive.get_version() >= 3) archive(self.position_gaps);
    if (archive.get_version() >= 4) archive(self.log_time_ms);
  }
};

// The parameters that decide which pages an update of a table writes. journal/table-layout.md has the measurements.
struct TableLayout {
  uint32_t page_bytes = 8 * kKiB;
  uint32_t max_run_count = 5;
  // Runs merge into the base when they reach this size, or a quarter of the base. 0 merges at every checkpoint.
  uint32_t merge_threshold_bytes = 256 * kKiB;
  StoredFormat format = StoredFormat::k1;  // Only selects the version of a PageList.
  // From stored format 5 on, the runs that a checkpoint's new run may absorb. Compactions combine the larger ones.
  uint32_t max_absorbed_bytes = kMiB;

  [[nodiscard]] bool is_valid() const {
    return page_bytes > 0 && page_bytes <= kMaxPageBytes && max_run_count > 0 && is_known_format(format);
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.page_bytes, self.max_run_count, self.merge_threshold_bytes);
    if (archive.get_version() >= 2) archive(self.format);
    if (archive.get_version() >= 3) archive(self.max_absorbed_bytes);
  }
};

// Consecutive runs of a table. Index 0 is the oldest run, so a new run changes no index.
struct RunRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  [[nodiscard]] uint32_t get_run_count() const { return end - begin; }
  // Newest first. Runs that `table` lacks are left out.
  [[nodiscard]] std::span<const Tree> select_runs(const TableDescriptor& table) const {
    const size_t end_index = std::min<size_t>(end, table.runs.size());
    return std::span(table.runs).last(end_index).first(end_index - std::min<size_t>(begin, end_index));
  }
  static void visit_fields(auto& self, auto& archive) { archive(self.begin, self.end); }
};

struct TablePages {
  TableId table = 0;
  std::vector<PageReference> updated;    // Written for the table's new rows, in order.
  std::vector<PageReference> relocated;  // Interior pages rewritten because a descendant moved to another pack.
  std::vector<PageKey> obsolete;
  // From stored format 5 on: the runs that the new rows were allowed to absorb, or those that a merge step read.
  RunRange source_runs;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.table, self.updated, self.relocated, self.obsolete);
    if (archive.get_version() >= 3) archive(self.source_runs);
  }
};

// The pages that a checkpoint wrote and replaced. It serves only to keep caches warm.
struct PageList {
  static constexpr ObjectType kType = ObjectType::kPageList;
  static constexpr uint8_t kNewestVersion = 3;
  TableLayout layout;
  std::vector<TablePages> tables;

  // Each further entry of a table, which follows its first, has the pages of one step of a compaction.
  // `entry` is an element of `tables`.
  [[nodiscard]] bool is_merge_step(const TablePages& entry) const {
    return &entry != tables.data() && (&entry - 1)->table == entry.table;
  }
  [[nodiscard]] uint8_t get_version() const {
    if (layout.format >= StoredFormat::k5) return 3;
    return layout.format == StoredFormat::k1 ? 1 : 2;
  }
  [[nodiscard]] bool is_valid() const { return layout.is_valid(); }
  static void visit_fields(auto& self, auto& archive) { archive(self.layout, self.tables); }
};

}  // namespace fstore
