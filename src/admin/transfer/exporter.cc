#include "admin/transfer/exporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>

#include "admin/bulk_load/lease_keeper.h"
#include "admin/bulk_load/parallel.h"
#include "admin/bulk_load/progress_log.h"
#include "admin/transfer/export_output.h"
#include "admin/transfer/record_encoder.h"
#include "admin/transfer/slice_planner.h"
#include "runtime/base/mutex.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::transfer {
namespace {

constexpr size_t kSliceBytes = 4 * kMiB;
constexpr Duration kRootPollInterval = 20ms;
constexpr Duration kCheckpointNoticeDelay = 5s;

Result<Root> wait_for_checkpoint(DatabaseClient& database, const LeaseKeeper& lease, Position position) {
  const TimePoint start_time = BootClock::now();
  for (TimePoint notice_time = start_time + kCheckpointNoticeDelay;;) {
    FSTORE_RETURN_IF_ERROR(lease.check_lease());
    Result<Root> root = database.read_root();
    if (!root || root->checkpoint.point.position >= position) return root;
    if (BootClock::now() - start_time >= std::max(database.get_retry_timeout(), kCheckpointNoticeDelay)) {
      return make_error(ErrorCode::kUnavailable,
                        "the primary at {} wrote no checkpoint at position {} within --retry-timeout",
                        root->primary_address, position);
    }
    if (BootClock::now() >= notice_time) {
      spdlog::info("waiting for the primary at {} to write a checkpoint at position {}", root->primary_address,
                   position);
      notice_time += kCheckpointNoticeDelay;
    }
    std::this_thread::sleep_for(kRootPollInterval);
  }
}

Result<Catalog> read_catalog_at(DatabaseClient& database, const LeaseKeeper& lease, Position position) {
  return database.retry_request([&] {
    Result<Catalog> catalog = wait_for_checkpoint(database, lease, position).and_then([&](const Root& root) {
      return database.run_task(read_catalog(database.get_store(), root));
    });
    // The lease holds no manifests, but a newer checkpoint serves as well.
    if (has_error_code(catalog, ErrorCode::kNotFound)) catalog.error().code = ErrorCode::kUnavailable;
    return catalog;
  });
}

uint64_t count_page_bytes(std::span<const CatalogEntry* const> tables) {
  uint64_t byte_count = 0;
  for (const CatalogEntry* table : tables) {
    byte_count += table->descriptor.base.byte_count;
    for (const Tree& run : table->descriptor.runs) byte_count += run.byte_count;
  }
  return byte_count;
}

// Several threads each take a slice, read and encode it, and write it when the earlier slices are written.
class SliceExporter {
 public:
  SliceExporter(DatabaseClient& database, const LeaseKeeper& lease, std::span<const CatalogEntry* const> tables,
                FileFormat format, ExportOutput& output)
      : database_(database),
        lease_(lease),
        format_(format),
        output_(output),
        progress_("exporting", count_page_bytes(tables)),
        planner_(database, tables, kSliceBytes) {}

  Status export_slices() {
    for (EncodedSlice encoded;;) {
      MutexLock planner_lock(planner_mutex_);
      const uint64_t index = planned_count_++;
      const Result<Slice> slice = has_failed_ ? Slice() : planner_.plan_next_slice();
      if (!slice) has_failed_ = true;
      planner_lock.unlock();
      const Status status = slice.and_then([&](const Slice& ranges) { return encode_slice(ranges, encoded); });
      FSTORE_RETURN_IF_ERROR(write_in_order(index, status, encoded));
      if (slice->empty()) return {};
    }
  }

  [[nodiscard]] uint64_t get_row_count() {
    const MutexLock lock(output_mutex_);
    return row_count_;
  }

 private:
  struct EncodedSlice {
    std::string records;
    // If the slice starts with the end of a table and has none of its rows. Only the earlier slices tell whether the
    // table is empty.
    const CatalogEntry* finished_table = nullptr;
    const CatalogEntry* last_row_table = nullptr;
    uint64_t row_count = 0;
    uint64_t page_bytes = 0;
  };

  Status encode_slice(const Slice& slice, EncodedSlice& encoded) {
    encoded = {std::move(encoded.records)};
    encoded.records.clear();
    FSTORE_RETURN_IF_ERROR(lease_.check_lease());
    RecordEncoder encoder(format_);
    return read_slice(database_, slice, [&](const TableRange& range, std::span<const Row> rows) {
      for (const Row& row : rows) {
        encoder.append_record(encoded.records, {range.table->name, row.key, row.value});
        encoded.page_bytes += get_stored_size(row);
      }
      encoded.row_count += rows.size();
      if (!rows.empty()) {
        encoded.last_row_table = range.table;
      } else if (!range.keys.upper && &range == &slice.front()) {
        encoded.finished_table = range.table;
      } else if (!range.keys.upper) {
        encoder.append_record(encoded.records, {.table = range.table->name, .has_row = false});
      }
    });
  }

