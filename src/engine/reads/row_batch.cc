#include "engine/reads/row_batch.h"

#include <array>

namespace fstore {

void RowBatch::look_up_rows(const Snapshot& snapshot, TableCache& tables, PageLoader& loader) {
  std::array<ResolvedTable, kMaxBatchSize> resolved;
  tables.find_tables(snapshot, {table_names_.data(), table_names_.size()}, resolved.data());
  for (size_t index = 0; index < queries_.size(); ++index) queries_[index].table = resolved[index];
  get_row_values(snapshot, {queries_.data(), queries_.size()}, loader);
  for (size_t index = 0; index < kPrefetchDistance; ++index) prefetch_value(index);
}

std::span<const PageReference> RowBatch::get_missing_pages(size_t index,
                                                           std::span<const PageReference> missing_pages) const {
  size_t offset = 0;
  for (size_t earlier = 0; earlier < index; ++earlier) offset += queries_[earlier].result.missing_page_count;
  return missing_pages.subspan(offset, queries_[index].result.missing_page_count);
}

}  // namespace fstore
