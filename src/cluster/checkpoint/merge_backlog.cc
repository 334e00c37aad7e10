#include "cluster/checkpoint/merge_backlog.h"

#include <algorithm>

#include "engine/table/table_update.h"
#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// The smallest step takes this fraction of the budget.
constexpr size_t kMinStepDivisor = 32;
// One table gets at most this fraction of the backlog limit.
constexpr uint64_t kTableLimitDivisor = 4;
// A table whose backlog is within this many merge thresholds is never limited.
constexpr uint64_t kMinLimitThresholdCount = 4;
constexpr size_t kRetryStepGrowthFactor = 4;

}  // namespace

uint64_t MergeBacklog::Entry::get_unmerged_bytes() const {
  const Tree& run = table.runs.back();
  return count_run_bytes(table) - run.get_mean_row_bytes() * progress.row_count;
}

// Relocation changes the root of a run, but not its totals.
void MergeBacklog::Entry::check_oldest_run(const TableDescriptor& current) const {
  FSTORE_CHECK(!current.runs.empty() && current.runs.back().row_count == table.runs.back().row_count &&
               current.runs.back().byte_count == table.runs.back().byte_count);
}

void MergeBacklog::apply_manifest(const Manifest& manifest) {
  for (const CatalogEntry& changed : manifest.tables) {
    if (is_merge_forced(changed.id)) {
      set_forced_run_count(changed.id, std::min(forced_run_counts_[changed.id], changed.descriptor.runs.size()));
    }
    const auto known = entries_.find(changed.id);
    // The threshold varies with the base, so a merge that has begun may no longer count as overdue.
    const bool has_begun = known != entries_.end() && known->second.progress.row_count > 0;
    if (!has_begun && !is_merge_forced(changed.id) && !is_merge_overdue(changed.descriptor, options_.layout)) {
      remove_table(changed.id);
      continue;
    }
    if (known != entries_.end()) known->second.check_oldest_run(changed.descriptor);
    entries_[changed.id].table = changed.descriptor;
  }
  for (const TableId table : manifest.dropped_tables) {
    remove_table(table);
    forced_run_counts_.erase(table);
  }
  unmerged_bytes_ = 0;
  for (auto& [table, entry] : entries_) {
    if (!entry.retry_step_bytes) unmerged_bytes_ += entry.get_unmerged_bytes();
    if (entry.state == State::kIdle) enqueue_table(table, entry);
  }
}

void MergeBacklog::clear_tables() {
  while (!entries_.empty()) remove_table(entries_.begin()->first);
  forced_run_counts_.clear();
}

void MergeBacklog::set_forced_run_count(TableId table, size_t run_count) {
  forced_run_counts_[table] = run_count;
  if (run_count == 0) forced_run_counts_.erase(table);
}

void MergeBacklog::finish_oldest_run(TableId table) {
  remove_table(table);
  if (is_merge_forced(table)) set_forced_run_count(table, forced_run_counts_[table] - 1);
}

std::vector<TableId> MergeBacklog::list_loaded_tables() const {
  std::vector<TableId> tables;
  for (const auto& [table, entry] : entries_) {
    if (entry.state == State::kLoaded) tables.push_back(table);
  }
  return tables;
}

// The tables with a large backlog have equal shares of the limit. Refusing writes cannot help a damaged one.
WriteCredits::ByteCounts MergeBacklog::compute_credits() const {
  const uint64_t min_limit_bytes = kMinLimitThresholdCount * options_.layout.merge_threshold_bytes;
  WriteCredits::ByteCounts byte_counts;
  for (const auto& [table, entry] : entries_) {
    const uint64_t unmerged_bytes = entry.get_unmerged_bytes();
    if (!entry.retry_step_bytes && unmerged_bytes > min_limit_bytes / 2) {
      byte_counts.emplace(table, -static_cast<int64_t>(unmerged_bytes));
    }
  }
  const uint64_t share_bytes = options_.backlog_limit_bytes / std::max(kTableLimitDivisor, byte_counts.size());
  for (auto& [table, byte_count] : byte_counts) {
    byte_count += static_cast<int64_t>(std::max(min_limit_bytes, share_bytes));
  }
  return byte_counts;
}

