#include "admin/history/schema_changes.h"

#include <algorithm>
#include <ranges>

#include "admin/bulk_load/progress_log.h"
#include "storage/metadata/first_segment.h"
#include "storage/metadata/history_intervals.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

void append_changes(const Segment& segment, const TableChangeQuery& query, std::vector<TableChange>& changes) {
  Position position = segment.header.previous_position;
  for (const LogRecord& record : segment.records) {
    const uint64_t time_ms = segment.header.get_record_time_ms(position++ - segment.header.previous_position);
    if (time_ms < query.since_ms) continue;
    for (const Operation& operation : record) {
      if (!operation.changes_schema() || operation.type > OperationType::kAttachTable) continue;
      const std::string_view new_name = operation.type == OperationType::kRenameTable ? operation.value : "";
      if (!operation.key.starts_with(query.prefix) && !new_name.starts_with(query.prefix)) continue;
      changes.push_back({position, time_ms, operation.type, std::string(operation.key), std::string(new_name)});
    }
  }
}

using TableNameList = std::vector<std::pair<TableId, std::string>>;

// Returns nothing if the catalog cannot be read.
std::optional<TableNameList> list_tables(DatabaseClient& database, const Root& root, const std::string& prefix) {
  const Result<Catalog> catalog = database.run_task(read_catalog(database.get_store(), root));
  if (!catalog) return std::nullopt;
  TableNameList tables;
  for (const auto& [id, entry] : catalog->tables) {
    if (entry.name.starts_with(prefix)) tables.emplace_back(id, entry.name);
  }
  return tables;
}

}  // namespace

Status visit_table_changes(DatabaseClient& database, const TableChangeQuery& query,
                           absl::FunctionRef<void(const TableChange&)> visit) {
  Result<Root> root = database.read_root();
  FSTORE_RETURN_IF_ERROR(root);
  root = database.run_task(omit_released_history(database.get_store(), *root));
  FSTORE_RETURN_IF_ERROR(find_kept_checkpoint(*root, {.time_ms = query.until_ms.value_or(UINT64_MAX)}));
  ProgressLog progress("searching the log", 0);
  const std::vector<HistoryInterval> intervals = list_history_intervals(*root);
  std::optional<LogPoint> end;
  std::optional<TableNameList> end_tables;
  for (const KeptCheckpoint& kept : std::views::reverse(root->history.checkpoints)) {
    if (kept.is_retired()) continue;
    const LogPoint& start = kept.checkpoint.point;
    // `kept.time_ms` does not bound the times of the log after it, which can be much earlier. Replay stops by itself.
    const bool may_have_changes = !end || end->schema_epoch != start.schema_epoch;
    std::optional<TableNameList> tables;
    if (may_have_changes && query.skips_transient_changes)
      tables = list_tables(database, root->rewind_to(kept), query.prefix);
    if (may_have_changes && (!tables || tables != end_tables)) {
      std::vector<TableChange> changes;
      const auto search_segment = [&](const Segment& segment) {
        append_changes(segment, query, changes);
        progress.add_bytes(segment.bytes->size());
        return database.check_interrupt();
      };
      const HistoryTarget target{end ? std::optional(end->position) : std::nullopt, query.until_ms};
      const Result<Position> position = database.run_task(
          replay_log(database.get_store(), *root, start, target, search_segment, database.get_retry_limit()));
      if (has_error_code(position, ErrorCode::kNotFound)) {
        const Result<Root> later_root = database.read_root();
        if (later_root && start.next_slot < later_root->get_oldest_log_slot()) return {};  // The rest has expired.
      }
      FSTORE_RETURN_IF_ERROR(position);
      std::ranges::for_each(std::views::reverse(changes), visit);
    }
    const auto may_reach_since = [&](const HistoryInterval& interval) {
      return interval.start.position < start.position &&
             std::max(interval.end_time_ms, interval.max_time_ms) >= query.since_ms;
    };
    if (std::ranges::none_of(intervals, may_reach_since)) break;
    end = start;
    end_tables = std::move(tables);
  }
  return {};
}

}  // namespace fstore
