#include "storage/metadata/past_tables.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

class TableReplay {
 public:
  TableReplay(Catalog catalog, std::string prefix, ReplayCallbacks callbacks)
      : catalog_(std::move(catalog)), prefix_(std::move(prefix)), callbacks_(std::move(callbacks)) {
    for (const auto& [id, entry] : catalog_.tables) update_selection(entry);
  }

  Task<Result<PastTables>> run(ObjectStore& store, const Root& root, HistoryTarget target, RetryLimit retry_limit) {
    const LogPoint start = catalog_.checkpoint.point;
    const Result<Position> position =
        co_await replay_log(store, root, start, target, make_visitor(&TableReplay::apply_operation), retry_limit);
    FSTORE_CO_RETURN_IF_ERROR(position);
    erase_if(skipped_tables_, [&](TableId table) { return !selected_tables_.contains(table); });
    if (!skipped_tables_.empty()) {
      record_rare_branch("history replayed again for a renamed table");
      FSTORE_CO_RETURN_IF_ERROR(co_await replay_log(store, root, start, {*position},
                                                    make_visitor(&TableReplay::visit_skipped_row), retry_limit));
    }
    PastTables result{*position, catalog_.log_time_ms};
    for (const TableId table : selected_tables_) result.tables.push_back(std::move(catalog_.tables.at(table)));
    std::ranges::sort(result.tables, {}, &CatalogEntry::name);
    co_return result;
  }

 private:
  SegmentVisitor make_visitor(Status (TableReplay::*visit_operation)(const Operation&)) {
    return [this, visit_operation](const Segment& segment) -> Status {
      for (const LogRecord& record : segment.records) {
        for (const Operation& operation : record) FSTORE_RETURN_IF_ERROR((this->*visit_operation)(operation));
      }
      return callbacks_.visit_segment(segment);
    };
  }

  Status apply_operation(const Operation& operation) {
    const TableId table = operation.table;
    if (operation.type == OperationType::kSetLogTime) {
      catalog_.log_time_ms = operation.deadline_ms;
    } else if (operation.changes_row()) {
      if (selected_tables_.contains(table)) return callbacks_.visit_row(operation);
      skipped_tables_.insert(table);
    } else if (operation.type == OperationType::kDropTable) {
      catalog_.tables.erase(table);
      selected_tables_.erase(table);
      skipped_tables_.erase(table);
    } else if (operation.type <= OperationType::kAttachTable) {
      catalog_.apply_table_change(operation);
      update_selection(catalog_.tables.at(table));
    }
    return {};
  }

  Status visit_skipped_row(const Operation& operation) {
    if (!operation.changes_row() || !skipped_tables_.contains(operation.table)) return {};
    return callbacks_.visit_row(operation);
  }

  void update_selection(const CatalogEntry& entry) {
    selected_tables_.erase(entry.id);
    if (entry.name.starts_with(prefix_)) selected_tables_.insert(entry.id);
  }

  Catalog catalog_;
  std::string prefix_;
  ReplayCallbacks callbacks_;
  boost::unordered_flat_set<TableId> selected_tables_;  // Their names have the prefix.
  boost::unordered_flat_set<TableId> skipped_tables_;   // They were written while their names did not.
};

}  // namespace

Task<Result<PastTables>> replay_tables(ObjectStore& store, const Root& root, Catalog catalog, HistoryTarget target,
                                       std::string prefix, ReplayCallbacks callbacks, RetryLimit retry_limit) {
  TableReplay replay(std::move(catalog), std::move(prefix), std::move(callbacks));
  co_return co_await replay.run(store, root, target, retry_limit);
}

}  // namespace fstore
