#include "cluster/checkpoint/compactor.h"

#include <algorithm>

#include "cluster/checkpoint/fair_share.h"
#include "engine/table/merge_policy.h"
#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Admission = PageCache::Admission;

// A step takes at least this fraction of the budget. With few tables it takes more, but leaves space for further ones.
constexpr size_t kMinStepDivisor = 8;
constexpr size_t kSpareStepCount = 1;
constexpr size_t kRetryStepGrowthFactor = 4;
// Larger inputs and outputs would flush the memory cache, and are cached only in spare memory.
constexpr size_t kMaxCachedStepBytes = 4 * kMiB;

bool should_cache_pages(const PageCache& cache, size_t byte_count) {
  return byte_count <= std::max(kMaxCachedStepBytes, cache.get_free_bytes());
}

MergeTrees apply_moves(MergeTrees trees, const PageMoves& moves) {
  trees.target.root.page = moves.find_current_page(trees.target.root.page);
  for (Tree& source : trees.sources) source.root.page = moves.find_current_page(source.root.page);
  return trees;
}

}  // namespace

// It owns its data, so it can run on a worker.
struct Compactor::Step {
  Step(PageFetcher& fetcher, const MergeProgress& progress, size_t max_bytes, const TableLayout& layout,
       StagedPages staged_pages)
      : cache(fetcher.get_cache()),
        loader(fetcher, PageLoader::Mode::kBackground),
        merge(std::make_unique<MergeStep>(progress, max_bytes, layout, loader)),
        pages(std::move(staged_pages)) {}

  // Returns false while pages are missing from the loader.
  bool try_stage_pages() {
    if (!merge->load_inputs(old_trees)) return false;
    input_bytes = merge->get_input_bytes();
    if (should_cache_pages(cache, input_bytes)) pages.enable_caching(cache, Admission::kProbation);
    new_trees = old_trees;
    merge->write_pages(new_trees, pages);
    new_progress = merge->get_progress();
    merge.reset();
    loader.release_pages();
    pages.finish_pages();
    return true;
  }

  PageCache& cache;
  PageLoader loader;
  std::unique_ptr<MergeStep> merge;
  StagedPages pages;
  MergeTrees old_trees;
  MergeTrees new_trees;
  MergeProgress new_progress;
  size_t input_bytes = 0;
};

Compactor::TableState Compactor::get_table_state(TableId table) const {
  TableState state;
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return state;
  for (const Compaction& compaction : entry->second) {
    const RunRange runs = compaction.source_runs;
    state.reserved_run_count = std::max(state.reserved_run_count, runs.end);
    state.free_oldest_run_count = std::min(state.free_oldest_run_count, std::max(runs.begin, 1U) - 1);
    state.copied_bytes += compaction.progress.byte_count;
    state.is_unreadable = state.is_unreadable || compaction.retry_step_bytes;
  }
  return state;
}

std::vector<TableId> Compactor::list_staged_tables() const {
  std::vector<TableId> tables;
  for (const auto& [table, compactions] : tables_) {
    if (std::ranges::count(compactions, State::kStaged, &Compaction::state) > 0) tables.push_back(table);
  }
  return tables;
}

Compactor::PendingBytes Compactor::estimate_pending_bytes() const {
  PendingBytes total;
  for (const auto& [table, compactions] : tables_) {
    for (const Compaction& compaction : compactions) {
      if (compaction.retry_step_bytes) continue;
      const uint64_t byte_count = estimate_remaining_bytes(compaction);
      total.all_steps += byte_count;
      if (compaction.trees.target_kind == TreeKind::kBase)
        total.next_base_steps[compaction.tenant] += estimate_next_step_bytes(byte_count);
    }
  }
  return total;
}

uint64_t Compactor::estimate_next_step_bytes(uint64_t remaining_bytes) const {
  return std::min(remaining_bytes, options_.get_merge_budget_bytes() / kMinStepDivisor);
}

