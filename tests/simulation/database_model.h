// The reference state of the database at every position. It shares no logic with the engine.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/log_segment.h"
#include "primary/write.h"

namespace fstore::simulation {

class DatabaseModel {
 public:
  using Rows = std::vector<std::pair<std::string_view, std::string_view>>;

  // Fails if the record uses a table that does not exist, or reuses a name or an id.
  Status apply_record(const LogRecord& record);
  [[nodiscard]] Position get_position() const { return effects_.size(); }

  [[nodiscard]] std::optional<TableId> find_table(std::string_view name, Position position) const;
  [[nodiscard]] std::optional<std::string_view> find_value(TableId table, std::string_view key,
                                                           Position position) const;
  // Both are sorted by name or key.
  [[nodiscard]] std::vector<std::pair<std::string_view, TableId>> list_tables(Position position) const;
  [[nodiscard]] Rows list_rows(TableId table, Position position) const;
  [[nodiscard]] bool is_table_written(TableId table, Position after, Position through) const;

  // The error code with which `transaction` fails on the state at `position`, or "".
  [[nodiscard]] std::string_view evaluate_transaction(const Transaction& transaction, Position position) const;
  // True if `transaction` is valid just before `position`, and the record there is exactly its effect.
  [[nodiscard]] bool is_record_of(const Transaction& transaction, Position position) const;

 private:
  template <typename T>
  using Versions = std::map<std::string, std::vector<std::pair<Position, std::optional<T>>>, std::less<>>;
  struct Table {
    std::optional<std::string> name;  // At the newest position.
    Versions<std::string> rows;
    std::vector<Position> write_positions;
  };

  Result<Mutation> apply_operation(const Operation& operation, Position position);

  Versions<TableId> names_;
  std::map<TableId, Table> tables_;
  std::vector<Transaction> effects_;  // The records, with names in the place of ids.
};

}  // namespace fstore::simulation
