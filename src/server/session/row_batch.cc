#include "server/session/row_batch.h"

#include <array>

namespace fstore {

void RowBatch::look_up_rows(const Snapshot& snapshot, TableCache& tables, PageLoader& loader) {
  std::array<ResolvedTable, kMaxBatchSize> resolved;
  tables.find_tables(snapshot, {table_names_.data(), table_names_.size()}, resolved.data());
  for (size_t index = 0; index < queries_.size(); ++index) queries_[index].table = resolved[index];
  get_row_values(snapshot, {queries_.data(), queries_.size()}, loader);
  for (size_t index = 0; index < kPrefetchDistance; ++index) prefetch_value(index);
}

}  // namespace fstore
