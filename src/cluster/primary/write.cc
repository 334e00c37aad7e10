#include "cluster/primary/write.h"

#include <algorithm>
#include <utility>

#include "engine/core/segment_application.h"

namespace fstore {
namespace {
constexpr size_t kOperationOverheadBytes = 128;
// With that of one operation, it covers a table's head in the memtable and its entry in the manifest, except for the
// name. The overlay limit thus keeps manifests within the size that readers accept.
constexpr size_t kTableOverheadBytes = 128;
}  // namespace

TransactionSize measure_transaction(std::span<const Mutation> mutations) {
  using enum Mutation::Type;
  TransactionSize size;
  size_t table_count = 0;  // An upper bound.
  std::string_view previous_table;
  for (const Mutation& mutation : mutations) {
    if (!mutation.table.empty() && std::exchange(previous_table, mutation.table) != mutation.table) ++table_count;
    const size_t operation_count = mutation.type == kTruncateTable || mutation.type == kReplaceTable ? 2 : 1;
    size.operation_count += operation_count + (mutation.is_table_optional && !mutation.table.empty() ? 1 : 0);
    size.cpu_cost += mutation.changes_schema() || mutation.reads_row() ? kSchemaChangeCost : 1;
    size.overlay_bytes += operation_count * (kOperationOverheadBytes + mutation.table.size()) +
                          2 * mutation.key.size() + mutation.value.size();
    size.reads_rows |= mutation.reads_row();
    size.needs_position |= mutation.type == kUpdateRow && !mutation.update.adds_report;
    size.changes_schema |= mutation.changes_schema();
    size.drops_other_tables |= mutation.type == kDropOtherTables;
  }
  size.overlay_bytes += std::max<size_t>(table_count, 1) * kTableOverheadBytes;
  return size;
}

}  // namespace fstore
