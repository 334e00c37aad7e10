#include "simulation/restore_check.h"

#include "runtime/base/coverage.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/past_tables.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::simulation {
namespace {

class RestoreCheck {
 public:
  RestoreCheck(MemoryBucket& bucket, StoreAuditor& auditor, uint64_t seed)
      : auditor_(auditor),
        model_(auditor.get_model()),
        random_(seed),
        store_(bucket, random_.draw_duration(1ms, 400ms)) {}

  Task<TableRows> run(LeaseId lease, Position lease_position) {
    while (auditor_.get_root().checkpoint.point.position < lease_position) co_await sleep_for(20ms);
    const Root root = auditor_.get_root();
    const KeptCheckpoint* oldest = root.history.find_oldest_readable();
    if (oldest == nullptr || !oldest->precedes_lease(lease)) co_return TableRows();
    HistoryTarget target{draw_position(oldest->checkpoint.point.position, lease_position)};
    if (random_.draw_chance(0.3)) target = {.time_ms = random_.draw_integer(oldest->time_ms, get_wall_time_ms())};
    prefix_ = draw_prefix(lease_position);

    const KeptCheckpoint kept = find_kept_checkpoint(root, target, lease).value();
    const Root intact_root = auditor_.get_intact_root();
    Result<TableRows> tables = co_await read_tables(root, kept, target);
    if (!tables) {
      const bool is_protected = model_.find_lease(lease, model_.get_position()) != nullptr &&
                                !auditor_.may_be_released(lease) &&
                                std::ranges::count(intact_root.history.checkpoints, kept) > 0;
      if (is_protected) auditor_.get_verdict().report_violation("restore", "{}", tables.error().message);
      record_rare_branch("restore overtaken by the collector");
      co_return TableRows();
    }
    // A later time includes the segments that were committed while the log was read.
    const Position expected =
        target.position.value_or(auditor_.get_history().find_position(target.time_ms.value_or(0)));
    if (position_ > expected || position_ < std::min(expected, lease_position) || *tables != list_model_tables()) {
      auditor_.get_verdict().report_violation("restore", "the tables '{}*' at position {} differ from the model at {}",
                                              prefix_, position_, expected);
    }
    record_rare_branch(target.position ? "past position compared with the model" : "past time compared with the model");
    co_return std::move(*tables);
  }

 private:
  // Returns a position from `first` to before `end` that is not inside a gap.
  Position draw_position(Position first, Position end) {
    std::vector<Position> positions{first};
    for (const Position position : model_.list_positions_after(first)) {
      if (position <= end) positions.push_back(position - 1);
      if (position < end) positions.push_back(position);
    }
    return random_.draw_element(positions);
  }

  std::string draw_prefix(Position position) {
    const auto tables = model_.list_tables(position);
    return tables.empty() || random_.draw_chance(0.5) ? "" : std::string(random_.draw_element(tables).first);
  }

  Task<Result<TableRows>> read_tables(const Root& root, KeptCheckpoint kept, HistoryTarget target) {
    const Root kept_root = root.rewind_to(kept);
    Result<Catalog> catalog = co_await read_catalog(store_, kept_root);
    FSTORE_CO_RETURN_IF_ERROR(catalog);
    std::map<TableId, std::map<std::string, std::optional<std::string>>> changes;
    ReplayCallbacks callbacks{[&](const Operation& operation) {
      std::optional<std::string>& value = changes[operation.table][std::string(operation.key)] = std::nullopt;
      if (operation.type == OperationType::kPutRow) value = operation.value;
      return Status();
    }};
    const Result<PastTables> past =
        co_await replay_tables(store_, root, std::move(*catalog), target, prefix_, std::move(callbacks));
    FSTORE_CO_RETURN_IF_ERROR(past);
    position_ = past->position;
    TableRows tables;
    CheckpointAuditor pages(store_.get_bucket(), model_);
    for (const CatalogEntry& entry : past->tables) {
      const Result<DatabaseModel::Rows> stored_rows = pages.read_rows(entry.descriptor);
      FSTORE_CO_RETURN_IF_ERROR(stored_rows);
      RowModel& rows = tables[entry.name] = RowModel(stored_rows->begin(), stored_rows->end());
      for (const auto& [key, value] : changes[entry.id]) {
        rows.erase(key);
        if (value) rows.emplace(key, *value);
      }
    }
    co_return tables;
  }

  [[nodiscard]] TableRows list_model_tables() const {
    TableRows tables;
    for (const auto& [name, table] : model_.list_tables(position_)) {
      if (!name.starts_with(prefix_)) continue;
      const DatabaseModel::Rows rows = model_.list_stored_rows(table, position_);
      tables[std::string(name)] = RowModel(rows.begin(), rows.end());
    }
    return tables;
  }

  StoreAuditor& auditor_;
  const DatabaseModel& model_;
  Random random_;
  MemoryObjectStore store_;
  std::string prefix_;
  Position position_ = 0;
};

}  // namespace

Task<TableRows> check_past_tables(MemoryBucket& bucket, StoreAuditor& auditor, LeaseId lease, Position lease_position,
                                  uint64_t seed) {
  RestoreCheck check(bucket, auditor, seed);
  co_return co_await check.run(lease, lease_position);
}

Task<> change_history_window(MemoryBucket& bucket, uint64_t seed) {
  Random random(seed);
  MemoryObjectStore store(bucket, random.draw_duration(1ms, 50ms));
  ErrorReporter errors;
  RootTracker roots(store, errors);
  while (true) {
    co_await sleep_for(random.draw_duration(500ms, 12s));
    std::ignore = co_await set_history_window(roots, random.draw_chance(0.2) ? 0s : draw_history_window(random));
  }
}

Duration draw_history_window(Random& random) { return random.draw_duration(300ms, 8s); }

}  // namespace fstore::simulation
