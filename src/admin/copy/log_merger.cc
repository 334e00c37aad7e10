#include "admin/copy/log_merger.h"

#include "admin/bulk_load/progress_log.h"

namespace fstore::copy {
namespace {

void apply_schema_change(const Operation& operation, Catalog& catalog) {
  TableId& next_table_id = catalog.checkpoint.point.next_table_id;
  next_table_id = std::max(next_table_id, operation.table + 1);
  if (operation.type == OperationType::kAttachPacks) {
    for (const PackUsage& usage : decode_valid_value<std::vector<PackUsage>>(operation.value)) {
      if (usage.live_bytes > 0) catalog.packs[usage.pack] = usage;
    }
  } else if (operation.type != OperationType::kSetLease) {
    catalog.apply_table_change(operation);
  }
}

}  // namespace

Status sort_log(DatabaseClient& source, const Root& root, const HistoryTarget& target, Catalog& catalog,
                transfer::ChangeSorter& sorter, absl::FunctionRef<Status()> check_progress) {
  ProgressLog progress("replaying the log", 0);
  const auto apply_segment = [&](const Segment& segment) -> Status {
    catalog.position_gaps.add_gap({segment.header.get_gap_start(), segment.header.previous_position});
    for (const LogRecord& record : segment.records) {
      for (const Operation& operation : record) {
        if (operation.changes_schema()) {
          apply_schema_change(operation, catalog);
        } else if (operation.type == OperationType::kSetLogTime) {
          catalog.log_time_ms = operation.deadline_ms;
        } else {
          FSTORE_RETURN_IF_ERROR(sorter.add_operation(operation));
        }
      }
    }
    progress.add_bytes(segment.bytes->size());
    return check_progress();
  };
  const Result<Position> position = source.run_task(
      replay_log(source.get_store(), root, catalog.checkpoint.point, target, apply_segment, source.get_retry_limit()));
  FSTORE_RETURN_IF_ERROR(position);
  catalog.checkpoint.point.position = *position;
  return {};
}

Status merge_log(transfer::ChangeSorter& sorter, Catalog& catalog, PackUploader& uploader,
                 absl::FunctionRef<Status()> check_progress) {
  const auto begin_table = [&](TableId table) {
    uploader.set_table(table);
    const auto entry = catalog.tables.find(table);
    return entry != catalog.tables.end() ? &entry->second.descriptor : nullptr;
  };
  FSTORE_RETURN_IF_ERROR(
      sorter.write_runs(uploader, begin_table, [&] { return uploader.get_status().and_then(check_progress); }));
  return uploader.flush_packs().map([&](const std::vector<PackUsage>& packs) {
    for (const PackUsage& usage : packs) catalog.packs[usage.pack] = usage;
  });
}

}  // namespace fstore::copy