void MergeBacklog::remove_table(TableId table) {
  const auto entry = entries_.find(table);
  if (entry == entries_.end()) return;
  set_reserved_bytes(entry->second, 0);
  entries_.erase(entry);
}

std::unique_ptr<MergeBacklog::Step> MergeBacklog::take_loaded_step(TableId table, const TableDescriptor& current) {
  const auto known = entries_.find(table);
  if (known == entries_.end() || known->second.state != State::kLoaded) return nullptr;
  Entry& entry = known->second;
  entry.check_oldest_run(current);
  entry.state = State::kIdle;
  set_reserved_bytes(entry, 0);
  return std::move(entry.step);
}

void MergeBacklog::enqueue_table(TableId table, Entry& entry) {
  entry.state = State::kQueued;
  queue_.push_back(table);
  changed_.notify_all();
}

void MergeBacklog::set_reserved_bytes(Entry& entry, size_t byte_count) {
  reserved_bytes_ = reserved_bytes_ - std::exchange(entry.reserved_bytes, byte_count) + byte_count;
  changed_.notify_all();
}

Task<> MergeBacklog::start_loads() {
  for (;; co_await changed_.wait()) {
    for (; !queue_.empty(); queue_.pop_front()) {
      co_await reader_.wait_for_capacity();  // Each finished request wakes all that wait for it.
      const auto known = entries_.find(queue_.front());
      if (known == entries_.end() || known->second.state != State::kQueued) continue;
      Entry& entry = known->second;
      const size_t free_bytes = std::max(options_.get_merge_budget_bytes(), reserved_bytes_) - reserved_bytes_;
      const size_t step_bytes = std::min(choose_step_bytes(entry), entry.retry_step_bytes.value_or(SIZE_MAX));
      if (2 * free_bytes < step_bytes) break;
      entry.load.spawn(load_step(known->first, entry, std::min(step_bytes, free_bytes)));
    }
  }
}

// In proportion to the table's backlog. A quarter of the budget stays free for the tables that come later.
size_t MergeBacklog::choose_step_bytes(const Entry& entry) const {
  const size_t budget_bytes = options_.get_merge_budget_bytes();
  const double share = static_cast<double>(entry.get_unmerged_bytes()) /
                       static_cast<double>(std::max({unmerged_bytes_, entry.get_unmerged_bytes(), uint64_t{1}}));
  return std::clamp(static_cast<size_t>(share * static_cast<double>(budget_bytes)), budget_bytes / kMinStepDivisor,
                    budget_bytes / 4 * 3);
}

Task<> MergeBacklog::load_step(TableId table, Entry& entry, size_t max_bytes) {
  entry.state = State::kLoading;
  entry.step = std::make_unique<Step>(context_.fetcher, entry.progress, max_bytes, options_.layout);
  const size_t table_bytes = entry.table.base.byte_count + entry.table.runs.back().byte_count;
  set_reserved_bytes(entry, std::max(kMinTableWorkBytes, std::min(max_bytes, table_bytes)));
  const TimePoint deadline = get_current_time() + kInputReadTimeout;
  for (Backoff backoff; !entry.step->merge.load_inputs(entry.table);) {
    const Status status = co_await reader_.fetch_missing_pages(entry.step->loader);
    if (status) continue;
    context_.errors.report_error("reading the inputs of a merge", status.error());
    const bool is_transient = is_transient_read_error(status.error());
    if (is_transient && !entry.retry_step_bytes && get_current_time() < deadline) {
      co_await backoff.sleep();
      continue;
    }
    record_rare_branch("merge postponed because a page is unreadable");
    entry.state = State::kUnreadable;
    entry.retry_step_bytes = kMinTableWorkBytes;
    entry.step.reset();
    set_reserved_bytes(entry, 0);
    co_await sleep_for(is_transient ? std::min(kInputReadTimeout, options_.retention) : options_.retention);
    co_return enqueue_table(table, entry);
  }
  if (entry.retry_step_bytes) *entry.retry_step_bytes *= kRetryStepGrowthFactor;
  if (entry.retry_step_bytes > options_.get_merge_budget_bytes()) entry.retry_step_bytes.reset();
  entry.state = State::kLoaded;
  set_reserved_bytes(entry, std::max(kMinTableWorkBytes, entry.step->merge.get_input_bytes()));
}

}  // namespace fstore
