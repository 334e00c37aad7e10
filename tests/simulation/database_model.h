// The reference state of the database at every position. It shares no logic with the engine.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/primary/write.h"
#include "runtime/base/result.h"
#include "storage/format/lease.h"
#include "storage/format/log_segment.h"

namespace fstore::simulation {

// The model's own form of a step of a lease. `lease` is 0 for "BEGIN"; the other actions are "RENEW", "COMMIT" and
// "END".
Mutation make_lease_mutation(bool is_export, std::string_view action, LeaseId lease);

// The magnitude of MIN and MAX in every increment.
inline constexpr int64_t kIncrementBound = 4;

// A row is *stored* until a record deletes it, and *visible* until then or until the log time passes its deadline.
// In its transactions, the `key` of an imported table is its id, and the `value` of an increment its delta, in decimal.
class DatabaseModel {
 public:
  using Rows = std::vector<std::pair<std::string_view, std::string_view>>;
  struct StoredRow {
    std::string value;
    uint64_t deadline_ms = kNoDeadlineMs;
  };
  struct LeaseVersion {
    Lease lease;
    Position position = 0;  // Of the record that made it.
  };

  // States what an importer wrote into the pages of `table`, before a record attaches it.
  void declare_imported_rows(TableId table, std::map<std::string, std::string> rows) {
    imported_rows_[table] = std::move(rows);
  }
  // Fails if the record uses a table that does not exist, or reuses a name or an id.
  Status apply_record(const LogRecord& record);
  // The next record follows `position`.
  void skip_to(Position position) { position_ = position; }
  [[nodiscard]] Position get_position() const { return position_; }
  // Returns the positions of the records after `position`.
  [[nodiscard]] std::vector<Position> list_positions_after(Position position) const;
  // True if `position` is inside a gap: it is neither that of a record, nor directly before one.
  [[nodiscard]] bool is_skipped(Position position) const {
    return position > 0 && position < position_ && !effects_.contains(position) && !effects_.contains(position + 1);
  }

  [[nodiscard]] std::optional<TableId> find_table(std::string_view name, Position position) const;
  [[nodiscard]] uint64_t get_log_time_ms(Position position) const {
    return std::prev(log_times_ms_.upper_bound(position))->second;
  }
  // Null unless the row is stored at `position`, and has not expired at the log time of `time_position`.
  [[nodiscard]] const StoredRow* find_row(TableId table, std::string_view key, Position position,
                                          Position time_position) const;
  // Of a visible row.
  [[nodiscard]] std::optional<std::string_view> find_value(TableId table, std::string_view key,
                                                           Position position) const;
  // These three are sorted by name or key.
  [[nodiscard]] std::vector<std::pair<std::string_view, TableId>> list_tables(Position position) const;
  [[nodiscard]] Rows list_stored_rows(TableId table, Position position) const;
  [[nodiscard]] Rows list_visible_rows(TableId table, Position position) const;
  // True if a stored row has such a deadline at the newest position.
  [[nodiscard]] bool has_deadline_before(uint64_t time_ms) const;
  [[nodiscard]] bool is_table_written(TableId table, Position after, Position through) const;
  // True if the record at `position` changes a table whose name starts with `prefix`, before or after that record.
  [[nodiscard]] bool changes_tables(Position position, std::string_view prefix) const;
  // Null before the lease begins and after it ends.
  [[nodiscard]] const LeaseVersion* find_lease(LeaseId lease, Position position) const;
  [[nodiscard]] std::vector<LeaseVersion> list_leases(Position position) const;
  // The leases that the record at `position` ends, as they were until then. Empty if the record does anything else.
  [[nodiscard]] std::vector<LeaseVersion> list_ended_leases(Position position) const;

  struct Evaluation {
    std::string_view error_code;  // Empty if the transaction succeeds. The other fields require that.
    std::vector<int64_t> incremented_values;
    Transaction effect;  // In the form of a record, except that a deadline may be relative.
  };
  // Evaluates `transaction` on the state at `position`, with the log time of `time_position`.
  [[nodiscard]] Evaluation evaluate_transaction(const Transaction& transaction, Position position,
                                                Position time_position) const;
  // True if `transaction` is valid just before `position`, and the record there is exactly its effect.
  [[nodiscard]] bool is_record_of(const Transaction& transaction, Position position) const;
  // Empty for a record that only advances the log time or deletes expired rows.
  [[nodiscard]] const Transaction& get_effect(Position position) const { return effects_.at(position); }

 private:
  template <typename T>
  using Versions = std::map<std::string, std::vector<std::pair<Position, std::optional<T>>>, std::less<>>;
  struct Table {
    std::optional<std::string> name;  // At the newest position.
    Versions<StoredRow> rows;
    std::vector<Position> write_positions;
  };

  Status apply_expiry(const Operation& operation);
  Result<Mutation> apply_operation(const Operation& operation, Position position);
  Result<Mutation> apply_lease_change(const Lease& lease, Position position);
  [[nodiscard]] bool is_lease_change_valid(const Mutation& mutation, Position position) const;

  Versions<LeaseVersion> leases_;  // By id in decimal.
  std::map<TableId, std::map<std::string, std::string>> imported_rows_;
  Versions<TableId> names_;
  std::map<TableId, Table> tables_;
  Position position_ = 0;
  std::map<Position, uint64_t> log_times_ms_{{0, 0}};
  std::map<Position, std::set<std::string>> swept_tables_;  // Those whose expired rows the record deletes.
  std::map<Position, Transaction> effects_;                 // The records, with names in the place of ids.
};

}  // namespace fstore::simulation