// Each row may touch a leaf of its own.
uint64_t Compactor::estimate_remaining_bytes(const Compaction& compaction) const {
  const MergeTrees& trees = compaction.trees;
  uint64_t row_count = 0;
  for (const Tree& source : trees.sources) row_count += source.row_count;
  const uint64_t source_bytes = count_run_bytes(trees.sources);
  const uint64_t total_bytes = source_bytes + std::min(trees.target.byte_count, row_count * options_.layout.page_bytes);
  const double merged_share = static_cast<double>(compaction.progress.byte_count) / static_cast<double>(source_bytes);
  const auto remaining_bytes =
      static_cast<uint64_t>(static_cast<double>(total_bytes) * std::max(1 - merged_share, 0.0));
  return std::max(remaining_bytes, kMinTableWorkBytes);
}

uint64_t Compactor::add_compaction(TenantId tenant, TableId table, const TableDescriptor& descriptor,
                                   RunRange source_runs) {
  Compaction& compaction = tables_[table].emplace_back();
  compaction.tenant = tenant;
  compaction.source_runs = source_runs;
  compaction.trees = MergeTrees::select_trees(descriptor, source_runs);
  enqueue_step(table, compaction);
  return estimate_remaining_bytes(compaction);
}

void Compactor::update_table(TableId table, const TableDescriptor& descriptor) {
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return;
  for (Compaction& compaction : entry->second) {
    MergeTrees trees = MergeTrees::select_trees(descriptor, compaction.source_runs);
    // Relocation changes the root of a run, but not its totals.
    FSTORE_CHECK(std::ranges::equal(trees.sources, compaction.trees.sources, {}, &Tree::byte_count, &Tree::byte_count));
    compaction.trees = std::move(trees);
    if (compaction.state != State::kBuilding && compaction.state != State::kStaged) compaction.moves = {};
  }
}

void Compactor::remove_table(TableId table) {
  remove_allowance(table);
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return;
  for (Compaction& compaction : entry->second) set_reserved_bytes(compaction, 0);
  tables_.erase(entry);
}

void Compactor::clear_tables() {
  while (!tables_.empty()) remove_table(tables_.begin()->first);
  allowances_.clear();
}

void Compactor::add_allowance(TableId table, uint64_t byte_count, uint64_t max_bytes) {
  uint64_t& allowance = allowances_[table];
  allowance = std::min(allowance + byte_count, std::max<uint64_t>(max_bytes, kMinTableWorkBytes));
}

void Compactor::resume_compactions() {
  for (auto& [table, compactions] : tables_) {
    for (Compaction& compaction : compactions) {
      if (compaction.state == State::kIdle) enqueue_step(table, compaction);
    }
  }
}

// A staged step releases its bytes before its compaction is queued again. So the queue alone would not keep other
// tenants from taking them.
void Compactor::divide_budget() {
  const size_t budget_bytes = options_.get_merge_budget_bytes();
  for (auto& [tenant, state] : tenants_) state.table_count = 0;
  std::map<TenantId, uint64_t> tenant_demands;
  for (const auto& [table, compactions] : tables_) {
    ++tenants_[compactions.front().tenant].table_count;
    const auto allowance = allowances_.find(table);
    for (const Compaction& compaction : compactions) {
      const bool is_paced = allowance != allowances_.end() && compaction.trees.target_kind == TreeKind::kBase;
      tenant_demands[compaction.tenant] +=
          std::min({estimate_remaining_bytes(compaction), budget_bytes / (1 + kSpareStepCount),
                    compaction.retry_step_bytes.value_or(SIZE_MAX), is_paced ? allowance->second : SIZE_MAX});
    }
  }
  std::erase_if(tenants_,
                [](const auto& entry) { return entry.second.table_count + entry.second.reserved_bytes == 0; });
  std::vector<uint64_t> demands;
  demands.reserve(tenant_demands.size());
  for (const auto& [tenant, byte_count] : tenant_demands) demands.push_back(byte_count);
  tenant_budget_bytes_ = std::max(compute_fair_share(std::move(demands), budget_bytes), budget_bytes / kMinStepDivisor);
  queue_changed_.notify_all();
}

