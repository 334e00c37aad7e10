#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tools/history/expiry_tracker.h"
#include "tools/history/register.h"

namespace fstore::history {

// The description of a difference between a reply and the model, if there is one.
using Mismatch = std::optional<std::string>;

// The state of the database at every position from a horizon up. Writes may be added in any order, but a position is
// checked only after every write that can be at or below it was added.
class Model {
 public:
  void add_initial_state(std::span<const Operation> operations);
  void add_committed_write(std::span<const Operation> operations, Position position);
  // Adds a write that commits at `earliest_position`, at a higher one, or never.
  void add_indeterminate_write(std::span<const Operation> operations, Position earliest_position);

  ExpiryTracker& get_expiries() { return expiries_; }

  // Compares the answer of `read` with the state at its position.
  Mismatch check_read(const Read& read);
  // Returns true only if check_read() would change nothing. Such reads can be checked concurrently.
  [[nodiscard]] bool is_determinate(const Read& read) const;
  // Checks that `outcome`, which has a position, agrees with the tables and rows on which the write executed.
  Mismatch check_write(std::span<const Operation> operations, Outcome outcome, Position position,
                       TimePoint receive_time);

  // Discards what reads at or above `horizon` do not need. An indeterminate write that could already have committed
  // at `horizon` is assumed not to commit above `newest_position`.
  void prune_versions(Position horizon, Position newest_position);
  [[nodiscard]] size_t count_versions() const;

 private:
  struct Table {
    // Creates, drops and truncates. Each also sets every row to nil.
    VersionList schema;
    bool has_expiring_rows = false;
    KeyNumber preloaded_row_count = 0;             // These rows need no entry in `rows` until they are written.
    absl::btree_map<KeyNumber, VersionList> rows;  // Has every key of indeterminate_rows.
    std::vector<IndeterminateVersion> indeterminate_schema;
    std::vector<IndeterminateVersion> indeterminate_clears;  // The same writes, as versions of every row.
    absl::flat_hash_map<KeyNumber, std::vector<IndeterminateVersion>> indeterminate_rows;
  };

  Table& get_table(TableNumber number);
  Candidates find_table_candidates(TableNumber number, Position position);
  static const VersionList& find_versions(const Table& table, KeyNumber key);
  static Candidates find_row_candidates(Table& table, KeyNumber key, const VersionList& versions, Position position);

  Mismatch check_table(TableNumber number, bool exists, Position position);
  // `observation` has the same position, or for the condition of a committed write the next one.
  Mismatch check_row(Table& table, const VersionList& versions, const Row& row, Position position,
                     Observation observation);
  Mismatch check_condition(const Row& expected, Outcome outcome, Observation observation);
  Mismatch check_gets(const Read& read);
  Mismatch check_missing_table(const Read& read);
  Mismatch check_scan(const Read& read);
  Mismatch check_table_list(const Read& read);

  absl::btree_map<TableNumber, std::unique_ptr<Table>> tables_;
  absl::flat_hash_map<TableNumber, Table*> table_index_;  // The same tables, for point lookups.
  ExpiryTracker expiries_;
};

}  // namespace fstore::history
