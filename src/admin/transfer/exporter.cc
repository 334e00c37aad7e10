#include "admin/transfer/exporter.h"

#include "admin/bulk_load/parallel.h"
#include "admin/bulk_load/progress_log.h"
#include "admin/transfer/export_output.h"
#include "admin/transfer/record_encoder.h"
#include "admin/transfer/slice_queue.h"

namespace fstore::transfer {
namespace {

// Several threads each take a slice, read and encode it, and write it when the earlier slices are written.
class SliceExporter {
 public:
  SliceExporter(const TableSource& source, FileFormat format, ExportOutput& output)
      : source_(source),
        format_(format),
        output_(output),
        progress_("exporting", source.count_page_bytes()),
        slices_(source) {}

  Status export_slices() {
    EncodedSlice encoded;
    return slices_.process_slices([&](const Slice& slice) { return encode_slice(slice, encoded); },
                                  [&] { return write_slice(encoded); });
  }

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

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
    RecordEncoder encoder(format_);
    return read_slice(source_, slice, [&](const TableRange& range, std::span<const Row> rows) {
      for (const Row& row : rows) {
        encoder.append_record(encoded.records, {range.table->name, row.key, row.value, true, row.deadline_ms});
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

  Status write_slice(const EncodedSlice& encoded) {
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

  const TableSource& source_;
  FileFormat format_;
  ExportOutput& output_;
  ProgressLog progress_;
  SliceQueue slices_;
  const CatalogEntry* last_row_table_ = nullptr;
  uint64_t row_count_ = 0;
};

}  // namespace

Result<ExportSummary> export_tables(DatabaseClient& database, const ExportOptions& options) {
  const Result<std::unique_ptr<ExportOutput>> output =
      ExportOutput::open_output(options.output_path, database.get_interrupt_flag());
  FSTORE_RETURN_IF_ERROR(output);
  const Result<std::unique_ptr<TableSource>> opened = TableSource::open(database, options.source);
  FSTORE_RETURN_IF_ERROR(opened);
  const TableSource& source = **opened;
  SliceExporter exporter(source, options.format, **output);
  FSTORE_RETURN_IF_ERROR((*output)->write_records(RecordEncoder(options.format).get_header()));
  FSTORE_RETURN_IF_ERROR(source.explain_error(
      run_in_parallel(options.source.thread_count, [&](const auto&) { return exporter.export_slices(); })));
  FSTORE_RETURN_IF_ERROR((*output)->finish_output());
  return ExportSummary{source.get_position(), source.get_tables().size(), exporter.get_row_count()};
}

}  // namespace fstore::transfer
