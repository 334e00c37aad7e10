#include "tools/load_generator/loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "runtime/base/mutex.h"
#include "tools/load_generator/dataset_import.h"
#include "tools/load_generator/scanner.h"

namespace fstore::bench {
namespace {

using history::Operation;
using history::OperationKind;
using history::Outcome;
using history::Position;
using Operations = std::vector<Operation>;

// 64 MiB in flight cover a store latency of 100 ms at 640 MiB/s.
constexpr size_t kWriteSize = 128 * kKiB;
constexpr size_t kMaxPendingWriteCount = 512;
constexpr size_t kTablesPerWrite = 256;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kProgressInterval = 5s;

class Loader {
 public:
  Loader(Context& context, const Monitor& monitor, WriteClient& client)
      : context_(context), options_(context.options), dataset_(context.dataset), monitor_(monitor), client_(client) {}

  Result<std::vector<bool>> prepare_dataset() {
    if (!options_.has_fstore_nodes()) {
      is_present_ = dataset_.get_initial_merchants();
      if (!options_.skips_load) FSTORE_RETURN_IF_ERROR(replace_tables({}));
      return is_present_;
    }
    FSTORE_RETURN_IF_ERROR(wait_for_nodes(0));
    if (options_.has_imported_dataset() && !options_.skips_load) {
      FSTORE_RETURN_IF_ERROR(import_dataset(options_, dataset_, context_.is_interrupted));
    }
    const auto tables = list_tables(context_, monitor_, [&](history::Read&& answer) { record_initial_state(answer); });
    FSTORE_RETURN_IF_ERROR(tables);
    if (options_.skips_load) {
      FSTORE_RETURN_IF_ERROR(reuse_tables(*tables));
    } else {
      FSTORE_RETURN_IF_ERROR(options_.has_imported_dataset() ? drop_other_tables(*tables) : replace_tables(*tables));
    }
    FSTORE_RETURN_IF_ERROR(wait_for_nodes(std::max(get_initial_position(), client_.get_highest_position())));
    return is_present_;
  }

 private:
  Position get_initial_position() {
    const MutexLock lock(mutex_);
    return initial_position_;
  }

  [[nodiscard]] Status check_interrupt() const {
    if (context_.is_interrupted) return make_error(ErrorCode::kUnavailable, "interrupted before the run started");
    return {};
  }

  Status wait_for_nodes(Position position) {
    const TimePoint deadline = BootClock::now() + options_.setup_timeout;
    for (uint32_t node = 0; node < options_.get_node_count();) {
      const NodeStatus status = monitor_.get_statuses()[node];
      if (status.report.state == history::NodeState::kServing && status.report.applied_position >= position) {
        ++node;
        continue;
      }
      FSTORE_RETURN_IF_ERROR(check_interrupt());
      if (status.is_access_denied) return make_error(ErrorCode::kPermissionDenied, "{}", status.error);
      if (BootClock::now() >= deadline) {
        const std::string cause = fmt::format("it is at position {}", status.report.applied_position.value_or(0));
        return make_error(ErrorCode::kUnavailable, "{} is not serving position {} after {} ms: {}",
                          options_.get_node_address(node), position, to_milliseconds(options_.setup_timeout),
                          status.error.empty() ? cause : status.error);
      }
      if (!status.error.empty() && std::exchange(last_logged_error_, status.error) != status.error) {
        spdlog::warn("waiting for {}", status.error);
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
    return {};
  }

  // The rows of `table` that the model gets without reading them.
  [[nodiscard]] KeyNumber count_preloaded_rows(TableNumber table) const {
    if (!options_.has_imported_dataset() || table >= dataset_.get_table_count()) return 0;
    return options_.skips_load ? dataset_.get_first_scanned_key(table) : dataset_.get_initial_row_count(table);
  }

  void record_initial_state(const history::Read& answer) {
    const bool is_list = answer.kind == history::ReadKind::kListTables;
    history::InitialState state{.position = answer.position};
    for (history::Row row : answer.rows) {
      if (is_list) row.key = count_preloaded_rows(row.table);
      state.operations.push_back({is_list ? OperationKind::kCreate : OperationKind::kPut, row});
    }
    if (!is_list && !answer.rows.empty()) {
      dataset_.set_row_count(answer.table, static_cast<uint32_t>(answer.rows.back().key + 1));
    }
    context_.events.push_event(std::move(state));
    const MutexLock lock(mutex_);
    initial_position_ = std::max(initial_position_, answer.position);
  }

  Status reuse_tables(const std::vector<TableNumber>& tables) {
    const auto make_shape_error = [&] {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--skip-load found {} tables with prefix \"{}\" that do not match this run's merchants; use the "
          "--merchants and --schema-change-rate of the run that loaded them, or load again",
          tables.size(), options_.table_prefix);
    };
    if (tables.empty() || tables.back() >= dataset_.get_table_count()) return make_shape_error();
    is_present_.assign(dataset_.get_merchant_count(), false);
    for (const TableNumber table : tables) is_present_[table / kTablesPerMerchant] = true;
    std::vector<bool> is_accounted_for = is_present_;
    for (const uint32_t merchant : dataset_.get_churning_merchants()) is_accounted_for[merchant] = true;
    if (std::count(is_accounted_for.begin(), is_accounted_for.end(), false) > 0) return make_shape_error();

    spdlog::info("reading {} existing tables as the initial state", tables.size());
    std::atomic<bool> has_too_few_rows = false;
    std::atomic<bool> has_other_rows = false;
    FSTORE_RETURN_IF_ERROR(scan_tables(context_, monitor_, tables, [&](history::Read&& answer) {
      record_initial_state(answer);
      if (lacks_last_imported_row(answer)) has_other_rows = true;
      if (answer.rows.size() < answer.limit &&
          dataset_.get_row_count(answer.table) < dataset_.get_initial_row_count(answer.table) / 2) {
        has_too_few_rows = true;
      }
    }));
    if (has_other_rows) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the tables with prefix \"{}\" were not loaded by --store with this run's --merchants, "
                        "--data-size, value sizes and --schema-change-rate",
                        options_.table_prefix);
    }
    if (has_too_few_rows) spdlog::warn("some tables are much smaller than --data-size implies; reads will return nil");
    return {};
  }

