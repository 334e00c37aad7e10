#include "server/row_batch.h"

#include <array>

namespace fstore {

void RowBatch::look_up_rows(const Snapshot& snapshot, PageLoader& loader) {
  std::array<std::optional<TableId>, kMaxBatchSize> tables;
  snapshot.names.find_tables({table_names_.data(), table_names_.size()}, tables.data());
  for (size_t index = 0; index < queries_.size(); ++index) queries_[index].table = tables[index].value_or(kNoTable);
  get_row_values(snapshot, {queries_.data(), queries_.size()}, loader);
}

}  // namespace fstore
