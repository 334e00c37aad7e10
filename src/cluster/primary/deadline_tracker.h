#pragma once

#include <absl/container/btree_set.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "engine/core/snapshot.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// For each table that may have rows with deadlines, a lower bound of them. A row no longer counts once a record that
// replaces it is sequenced. Commits lower a bound, and only a sweep of the table raises it.
class DeadlineTracker {
 public:
  // Reads no page. Called on the thread that applies the log.
  explicit DeadlineTracker(const Snapshot& snapshot);

  // Both are called in log order, for each record that has deadlines or changes the schema.
  void note_sequenced_record(const LogRecord& record, bool has_deadlines);
  void note_committed_record(const LogRecord& record, bool has_deadlines);

  // These two include the uncommitted records.
  [[nodiscard]] bool has_deadlines() const { return uncommitted_count_ > 0 || !tables_.empty(); }
  [[nodiscard]] bool may_have_expired_rows(uint64_t time_ms) const {
    return uncommitted_count_ > 0 || has_expired(get_min_deadline_ms(), time_ms);
  }
  [[nodiscard]] uint64_t get_min_deadline_ms() const;
  // Returns nothing for a table that a sequenced record drops.
  [[nodiscard]] std::optional<uint64_t> find_min_deadline_ms(TableId table) const;
  [[nodiscard]] size_t get_table_count() const { return tables_.size(); }
  Task<> wait_for_deadlines();

  // Returns a table whose bound has expired and that is not being swept, if there is one.
  std::optional<TableId> begin_sweep(uint64_t time_ms);
  // The two deadlines together bound the rows that the sweep has left in place. `skipped_deadline_ms`, that of the rows
  // which it could not read, starts no sweep, so `min_deadline_ms` must then be the time of a retry at the latest.
  void finish_sweep(TableId table, uint64_t min_deadline_ms, uint64_t skipped_deadline_ms);
  [[nodiscard]] bool has_skipped_rows(TableId table) const;

 private:
  struct Table {
    uint64_t min_deadline_ms = kNoDeadlineMs;
    uint64_t skipped_deadline_ms = kNoDeadlineMs;
    // During a sweep, the bound of the rows committed since its start.
    std::optional<uint64_t> min_new_deadline_ms;
  };
  using Order = absl::btree_set<std::pair<uint64_t, TableId>>;

  Order& get_order(const Table& table) { return table.min_new_deadline_ms ? sweeping_tables_ : waiting_tables_; }
  void add_deadline(TableId table, uint64_t deadline_ms);
  void remove_table(TableId table);

  boost::unordered_flat_map<TableId, Table> tables_;
  Order waiting_tables_;
  Order sweeping_tables_;
  Order skipped_deadlines_;
  boost::unordered_flat_set<TableId> uncommitted_drops_;
  size_t uncommitted_count_ = 0;  // Of the records that have deadlines.
  Signal table_added_;
};

}  // namespace fstore
