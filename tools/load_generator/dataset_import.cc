#include "tools/load_generator/dataset_import.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/bulk_load/import_commit.h"
#include "admin/bulk_load/lease_keeper.h"
#include "admin/bulk_load/pack_uploader.h"
#include "admin/bulk_load/parallel.h"
#include "admin/bulk_load/progress_log.h"
#include "admin/bulk_load/tree_builder.h"
#include "runtime/base/mutex.h"
#include "tools/history/commands.h"
#include "tools/load_generator/values.h"

namespace fstore::bench {
namespace {

using history::CommandCodec;

constexpr size_t kMaxTablesPerImport = 50'000;
constexpr size_t kUploadBytesPerThread = 64 * kMiB;
constexpr Duration kLeaseDuration = 5min;
constexpr KeyNumber kRowsPerStatusCheck = 4096;

class DatasetImporter {
 public:
  DatasetImporter(const Options& options, const Dataset& dataset, DatabaseClient& database, uint64_t total_bytes)
      : options_(options), dataset_(dataset), database_(database), progress_("loading", total_bytes) {}

  Result<Position> import_tables(std::span<const TableNumber> tables) {
    const Result<LeaseGrant> grant = begin_lease(database_, LeaseKind::kImport, kLeaseDuration);
    FSTORE_RETURN_IF_ERROR(grant);
    LeaseKeeper lease(database_, LeaseKind::kImport, grant->id, kLeaseDuration);
    Result<Position> position = write_tables(tables, lease).and_then([&](const FinishedImport& import) {
      return commit_imports(database_, {&import, 1}, ExistingTables::kReplace).map(&ImportCommit::position);
    });
    if (!position) lease.release_lease();
    return position;
  }

 private:
  Result<FinishedImport> write_tables(std::span<const TableNumber> tables, const LeaseKeeper& lease) {
    FinishedImport import{lease.get_id(), {std::vector<ImportedTable>(tables.size())}};
    PackIdRange pack_ids{get_first_import_pack(import.id), get_first_import_pack(import.id) + UINT32_MAX};
    std::atomic<size_t> next_index = 0;
    Mutex mutex;  // Guards the packs and saved bytes of import.contents.
    const auto write_next_tables = [&](const std::atomic<bool>& has_failed) -> Status {
      PackUploader uploader(database_, pack_ids, kUploadBytesPerThread);
      for (size_t index = next_index++; index < tables.size() && !has_failed; index = next_index++) {
        const TableId id = get_first_import_table(import.id) + index;
        uploader.set_table(id);
        const Result<Tree> tree = write_rows(tables[index], uploader, lease);
        FSTORE_RETURN_IF_ERROR(tree);
        import.contents.tables[index] = {id, fmt::to_string(codec_.format_table(tables[index])), *tree};
      }
      const Result<std::vector<PackUsage>> packs = uploader.flush_packs();
      FSTORE_RETURN_IF_ERROR(packs);
      const MutexLock lock(mutex);
      import.contents.packs.insert(import.contents.packs.end(), packs->begin(), packs->end());
      import.contents.saved_bytes += uploader.get_saved_bytes();
      return {};
    };
    FSTORE_RETURN_IF_ERROR(run_in_parallel(options_.load_thread_count, write_next_tables));
    return import;
  }

  Result<Tree> write_rows(TableNumber table, PackUploader& uploader, const LeaseKeeper& lease) {
    const history::ValueStamp stamp{dataset_.get_dataset_id()};
    ValueGenerator values(options_, table);
    TreeBuilder tree(uploader);
    const KeyNumber row_count = dataset_.get_initial_row_count(table);
    for (history::Row row{table}; row.key < row_count;) {
      uint64_t byte_count = 0;
      for (const KeyNumber end = std::min(row.key + kRowsPerStatusCheck, row_count); row.key < end; ++row.key) {
        const std::span<char> value = values.generate_mutable_value(table);
        stamp.stamp_value(row, value);
        const history::KeyText key = history::format_key(row.key, options_.name_formats.keys);
        tree.add_row({{key.data(), key.size()}, {value.data(), value.size()}});
        byte_count += value.size();
      }
      progress_.add_bytes(byte_count);
      FSTORE_RETURN_IF_ERROR(uploader.get_status());
      FSTORE_RETURN_IF_ERROR(lease.check_lease());
    }
    return tree.finish_tree();
  }

  const Options& options_;
  const Dataset& dataset_;
  DatabaseClient& database_;
  const CommandCodec codec_{options_.table_prefix, {}, options_.name_formats};
  ProgressLog progress_;
};

// Returns the tables of the largest merchants first, so that the threads finish together. Each merchant goes to the
// shard with the fewest rows so far.
std::vector<TableNumber> select_shard_tables(const Options& options, const Dataset& dataset) {
  const std::vector<bool> is_present = dataset.get_initial_merchants();
  std::vector<uint64_t> row_counts(options.shard_count);
  std::vector<TableNumber> tables;
  for (const uint32_t merchant : dataset.get_merchants_by_rank()) {
    if (!is_present[merchant]) continue;
    const auto shard = std::ranges::min_element(row_counts);
    for (TableNumber table = merchant * kTablesPerMerchant; table < (merchant + 1) * kTablesPerMerchant; ++table) {
      *shard += dataset.get_initial_row_count(table);
      if (shard - row_counts.begin() == options.shard_index) tables.push_back(table);
    }
  }
  return tables;
}

}  // namespace

Result<history::Position> import_dataset(const Options& options, const Dataset& dataset,
                                         const std::atomic<bool>& is_interrupted) {
  const TimePoint start_time = BootClock::now();
  const auto database =
      DatabaseClient::open({{options.store_url}, options.connector, options.setup_timeout}, is_interrupted);
  FSTORE_RETURN_IF_ERROR(database);
  const std::vector<TableNumber> tables = select_shard_tables(options, dataset);
  uint64_t total_bytes = 0;
  for (const TableNumber table : tables) {
    total_bytes += dataset.get_initial_row_count(table) * (options.min_value_size + options.max_value_size) / 2;
  }
  spdlog::info("importing {} MiB into {} tables", total_bytes / kMiB, tables.size());
  DatasetImporter importer(options, dataset, **database, total_bytes);
  Result<Position> position = 0;
  for (size_t index = 0; index < tables.size() && position; index += kMaxTablesPerImport) {
    position =
        importer.import_tables(std::span(tables).subspan(index, std::min(kMaxTablesPerImport, tables.size() - index)));
  }
  if (position) spdlog::info("imported in {} ms", to_milliseconds(BootClock::now() - start_time));
  return position;
}

}  // namespace fstore::bench
