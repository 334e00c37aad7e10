#include "admin/transfer/table_source.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "admin/bulk_load/progress_log.h"
#include "admin/bulk_load/tree_builder.h"
#include "admin/transfer/sort_buffer.h"

namespace fstore::transfer {
namespace {

constexpr size_t kSortBufferBytes = 128 * kMiB;
constexpr size_t kMergeBufferBytes = 64 * kMiB;
constexpr size_t kMaxChangedTableCount = size_t{1} << 22;  // The range of RowHeader::table_index.
constexpr RowOrder kNewestFirst{.prefers_last = true};
// The first byte of a value in the sort.
constexpr char kPutTag = 'P';
constexpr char kDeletionTag = 'D';

// Turns the row operations of the log into one run for each table.
class ChangeSorter {
 public:
  explicit ChangeSorter(File file) : file_{std::move(file)} {}

  Status add_operation(const Operation& operation) {
    const uint32_t table_index = table_indexes_.emplace(operation.table, table_indexes_.size()).first->second;
    if (table_index >= kMaxChangedTableCount) {
      return make_error(ErrorCode::kInvalidArgument, "the log changes more than {} tables; pass a longer --prefix",
                        kMaxChangedTableCount);
    }
    value_.assign(1, operation.type == OperationType::kPutRow ? kPutTag : kDeletionTag).append(operation.value);
    return buffer_->add_row({table_index, operation.key}, value_, {.line = operation_count_++});
  }

  // Makes each run the newest of its table.
  Status write_runs(PageFile& pages, std::span<CatalogEntry> tables, const PinnedDatabase& pinned) {
    const Result<std::vector<SortedRun>> runs = buffer_->flush_runs();
    FSTORE_RETURN_IF_ERROR(runs);
    buffer_.reset();
    ProgressLog progress("sorting the log", count_run_bytes(*runs));
    std::vector<Tree> trees(table_indexes_.size());
    TreeBuilder builder(pages);
    std::optional<uint32_t> table_index;
    std::string last_key;
    FSTORE_RETURN_IF_ERROR(merge_runs(file_, *runs, {}, kNewestFirst, kMergeBufferBytes, [&](RowView row) -> Status {
      progress.add_bytes(row.get_bytes().size());
      const RowKey key = row.get_key();
      if (table_index == key.table_index && last_key == key.key) return {};
      if (table_index && table_index != key.table_index) trees[*table_index] = builder.finish_tree();
      table_index = key.table_index;
      last_key = key.key;
      builder.add_row(key.key, row.get_value().substr(1), row.get_value().front() == kDeletionTag);
      return pages.get_status().and_then([&] { return pinned.check_lease(); });
    }));
    if (table_index) trees[*table_index] = builder.finish_tree();
    for (CatalogEntry& table : tables) {
      std::vector<Tree>& table_runs = table.descriptor.runs;
      if (const auto index = table_indexes_.find(table.id); index != table_indexes_.end()) {
        table_runs.insert(table_runs.begin(), trees[index->second]);
      }
    }
    return pages.get_status();
  }

 private:
  RunFile file_;
  std::unique_ptr<SortBuffer> buffer_ = std::make_unique<SortBuffer>(file_, kNewestFirst, kSortBufferBytes);
  boost::unordered_flat_map<TableId, uint32_t> table_indexes_;
  uint64_t operation_count_ = 0;
  std::string value_;
};

}  // namespace

Result<std::unique_ptr<TableSource>> TableSource::open(DatabaseClient& database, const SourceOptions& options) {
  Result<std::unique_ptr<PinnedDatabase>> pinned =
      PinnedDatabase::open(database, options.target, options.lease_duration);
  FSTORE_RETURN_IF_ERROR(pinned);
  std::unique_ptr<TableSource> source(new TableSource(database, options, std::move(*pinned)));
  if (options.target.is_past()) {
    FSTORE_RETURN_IF_ERROR(source->explain_error(source->replay_log()));
  } else {
    source->select_checkpoint_tables();
  }
  return source;
}

void TableSource::select_checkpoint_tables() {
  Catalog catalog = std::move(pinned_->get_catalog());
  state_.position = catalog.checkpoint.point.position;
  for (auto& [id, table] : catalog.tables) {
    if (table.name.starts_with(options_.prefix)) state_.tables.push_back(std::move(table));
  }
  std::ranges::sort(state_.tables, {}, &CatalogEntry::name);
}

Status TableSource::replay_log() {
  Result<File> sort_file = File::create_temporary(options_.temporary_directory);
  FSTORE_RETURN_IF_ERROR(sort_file);
  Result<File> page_file = File::create_temporary(options_.temporary_directory);
  FSTORE_RETURN_IF_ERROR(page_file);
  page_file_ = PageFile(std::move(*page_file));

  ChangeSorter sorter(std::move(*sort_file));
  ProgressLog progress("replaying the log", 0);
  ReplayCallbacks callbacks{[&](const Operation& operation) { return sorter.add_operation(operation); },
                            [&](const Segment& segment) {
                              progress.add_bytes(segment.bytes->size());
                              return check_lease();
                            }};
  Result<PastTables> state =
      database_.run_task(replay_tables(database_.get_store(), pinned_->get_root(), std::move(pinned_->get_catalog()),
                                       options_.target, options_.prefix, std::move(callbacks)));
  FSTORE_RETURN_IF_ERROR(state);
  state_ = std::move(*state);
  return sorter.write_runs(page_file_, state_.tables, *pinned_);
}

uint64_t TableSource::count_page_bytes() const {
  uint64_t byte_count = 0;
  for (const CatalogEntry& table : state_.tables) {
    byte_count += table.descriptor.base.byte_count;
    for (const Tree& run : table.descriptor.runs) byte_count += run.byte_count;
  }
  return byte_count;
}

Status TableSource::explain_error(Status status) const {
  if (!has_error_code(status, ErrorCode::kNotFound)) return status;
  return make_error(ErrorCode::kNotFound, "{}; the export's --lease may have passed without a renewal{}",
                    status.error().message,
                    options_.target.is_past() ? ", or a full store has shortened the history" : "");
}

}  // namespace fstore::transfer