void Compactor::note_moves(TableId table, const PageMoves& moves) {
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return;
  for (Compaction& compaction : entry->second) compaction.moves.add_moves(moves);
}

std::optional<RunRange> Compactor::install_step(TableId table, TableDescriptor& descriptor, PackSink& sink) {
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return std::nullopt;
  std::list<Compaction>& compactions = entry->second;
  const auto compaction = std::ranges::max_element(compactions, {}, [](const Compaction& candidate) {
    return std::pair(candidate.state == State::kStaged, candidate.source_runs.begin);
  });
  if (compaction->state != State::kStaged) return std::nullopt;
  const std::shared_ptr<Step> step = std::move(compaction->step);
  const RunRange runs = compaction->source_runs;
  compaction->state = State::kIdle;
  set_reserved_bytes(*compaction, 0);
  PageMoves moves = std::exchange(compaction->moves, {});
  const MergeTrees moved_trees = apply_moves(step->old_trees, moves);
  // The checkpoints of a full store relocate pages without note_moves(). The step is then repeated.
  if (moved_trees != MergeTrees::select_trees(descriptor, runs)) return install_step(table, descriptor, sink);
  if (moved_trees != step->old_trees) record_rare_branch("merge step installed after a relocation");

  step->pages.set_moves(std::move(moves));
  step->pages.install_pages(sink);
  step->pages.resolve_root(step->new_trees.target);
  step->new_trees.replace_trees(descriptor, runs);
  if (runs.begin > 0) record_rare_branch("runs merged into a run");
  if (!step->new_trees.sources.empty()) {
    record_rare_branch("merge in several steps");
    compaction->progress = step->new_progress;
    return runs;
  }
  compactions.erase(compaction);
  for (Compaction& other : compactions) {
    if (other.source_runs.begin < runs.end) continue;
    record_rare_branch("compaction finished below another one");
    other.source_runs = {other.source_runs.begin - runs.get_run_count(), other.source_runs.end - runs.get_run_count()};
  }
  if (compactions.empty()) tables_.erase(entry);
  return runs;
}

void Compactor::enqueue_step(TableId table, Compaction& compaction) {
  compaction.state = State::kQueued;
  queue_.add_step({compaction.tenant, table, compaction.trees.target_kind});
  queue_changed_.notify_all();
}

void Compactor::set_reserved_bytes(Compaction& compaction, size_t byte_count) {
  const size_t old_byte_count = std::exchange(compaction.reserved_bytes, byte_count);
  reserved_bytes_ = reserved_bytes_ - old_byte_count + byte_count;
  size_t& tenant_bytes = tenants_[compaction.tenant].reserved_bytes;
  tenant_bytes = tenant_bytes - old_byte_count + byte_count;
  queue_changed_.notify_all();
}

Task<> Compactor::start_steps() {
  const size_t budget_bytes = options_.get_merge_budget_bytes();
  const size_t min_free_bytes = budget_bytes / kMinStepDivisor / 2;
  for (;; co_await queue_changed_.wait()) {
    while (!queue_.is_empty()) {
      co_await reader_.wait_for_capacity();  // Each finished request wakes all that wait for it.
      const size_t free_bytes = std::max(budget_bytes, reserved_bytes_) - reserved_bytes_;
      if (free_bytes < min_free_bytes) break;
      const std::optional<StepQueue::Entry> entry = queue_.take_step(
          [&](TenantId tenant) { return tenants_[tenant].reserved_bytes + min_free_bytes <= tenant_budget_bytes_; });
      if (!entry) break;
      start_step(*entry, free_bytes);
    }
  }
}

