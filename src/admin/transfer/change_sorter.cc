#include "admin/transfer/change_sorter.h"

#include "admin/bulk_load/progress_log.h"
#include "admin/bulk_load/tree_builder.h"

namespace fstore::transfer {
namespace {

constexpr size_t kSortBufferBytes = 128 * kMiB;
constexpr size_t kMergeBufferBytes = 64 * kMiB;
constexpr size_t kMaxChangedTableCount = size_t{1} << 22;  // The range of RowHeader::table_index.
constexpr RowOrder kNewestFirst{.prefers_last = true};

}  // namespace

ChangeSorter::ChangeSorter(File file)
    : file_{std::move(file)}, buffer_(std::make_unique<SortBuffer>(file_, kNewestFirst, kSortBufferBytes)) {}

Status ChangeSorter::add_operation(const Operation& operation) {
  const uint32_t table_index = table_indexes_.emplace(operation.table, table_indexes_.size()).first->second;
  if (table_index >= kMaxChangedTableCount) {
    return make_error(ErrorCode::kInvalidArgument, "the log changes more than {} tables", kMaxChangedTableCount);
  }
  return buffer_->add_row(table_index, operation.get_row(), {.line = operation_count_++});
}

Status ChangeSorter::write_runs(PageSink& sink, absl::FunctionRef<TableDescriptor*(TableId)> begin_table,
                                absl::FunctionRef<Status()> check_progress) {
  const Result<std::vector<SortedRun>> runs = buffer_->flush_runs();
  FSTORE_RETURN_IF_ERROR(runs);
  buffer_.reset();
  std::vector<TableId> tables(table_indexes_.size());
  for (const auto& [table, index] : table_indexes_) tables[index] = table;
  ProgressLog progress("sorting the log", count_run_bytes(*runs));
  TreeBuilder builder(sink);
  TableDescriptor* descriptor = nullptr;
  const auto finish_run = [&] {
    if (descriptor != nullptr) descriptor->runs.insert(descriptor->runs.begin(), builder.finish_tree());
  };
  std::optional<uint32_t> table_index;
  std::string last_key;
  FSTORE_RETURN_IF_ERROR(merge_runs(file_, *runs, {}, kNewestFirst, kMergeBufferBytes, [&](RowView row) -> Status {
    progress.add_bytes(row.get_bytes().size());
    const RowKey key = row.get_key();
    if (table_index == key.table_index && last_key == key.key) return {};
    if (std::exchange(table_index, key.table_index) != key.table_index) {
      finish_run();
      descriptor = begin_table(tables[key.table_index]);
    }
    last_key = key.key;
    if (descriptor != nullptr) builder.add_row(row.get_row());
    return check_progress();
  }));
  finish_run();
  return check_progress();
}

}  // namespace fstore::transfer