  [[nodiscard]] bool lacks_last_imported_row(const history::Read& scan) const {
    const history::Row last_row{scan.table, dataset_.get_first_scanned_key(scan.table), history::kPreloaded};
    return options_.has_imported_dataset() && dataset_.is_permanent_row(last_row) && scan.from_key == last_row.key &&
           (scan.rows.empty() || scan.rows.front() != last_row);
  }

  // Drops the tables of earlier runs that no shard of the import replaces.
  Status drop_other_tables(std::vector<TableNumber> tables) {
    is_present_ = dataset_.get_initial_merchants();
    std::erase_if(tables, [&](TableNumber table) {
      return options_.shard_index > 0 ||
             (table < dataset_.get_table_count() && is_present_[table / kTablesPerMerchant]);
    });
    return change_tables(OperationKind::kDrop, tables);
  }

  Status replace_tables(const std::vector<TableNumber>& old_tables) {
    const TimePoint start_time = BootClock::now();
    if (!old_tables.empty()) spdlog::info("dropping {} tables of an earlier run", old_tables.size());
    FSTORE_RETURN_IF_ERROR(change_tables(OperationKind::kDrop, old_tables));

    is_present_ = dataset_.get_initial_merchants();
    std::vector<TableNumber> tables;
    for (TableNumber table = 0; table < dataset_.get_table_count(); ++table) {
      if (is_present_[table / kTablesPerMerchant]) tables.push_back(table);
    }
    spdlog::info("loading {} MiB into {} tables", options_.data_size / kMiB, tables.size());
    FSTORE_RETURN_IF_ERROR(change_tables(OperationKind::kCreate, tables));
    FSTORE_RETURN_IF_ERROR(load_rows(tables));
    spdlog::info("loaded in {} ms", to_milliseconds(BootClock::now() - start_time));
    return {};
  }

  Status change_tables(OperationKind kind, std::span<const TableNumber> tables) {
    return commit_writes([&] {
      Operations operations;
      for (; !tables.empty() && operations.size() < kTablesPerWrite; tables = tables.subspan(1)) {
        operations.push_back({kind, {tables.front()}});
      }
      return operations;
    });
  }

  Status load_rows(std::span<const TableNumber> tables) {
    const size_t row_count =
        std::clamp<size_t>(2 * kWriteSize / (options_.min_value_size + options_.max_value_size), 1, 1000);
    KeyNumber key = 0;
    return commit_writes([&] {
      Operations operations;
      while (!tables.empty() && operations.size() < row_count) {
        operations.push_back({OperationKind::kPut, {tables.front(), key++}});
        if (key < dataset_.get_initial_row_count(tables.front())) continue;
        key = 0;
        tables = tables.subspan(1);
      }
      return operations;
    });
  }

  // Commits the writes that `generate_write` returns, until it returns an empty one. Retries each as needed.
  Status commit_writes(absl::FunctionRef<Operations()> generate_write) {
    std::vector<Operations> retries;
    Operations next_write = generate_write();
    TimePoint resume_time;
    TimePoint commit_time = BootClock::now();
    TimePoint log_time = commit_time;
    size_t committed_count = 0;
    while (!next_write.empty() || !retries.empty() || client_.get_pending_count() > 0) {
      FSTORE_RETURN_IF_ERROR(check_interrupt());
      const TimePoint now = BootClock::now();
      const bool can_send = now >= resume_time && client_.get_pending_count() < kMaxPendingWriteCount &&
                            (!retries.empty() || !next_write.empty());
      if (can_send) {
        if (retries.empty()) retries.push_back(std::exchange(next_write, generate_write()));
        client_.send_write(std::move(retries.back()), history::Traffic::kLoad, now);
        retries.pop_back();
      }
      for (CompletedWrite& write : client_.poll_writes(can_send ? now : now + kRetryDelay)) {
        const Outcome outcome = write.result.outcome;
        // EXISTS or NOTABLE for a schema change means that an indeterminate attempt committed.
        if (outcome == Outcome::kOk || (history::has_position(outcome) && write.result.is_schema_change)) {
          commit_time = now;
          committed_count += write.operations.size();
          continue;
        }
        if (outcome == Outcome::kError || history::has_position(outcome) ||
            now - commit_time > options_.setup_timeout) {
          return make_error(ErrorCode::kUnavailable, "loading failed with {}; the last error reply was \"{}\"",
                            get_outcome_name(outcome), client_.get_last_error());
        }
        retries.push_back(std::move(write.operations));
        resume_time = now + kRetryDelay;
      }
      if (now - log_time >= kProgressInterval) {
        spdlog::info("{} operations committed", committed_count);
        log_time = now;
      }
    }
    return {};
  }

  Context& context_;
  const Options& options_;
  Dataset& dataset_;
  const Monitor& monitor_;
  WriteClient& client_;
  std::vector<bool> is_present_;
  std::string last_logged_error_;
  Mutex mutex_;
  Position initial_position_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace

Result<std::vector<bool>> prepare_dataset(Context& context, const Monitor& monitor, WriteClient& client) {
  return Loader(context, monitor, client).prepare_dataset();
}

}  // namespace fstore::bench