void Compactor::start_step(const StepQueue::Entry& entry, size_t free_bytes) {
  const auto compactions = tables_.find(entry.table);
  if (compactions == tables_.end()) return;
  const auto compaction = std::ranges::find_if(compactions->second, [&](const Compaction& candidate) {
    return candidate.state == State::kQueued && candidate.trees.target_kind == entry.target_kind &&
           candidate.tenant == entry.tenant;
  });
  if (compaction == compactions->second.end()) return;
  const TenantState tenant = tenants_[entry.tenant];
  const size_t step_bytes =
      std::max(options_.get_merge_budget_bytes() / std::min(tables_.size() + kSpareStepCount, kMinStepDivisor),
               tenant_budget_bytes_ / (std::max<size_t>(tenant.table_count, 1) + kSpareStepCount));
  size_t max_bytes = std::min({step_bytes, free_bytes, tenant_budget_bytes_ - tenant.reserved_bytes,
                               compaction->retry_step_bytes.value_or(SIZE_MAX)});
  if (const auto allowance = allowances_.find(entry.table);
      allowance != allowances_.end() && entry.target_kind == TreeKind::kBase) {
    if (allowance->second < kMinTableWorkBytes) {
      compaction->state = State::kIdle;
      return;
    }
    max_bytes = std::min<uint64_t>(max_bytes, allowance->second);
    allowance->second -= max_bytes;
  }
  set_reserved_bytes(*compaction,
                     std::max(kMinTableWorkBytes, std::min(max_bytes, estimate_remaining_bytes(*compaction))));
  queue_.charge_step(entry, compaction->reserved_bytes);
  compaction->task.spawn(run_step(entry.table, *compaction, max_bytes));
}

Task<> Compactor::run_step(TableId table, Compaction& compaction, size_t max_bytes) {
  compaction.state = State::kLoading;
  auto step = std::make_shared<Step>(context_.fetcher, compaction.progress, max_bytes, options_.layout,
                                     packs_.create_staged_pages());
  const TimePoint start_time = get_current_time();
  for (Backoff backoff; !co_await try_build_step(compaction, step);) {
    const bool caches_inputs = should_cache_pages(step->cache, step->loader.get_missing_bytes());
    const Status status =
        co_await reader_.fetch_missing_pages(step->loader, caches_inputs ? Admission::kProbation : Admission::kNone);
    // While the step waited for its worker, the packs of its trees may have been emptied and deleted.
    if (status || (has_error_code(status, ErrorCode::kNotFound) && step->old_trees != compaction.trees)) continue;
    context_.errors.report_error("reading the inputs of a merge", status.error());
    const bool is_transient = is_transient_read_error(status.error());
    if (is_transient && !compaction.retry_step_bytes &&
        get_current_time() < std::max(start_time, outage_time_) + kInputReadTimeout) {
      co_await backoff.sleep();
      continue;
    }
    record_rare_branch("merge postponed because a page is unreadable");
    compaction.state = State::kUnreadable;
    compaction.retry_step_bytes = kMinTableWorkBytes;
    step.reset();
    set_reserved_bytes(compaction, 0);
    co_await sleep_for(is_transient ? std::min(kInputReadTimeout, options_.retention) : options_.retention);
    co_return enqueue_step(table, compaction);
  }
  if (compaction.retry_step_bytes) *compaction.retry_step_bytes *= kRetryStepGrowthFactor;
  if (compaction.retry_step_bytes > options_.get_merge_budget_bytes()) compaction.retry_step_bytes.reset();
  input_bytes_ += step->input_bytes;
  set_reserved_bytes(compaction, std::max(kMinTableWorkBytes, step->pages.get_byte_count()));
  compaction.step = std::move(step);
  compaction.state = State::kStaged;
}

Task<bool> Compactor::try_build_step(Compaction& compaction, std::shared_ptr<Step> step) {
  step->old_trees = compaction.trees;
  compaction.state = State::kBuilding;
  Future<bool> result = workers_.submit_computation([step] { return step->try_stage_pages(); });
  const bool is_staged = co_await result;
  compaction.state = State::kLoading;
  co_return is_staged;
}

}  // namespace fstore
