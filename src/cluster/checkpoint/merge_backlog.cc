#include "cluster/checkpoint/merge_backlog.h"

#include <algorithm>
#include <cmath>

#include "cluster/checkpoint/fair_share.h"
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
// The next steps of the merges into bases take up to this multiple of the compactions' memory budget.
constexpr uint64_t kPendingBudgetFactor = 2;
// The token bucket holds, and can owe, the bytes of this many checkpoint intervals.
constexpr double kRateBudgetIntervalCount = 4;
// Bounds the cursors of a step.
constexpr size_t kMaxSourceRunCount = 32;
// This fraction of what a table merges into its base goes to its tolerated backlog, instead of to new writes.
constexpr uint64_t kToleranceDecayDivisor = 8;
// A merge whose progress is lost had at most the runs that a table may defer and its limit, and so had the new runs.
constexpr uint64_t kToleratedDeferralFactor = 2;

// The runs that a merge reserves must leave space for new ones, or the table has no credit until that merge ends.
size_t compute_max_source_run_count(const TableLayout& layout) {
  return std::min(kMaxSourceRunCount, kRunCountLimitFactor * layout.max_run_count);
}

// The backlog of a table relative to its size.
double compute_excess_ratio(const TableDescriptor& table, uint64_t unmerged_bytes, const TableLayout& layout) {
  const uint64_t allowed_bytes =
      compute_max_deferred_bytes(table) + kMinLimitThresholdCount * layout.merge_threshold_bytes;
  return std::max(static_cast<double>(unmerged_bytes) / static_cast<double>(allowed_bytes + 1) - 1, 0.0);
}

uint64_t compute_tolerance_bytes(const TableDescriptor& table, const CheckpointOptions& options) {
  return kToleratedDeferralFactor * compute_max_deferred_bytes(table) + options.tolerated_backlog_bytes;
}

}  // namespace

bool exceeds_takeover_tolerance(const TableDescriptor& table, const CheckpointOptions& options) {
  return table.runs.size() >= 2 * kRunCountLimitFactor * options.layout.max_run_count ||
         count_run_bytes(table) > compute_max_deferred_bytes(table) + compute_tolerance_bytes(table, options);
}

MergeBacklog::~MergeBacklog() { context_.engine.get_background_times().merges.set_backlog({}); }