  // After a failure, every later call fails with the same error.
  Status write_in_order(uint64_t index, const Status& status, const EncodedSlice& encoded) {
    MutexLock lock(output_mutex_);
    while (written_count_ != index) slice_written_.wait(lock);
    if (status_) status_ = status ? write_slice(encoded) : status;
    if (!status_) has_failed_ = true;
    ++written_count_;
    slice_written_.notify_all();
    return status_;
  }

  Status write_slice(const EncodedSlice& encoded) ABSL_EXCLUSIVE_LOCKS_REQUIRED(output_mutex_) {
    if (encoded.finished_table != nullptr && encoded.finished_table != last_row_table_) {
      std::string record;
      RecordEncoder(format_).append_record(record, {.table = encoded.finished_table->name, .has_row = false});
      FSTORE_RETURN_IF_ERROR(output_.write_records(record));
    }
    if (encoded.last_row_table != nullptr) last_row_table_ = encoded.last_row_table;
    row_count_ += encoded.row_count;
    progress_.add_bytes(encoded.page_bytes);
    return output_.write_records(encoded.records);
  }

  DatabaseClient& database_;
  const LeaseKeeper& lease_;
  FileFormat format_;
  ExportOutput& output_ ABSL_GUARDED_BY(output_mutex_);
  ProgressLog progress_;
  std::atomic<bool> has_failed_ = false;

  Mutex planner_mutex_;
  SlicePlanner planner_ ABSL_GUARDED_BY(planner_mutex_);
  uint64_t planned_count_ ABSL_GUARDED_BY(planner_mutex_) = 0;

  Mutex output_mutex_;
  std::condition_variable_any slice_written_;
  uint64_t written_count_ ABSL_GUARDED_BY(output_mutex_) = 0;
  Status status_ ABSL_GUARDED_BY(output_mutex_);
  const CatalogEntry* last_row_table_ ABSL_GUARDED_BY(output_mutex_) = nullptr;
  uint64_t row_count_ ABSL_GUARDED_BY(output_mutex_) = 0;
};

Result<ExportSummary> export_checkpoint(DatabaseClient& database, const ExportOptions& options, LeaseKeeper& lease,
                                        Position position, ExportOutput& output) {
  const Result<Catalog> catalog = read_catalog_at(database, lease, position);
  FSTORE_RETURN_IF_ERROR(catalog);
  const auto first_imported_pack = catalog->packs.lower_bound(kFirstImportPack);
  lease.set_max_held_pack(first_imported_pack == catalog->packs.begin() ? 0 : std::prev(first_imported_pack)->first);

  std::vector<const CatalogEntry*> tables;
  for (const auto& [id, table] : catalog->tables) {
    if (table.name.starts_with(options.prefix)) tables.push_back(&table);
  }
  std::ranges::sort(tables, {}, &CatalogEntry::name);
  SliceExporter exporter(database, lease, tables, options.format, output);
  FSTORE_RETURN_IF_ERROR(output.write_records(RecordEncoder(options.format).get_header()));
  const Status status = run_in_parallel(options.thread_count, [&](const auto&) { return exporter.export_slices(); });
  if (has_error_code(status, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound, "{}; the export's --lease may have passed without a renewal",
                      status.error().message);
  }
  FSTORE_RETURN_IF_ERROR(status);
  FSTORE_RETURN_IF_ERROR(output.finish_output());
  return ExportSummary{catalog->checkpoint.point.position, tables.size(), exporter.get_row_count()};
}

}  // namespace

Result<ExportSummary> export_tables(DatabaseClient& database, const ExportOptions& options) {
  const Result<std::unique_ptr<ExportOutput>> output = ExportOutput::open_output(options.output_path);
  FSTORE_RETURN_IF_ERROR(output);
  const Result<LeaseGrant> grant = begin_lease(database, LeaseKind::kExport, options.lease_duration);
  FSTORE_RETURN_IF_ERROR(grant);
  LeaseKeeper lease(database, LeaseKind::kExport, grant->id, options.lease_duration);
  Result<ExportSummary> summary = export_checkpoint(database, options, lease, grant->position, **output);
  lease.release_lease();
  return summary;
}

}  // namespace fstore::transfer
