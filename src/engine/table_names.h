#pragma once

#include <absl/functional/function_ref.h>

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>
#include <string_view>

#include "engine/persistent_map.h"
#include "format/log_segment.h"
#include "table/row_cursor.h"

namespace fstore {

// The persistent map from table name to table id. Copies are O(1).
class TableNames {
 public:
  [[nodiscard]] std::optional<TableId> find_table(std::string_view name) const;
  // For up to kMaxBatchSize names.
  void find_tables(std::span<const std::string_view> names, std::optional<TableId>* tables) const;
  [[nodiscard]] size_t get_table_count() const { return by_name_.size(); }
  // Visits up to `limit` names of `range` in byte order.
  void visit_names(const KeyRange& range, size_t limit, absl::FunctionRef<void(std::string_view)> visit) const;

  void add_table(std::string_view name, TableId id);
  // Requires operation.changes_schema().
  void apply_schema_change(const Operation& operation);

 private:
  struct Entry : ReferenceCounted {
    Entry(TableId table_id, std::string_view table_name)
        : id(table_id), name_bytes(table_name.begin(), table_name.end()) {}
    [[nodiscard]] std::string_view get_name() const { return {name_bytes.data(), name_bytes.size()}; }
    TableId id;
    boost::container::small_vector<char, 48> name_bytes;  // Inline, which spares a lookup one cache miss.
  };

  void remove_table(std::string_view name);

  PersistentMap<std::string_view, Entry> by_name_;
  // Spares lookups the string comparisons. Of names with equal hashes it holds at most one.
  PersistentMap<uint64_t, Entry> by_hash_;
};

}  // namespace fstore
