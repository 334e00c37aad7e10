#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "engine/core/persistent_map.h"
#include "engine/table/row_cursor.h"
#include "storage/format/log_segment.h"

namespace fstore {

// A table's id and name in one allocation.
class TableName final : public ReferenceCounted {
 public:
  using Pointer = boost::intrusive_ptr<const TableName>;

  static Pointer create(TableId table, std::string_view name);
  // The allocation is larger than the class, so sized deallocation must not be used.
  // NOLINTNEXTLINE(misc-new-delete-overloads,cert-dcl54-cpp)
  static void operator delete(void* memory) { ::operator delete(memory); }

  [[nodiscard]] TableId get_table() const { return table_; }
  [[nodiscard]] std::string_view get_name() const { return {reinterpret_cast<const char*>(this + 1), length_}; }

 private:
  TableName(TableId table, size_t length) : length_(static_cast<uint32_t>(length)), table_(table) {}

  uint32_t length_;
  TableId table_;
};

// The persistent map from table name to table id. Copies are O(1).
class TableNames {
 public:
  TableNames() = default;
  // Faster than adding the names one by one, and leaves the maps' nodes full.
  explicit TableNames(std::vector<TableName::Pointer> names);

  [[nodiscard]] const TableName* find_name(std::string_view name) const;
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
  void remove_table(std::string_view name);
  // `candidate` is what by_hash_ has for `name`.
  [[nodiscard]] const TableName* resolve_name(std::string_view name, const TableName* candidate) const;

  PersistentMap<std::string_view, TableName> by_name_;
  // Avoids string comparisons in lookups. Of names with equal hashes it holds at most one.
  PersistentMap<uint64_t, TableName> by_hash_;
};

}  // namespace fstore
