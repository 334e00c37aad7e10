#include "admin/transfer/table_source.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "admin/bulk_load/progress_log.h"
#include "admin/transfer/change_sorter.h"

namespace fstore::transfer {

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
  state_.log_time_ms = catalog.log_time_ms;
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
  Result<PastTables> state = database_.run_task(
      replay_tables(database_.get_store(), pinned_->get_root(), std::move(pinned_->get_catalog()), options_.target,
                    options_.prefix, std::move(callbacks), database_.get_retry_limit()));
  FSTORE_RETURN_IF_ERROR(state);
  state_ = std::move(*state);
  boost::unordered_flat_map<TableId, TableDescriptor*> descriptors;
  for (CatalogEntry& table : state_.tables) descriptors[table.id] = &table.descriptor;
  return sorter.write_runs(
      page_file_, [&](TableId table) { return descriptors[table]; },
      [&] { return page_file_.get_status().and_then([&] { return check_lease(); }); });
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
                    options_.target.is_past() ? ", or the state left the window on a full store" : "");
}

}  // namespace fstore::transfer
