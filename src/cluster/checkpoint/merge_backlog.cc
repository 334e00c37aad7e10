#include "cluster/checkpoint/merge_backlog.h"

#include <algorithm>
#include <cmath>

#include "engine/table/merge_policy.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// One table gets at most this fraction of the backlog limit.
constexpr uint64_t kTableLimitDivisor = 4;
// A table whose backlog is within this many merge thresholds is never limited.
constexpr uint64_t kMinLimitThresholdCount = 4;
// A table's limit also includes this fraction of the runs that it may have without a backlog.
constexpr uint64_t kDeferredLimitDivisor = 2;
// A table's credit falls from this multiple of TableLayout::max_run_count on, and is 0 at twice as many runs.
constexpr size_t kRunCountLimitFactor = 4;
// The next steps of the compactions take up to this multiple of their memory budget.
constexpr uint64_t kPendingBudgetFactor = 2;
// The token bucket holds, and can owe, the bytes of this many checkpoint intervals.
constexpr double kRateBudgetIntervalCount = 4;
// Bounds the cursors of a step.
constexpr uint32_t kMaxSourceRunCount = 32;

// The backlog of a table relative to its size.
double compute_excess_ratio(const TableDescriptor& table, const TableLayout& layout) {
  const uint64_t allowed_bytes =
      compute_max_deferred_bytes(table, layout) + kMinLimitThresholdCount * layout.merge_threshold_bytes;
  return std::max(static_cast<double>(count_run_bytes(table)) / static_cast<double>(allowed_bytes + 1) - 1, 0.0);
}

}  // namespace

MergeBacklog::~MergeBacklog() { context_.engine.get_background_times().merges.set_backlog({}); }

void MergeBacklog::apply_manifest(const Manifest& manifest) {
  for (const auto& [id, name, table] : manifest.tables) {
    if (is_merge_forced(id)) set_forced_run_count(id, std::min(forced_run_counts_[id], table.runs.size()));
    if (!is_merge_forced(id) || is_merge_urgent(table, options_.layout)) compactor_.remove_allowance(id);
    compactor_.update_table(id, table);
    if (get_reserved_run_count(id) > 0 || is_merge_forced(id) || is_merge_overdue(table, options_.layout) ||
        count_runs_to_compact(table.runs, options_.layout) > 0) {
      entries_.try_emplace(id, Entry{.serial = next_serial_++}).first->second.table = table;
    } else {
      entries_.erase(id);
    }
  }
  for (const TableId table : manifest.dropped_tables) {
    compactor_.remove_table(table);
    entries_.erase(table);
    forced_run_counts_.erase(table);
  }
  compactor_.resume_compactions();
  refill_rate_budget();
  start_base_merges();
  start_run_merges();
}

void MergeBacklog::refill_rate_budget() {
  const TimePoint now = get_current_time();
  const auto interval_bytes = static_cast<double>(options_.get_eager_merge_bytes());
  const double interval_count = std::chrono::duration<double>(now - std::exchange(refill_time_, now)) /
                                std::min<Duration>(options_.interval, kMaxMergeStepDelay);
  const uint64_t input_bytes = compactor_.get_input_bytes();
  const uint64_t new_input_bytes = input_bytes - std::exchange(charged_input_bytes_, input_bytes);
  const double max_bytes = kRateBudgetIntervalCount * interval_bytes;
  const auto used_bytes = static_cast<double>(new_input_bytes + std::exchange(flush_input_bytes_, 0));
  rate_budget_bytes_ =
      std::clamp(rate_budget_bytes_ + interval_count * interval_bytes - used_bytes, -max_bytes, max_bytes);
  context_.engine.get_background_times().merges.add_input_bytes(new_input_bytes);
}

int64_t MergeBacklog::get_flush_budget_bytes() const {
  const auto max_bytes = static_cast<int64_t>(options_.get_eager_merge_bytes());
  return options_.merges_eagerly ? max_bytes : std::min(static_cast<int64_t>(rate_budget_bytes_), max_bytes);
}

// A compaction reserves its runs, so it starts only when its first step can follow soon.
void MergeBacklog::start_base_merges() {
  struct Candidate {
    bool can_wait;
    double negative_excess_ratio;  // The tables whose writes are limited most go first, after the forced ones.
    uint64_t serial;
    TableId table;
    uint32_t run_count;
    auto operator<=>(const Candidate&) const = default;
  };
  const TableLayout& layout = options_.layout;
  std::vector<Candidate> candidates;
  for (const auto& [id, entry] : entries_) {
    // Followers of the earlier formats expect the rows of one run.
    const uint32_t run_count =
        std::min({compactor_.get_table_state(id).free_oldest_run_count, static_cast<uint32_t>(entry.table.runs.size()),
                  layout.format >= StoredFormat::k5 ? kMaxSourceRunCount : 1});
    const bool is_urgent = is_merge_forced(id) || is_merge_urgent(entry.table, layout);
    if (run_count > 0 && (is_urgent || is_merge_overdue(entry.table, layout))) {
      const double excess_ratio = is_merge_forced(id) ? HUGE_VAL : compute_excess_ratio(entry.table, layout);
      candidates.push_back({!is_urgent, -excess_ratio, entry.serial, id, run_count});
    }
  }
  std::ranges::sort(candidates);
  Compactor::PendingBytes pending = compactor_.estimate_pending_bytes();
  for (const Candidate& candidate : candidates) {
    if (pending.next_steps >= kPendingBudgetFactor * options_.get_merge_budget_bytes()) break;
    if (candidate.can_wait && !options_.merges_eagerly &&
        static_cast<double>(pending.all_steps) >= rate_budget_bytes_) {
      record_rare_branch("merge waits while compactions are busy");
      break;
    }
    Entry& entry = entries_.at(candidate.table);
    entry.serial = next_serial_++;
    const Compactor::PendingBytes added =
        compactor_.add_compaction(candidate.table, entry.table, {0, candidate.run_count});
    pending = {pending.next_steps + added.next_steps, pending.all_steps + added.all_steps};
  }
}