void MergeBacklog::apply_manifest(const Manifest& manifest) {
  for (const CatalogEntry& entry : manifest.tables) {
    const auto& [id, name, table] = entry;
    if (is_merge_forced(id)) set_forced_run_count(id, std::min(forced_run_counts_[id], table.runs.size()));
    if (!is_merge_forced(id) || is_merge_urgent(table, options_.layout)) compactor_.remove_allowance(id);
    compactor_.update_table(id, table);
    if (get_reserved_run_count(id) > 0 || is_merge_forced(id) || is_merge_overdue(table, options_.layout) ||
        count_runs_to_compact(table.runs, options_.layout) > 0) {
      update_entry(entry);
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
  compactor_.divide_budget();
}

uint64_t MergeBacklog::count_unmerged_bytes(TableId table, const TableDescriptor& descriptor) const {
  const uint64_t run_bytes = count_run_bytes(descriptor);
  return run_bytes - std::min(run_bytes, get_copied_bytes(table));
}

void MergeBacklog::update_entry(const CatalogEntry& table) {
  Entry& entry = entries_.try_emplace(table.id, Entry{.serial = next_serial_++}).first->second;
  entry.table = table.descriptor;
  entry.tenant = get_tenant_id(tenant_rule_.get_tenant_name(table.name));
  entry.unmerged_bytes = count_unmerged_bytes(table.id, entry.table);
  entry.backlog_bytes = entry.unmerged_bytes - std::min(entry.unmerged_bytes, compute_max_deferred_bytes(entry.table));
  // An unreadable table has no limit, and must not find its writes stopped when it has one again.
  entry.tolerated_bytes = compactor_.get_table_state(table.id).is_unreadable
                              ? compute_max_tolerated_bytes(entry)
                              : std::min(entry.tolerated_bytes, entry.backlog_bytes);
}

uint64_t MergeBacklog::compute_max_tolerated_bytes(const Entry& entry) const {
  return std::min(entry.backlog_bytes, compute_tolerance_bytes(entry.table, options_));
}

void MergeBacklog::tolerate_backlog() {
  for (auto& [id, entry] : entries_) entry.tolerated_bytes = compute_max_tolerated_bytes(entry);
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

// A compaction reserves its runs, so it starts only when its first step can follow soon. That also holds while other
// tenants have many, if its own tenant has at most half of an equal share of them.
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
    const auto run_count =
        static_cast<uint32_t>(std::min<size_t>({compactor_.get_table_state(id).free_oldest_run_count,
                                                entry.table.runs.size(), compute_max_source_run_count(layout)}));
    const bool is_urgent = is_merge_forced(id) || is_merge_urgent(entry.table, layout);
    if (run_count > 0 && (is_urgent || is_merge_overdue(entry.table, layout))) {
      const double excess_ratio =
          is_merge_forced(id) ? HUGE_VAL : compute_excess_ratio(entry.table, entry.unmerged_bytes, layout);
      candidates.push_back({!is_urgent, -excess_ratio, entry.serial, id, run_count});
    }
  }
  std::ranges::sort(candidates);
  Compactor::PendingBytes pending = compactor_.estimate_pending_bytes();
  const uint64_t max_next_bytes = kPendingBudgetFactor * options_.get_merge_budget_bytes();
  uint64_t next_bytes = 0;
  for (const auto& [tenant, byte_count] : pending.next_base_steps) next_bytes += byte_count;
  for (const Candidate& candidate : candidates) {
    const bool exceeds_budget = next_bytes >= max_next_bytes;
    if (exceeds_budget && candidate.negative_excess_ratio == 0) break;
    if (candidate.can_wait && !options_.merges_eagerly &&
        static_cast<double>(pending.all_steps) >= rate_budget_bytes_) {
      record_rare_branch("merge waits while compactions are busy");
      break;
    }
    Entry& entry = entries_.at(candidate.table);
    uint64_t& tenant_bytes = pending.next_base_steps[entry.tenant];
    if (exceeds_budget && tenant_bytes > max_next_bytes / pending.next_base_steps.size() / 2) continue;
    entry.serial = next_serial_++;
    const uint64_t byte_count =
        compactor_.add_compaction(entry.tenant, candidate.table, entry.table, {0, candidate.run_count});
    const uint64_t step_bytes = compactor_.estimate_next_step_bytes(byte_count);
    tenant_bytes += step_bytes;
    next_bytes += step_bytes;
    pending.all_steps += byte_count;
  }
}

void MergeBacklog::start_run_merges() {
  for (const auto& [id, entry] : entries_) {
    const auto run_count = static_cast<uint32_t>(entry.table.runs.size());
    const RunRange free_runs{get_reserved_run_count(id), run_count};
    const auto source_count =
        static_cast<uint32_t>(count_runs_to_compact(free_runs.select_runs(entry.table), options_.layout));
    if (source_count > 0)
      compactor_.add_compaction(entry.tenant, id, entry.table, {run_count - source_count, run_count});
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
  const uint64_t old_unmerged_bytes = count_unmerged_bytes(table, descriptor);
  const std::optional<RunRange> runs = compactor_.install_step(table, descriptor, sink);
  if (!runs || runs->begin > 0) return runs;
  const uint64_t merged_bytes =
      old_unmerged_bytes - std::min(old_unmerged_bytes, count_unmerged_bytes(table, descriptor));
  uint64_t& tolerated_bytes = entries_.at(table).tolerated_bytes;
  tolerated_bytes -= std::min(tolerated_bytes, merged_bytes / kToleranceDecayDivisor);
  if (is_merge_forced(table)) {
    const size_t forced_count = forced_run_counts_[table];
    set_forced_run_count(table, forced_count - std::min(forced_count, old_run_count - descriptor.runs.size()));
  }
  return runs;
}

// The tenants have fair shares of the limit, which their tables with a large backlog divide equally. A table's credit
// falls linearly from its share to 0 as its backlog grows, so its writes settle at the rate of its merges. Refusing
// writes cannot help a damaged table.
WriteCredits::Grants MergeBacklog::compute_credits() const {
  struct LimitedTable {
    TableId id;
    TenantId tenant;
    double backlog_bytes;
    double extra_limit_bytes;
    double excess_run_share;
  };
  const TableLayout& layout = options_.layout;
  const uint64_t min_limit_bytes = kMinLimitThresholdCount * layout.merge_threshold_bytes;
  const auto run_count_limit = static_cast<double>(kRunCountLimitFactor * layout.max_run_count);
  MergeStatistics::Backlog statistics;
  std::vector<LimitedTable> tables;
  std::map<TenantId, uint64_t> table_counts;
  for (const auto& [id, entry] : entries_) {
    const double excess_run_share = static_cast<double>(entry.table.runs.size()) / run_count_limit - 1;
    statistics.pending_bytes += entry.unmerged_bytes;
    statistics.backlog_bytes += entry.backlog_bytes;
    statistics.max_run_count = std::max<uint64_t>(statistics.max_run_count, entry.table.runs.size());
    if (entry.backlog_bytes <= min_limit_bytes / 2 && excess_run_share <= 0) continue;
    if (compactor_.get_table_state(id).is_unreadable) continue;
    const uint64_t limit_bytes = compute_max_deferred_bytes(entry.table) / kDeferredLimitDivisor;
    tables.push_back({id, entry.tenant, static_cast<double>(entry.backlog_bytes - entry.tolerated_bytes),
                      static_cast<double>(limit_bytes), excess_run_share});
    ++table_counts[entry.tenant];
  }
  statistics.limited_table_count = tables.size();
  context_.engine.get_background_times().merges.set_backlog(statistics);

  const uint64_t max_share_bytes = options_.backlog_limit_bytes / kTableLimitDivisor;
  std::vector<uint64_t> demands;
  demands.reserve(table_counts.size());
  for (const auto& [tenant, table_count] : table_counts) demands.push_back(table_count * max_share_bytes);
  const uint64_t tenant_share_bytes = compute_fair_share(std::move(demands), options_.backlog_limit_bytes);
  WriteCredits::Grants grants;
  for (const LimitedTable& table : tables) {
    const auto share_bytes = static_cast<double>(std::max(
        {min_limit_bytes, std::min(max_share_bytes, tenant_share_bytes / table_counts.at(table.tenant)), uint64_t{1}}));
    const double used_share =
        std::max(table.backlog_bytes / (share_bytes + table.extra_limit_bytes), table.excess_run_share);
    grants.emplace(table.id, WriteCredits::Grant{table.tenant, static_cast<int64_t>(share_bytes * (1 - used_share))});
  }
  return grants;
}

}  // namespace fstore
