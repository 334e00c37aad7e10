#include "engine/reads/result_validation.h"

#include <algorithm>

namespace fstore {
namespace {

// Of the schema changes, and of a scanned table's rows in one memtable. Repeating the read costs less than more.
constexpr size_t kMaxComparedCount = 24;

// The versions of a row have their values at different addresses.
bool is_same_version(const Row& first, const Row& second) {
  return first.key.data() == second.key.data() && first.is_deleted == second.is_deleted &&
         first.value.data() == second.value.data() && first.value.size() == second.value.size();
}

bool is_row_unchanged(const Memtable& memtable, TableId table, const HashedKey& key, Position earlier_position,
                      Position position) {
  const std::optional<Row> row = memtable.find_row(table, key, position);
  if (!row) return true;
  const std::optional<Row> earlier_row = memtable.find_row(table, key, earlier_position);
  return earlier_row && is_same_version(*earlier_row, *row);
}

// Compares all rows from the start of `range` on, because it is unknown where the scan has ended.
bool is_range_unchanged(const Memtable& memtable, TableId table, const KeyRange& range, Direction direction,
                        Position earlier_position, Position position) {
  Memtable::Cursor cursor(memtable, table, earlier_position, range, direction);
  for (size_t count = 0; cursor.get_state() != RowCursor::State::kAtEnd; cursor.advance()) {
    if (++count > kMaxComparedCount) return false;
    if (cursor.get_state() == RowCursor::State::kAtNewerRow &&
        !is_row_unchanged(memtable, table, HashedKey(cursor.get_row().key), earlier_position, position)) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool is_result_unchanged(const ReadRequest& request, const LogPoint& earlier_point, const Snapshot& snapshot,
                         TableCache& tables) {
  const Position position = snapshot.point.position;
  const bool has_later_records = snapshot.checkpoint.point.position <= earlier_point.position;
  if (!has_later_records || position < earlier_point.position || !request.reads_rows() ||
      request.get_row_count() > kMaxBatchSize) {
    return false;
  }
  const bool is_scan = request.type == ReadRequest::Type::kScan;
  boost::container::static_vector<std::string_view, kMaxBatchSize> names;
  if (is_scan) names.push_back(request.table);
  for (size_t index = 0; index < request.get_row_count(); ++index) names.push_back(request.get_table(index));
  size_t change_count = 0;
  const auto keeps_names = [&](const Memtable::SchemaChange& change) {
    const Operation& operation = change.operation;
    // The new name matters to a string command, whose result for a missing table is that of an empty one.
    return ++change_count <= kMaxComparedCount && std::ranges::none_of(names, [&](std::string_view name) {
      return name == operation.key || (operation.type == OperationType::kRenameTable && name == operation.value);
    });
  };
  if (earlier_point.schema_epoch != snapshot.point.schema_epoch &&
      !snapshot.visit_schema_changes(earlier_point.schema_epoch, keeps_names)) {
    return false;
  }

  std::array<ResolvedTable, kMaxBatchSize> resolved;
  tables.find_tables(snapshot, {names.data(), names.size()}, resolved.data());
  return std::ranges::all_of(snapshot.memtables, [&](const std::shared_ptr<const Memtable>& memtable) {
    if (is_scan) {
      return is_range_unchanged(*memtable, resolved[0].id, request.get_key_range(), request.direction,
                                earlier_point.position, position);
    }
    for (size_t index = 0; index < names.size(); ++index) {
      const HashedKey key(request.get_key(index));
      if (!is_row_unchanged(*memtable, resolved[index].id, key, earlier_point.position, position)) return false;
    }
    return true;
  });
}

}  // namespace fstore