void MergeBacklog::start_run_merges() {
  for (const auto& [id, entry] : entries_) {
    const auto run_count = static_cast<uint32_t>(entry.table.runs.size());
    const RunRange free_runs{get_reserved_run_count(id), run_count};
    const auto source_count =
        static_cast<uint32_t>(count_runs_to_compact(free_runs.select_runs(entry.table), options_.layout));
    if (source_count > 0) compactor_.add_compaction(id, entry.table, {run_count - source_count, run_count});
  }
}

void MergeBacklog::clear_tables() {
  compactor_.clear_tables();
  entries_.clear();
  forced_run_counts_.clear();
}

void MergeBacklog::set_forced_run_count(TableId table, size_t run_count) {
  forced_run_counts_[table] = run_count;
  if (run_count == 0) forced_run_counts_.erase(table);
}

void MergeBacklog::cancel_forced_merge(TableId table) {
  forced_run_counts_.erase(table);
  compactor_.remove_table(table);
}

std::optional<RunRange> MergeBacklog::install_step(TableId table, TableDescriptor& descriptor, PackSink& sink) {
  const size_t old_run_count = descriptor.runs.size();
  const std::optional<RunRange> runs = compactor_.install_step(table, descriptor, sink);
  if (runs && runs->begin == 0 && is_merge_forced(table)) {
    const size_t forced_count = forced_run_counts_[table];
    set_forced_run_count(table, forced_count - std::min(forced_count, old_run_count - descriptor.runs.size()));
  }
  return runs;
}

// The tables with a large backlog have equal shares of the limit. A table's credit falls linearly from its share to 0
// as its backlog grows, so its writes settle at the rate of its merges. Refusing writes cannot help a damaged table.
WriteCredits::ByteCounts MergeBacklog::compute_credits() const {
  struct LimitedTable {
    TableId id;
    double backlog_bytes;
    double extra_limit_bytes;
    double excess_run_share;
  };
  const TableLayout& layout = options_.layout;
  const uint64_t min_limit_bytes = kMinLimitThresholdCount * layout.merge_threshold_bytes;
  const auto run_count_limit = static_cast<double>(kRunCountLimitFactor * layout.max_run_count);
  MergeStatistics::Backlog statistics;
  std::vector<LimitedTable> tables;
  for (const auto& [id, entry] : entries_) {
    const Compactor::TableState state = compactor_.get_table_state(id);
    const uint64_t unmerged_bytes = std::max(count_run_bytes(entry.table), state.merged_bytes) - state.merged_bytes;
    const uint64_t deferred_bytes = compute_max_deferred_bytes(entry.table, layout);
    const uint64_t backlog_bytes = std::max(unmerged_bytes, deferred_bytes) - deferred_bytes;
    const double excess_run_share =
        layout.format >= StoredFormat::k5 ? static_cast<double>(entry.table.runs.size()) / run_count_limit - 1 : 0;
    statistics.pending_bytes += unmerged_bytes;
    statistics.backlog_bytes += backlog_bytes;
    statistics.max_run_count = std::max<uint64_t>(statistics.max_run_count, entry.table.runs.size());
    if (state.is_unreadable || (backlog_bytes <= min_limit_bytes / 2 && excess_run_share <= 0)) continue;
    const uint64_t limit_bytes = deferred_bytes / kDeferredLimitDivisor;
    tables.push_back({id, static_cast<double>(backlog_bytes), static_cast<double>(limit_bytes), excess_run_share});
  }
  statistics.limited_table_count = tables.size();
  context_.engine.get_background_times().merges.set_backlog(statistics);

  const auto share_bytes = static_cast<double>(std::max(
      {min_limit_bytes, options_.backlog_limit_bytes / std::max(kTableLimitDivisor, tables.size()), uint64_t{1}}));
  WriteCredits::ByteCounts byte_counts;
  for (const LimitedTable& table : tables) {
    const double used_share =
        std::max(table.backlog_bytes / (share_bytes + table.extra_limit_bytes), table.excess_run_share);
    byte_counts.emplace(table.id, static_cast<int64_t>(share_bytes * (1 - used_share)));
  }
  return byte_counts;
}

}  // namespace fstore
