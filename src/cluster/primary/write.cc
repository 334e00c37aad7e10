#include "cluster/primary/write.h"

#include "engine/core/segment_application.h"

namespace fstore {
namespace {
constexpr size_t kOperationOverheadBytes = 128;
}  // namespace

TransactionSize measure_transaction(std::span<const Mutation> mutations) {
  using enum Mutation::Type;
  TransactionSize size{.overlay_bytes = kOperationOverheadBytes};
  for (const Mutation& mutation : mutations) {
    const size_t operation_count = mutation.type == kTruncateTable || mutation.type == kReplaceTable ? 2 : 1;
    size.operation_count += operation_count;
    size.cpu_cost += mutation.changes_schema() || mutation.reads_row() ? kSchemaChangeCost : 1;
    size.overlay_bytes += operation_count * (kOperationOverheadBytes + mutation.table.size()) +
                          2 * mutation.key.size() + mutation.value.size();
    size.reads_rows |= mutation.reads_row();
    size.changes_schema |= mutation.changes_schema();
  }
  return size;
}

}  // namespace fstore
