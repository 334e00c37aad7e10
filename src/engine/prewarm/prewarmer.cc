#include "engine/prewarm/prewarmer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/table/tree_walker.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

using Admission = PageCache::Admission;

constexpr Duration kRestartPollInterval = 250ms;
constexpr Duration kStartPollInterval = 10ms;
constexpr Duration kDiskPollInterval = 50ms;
// At full load, fetching a cold node's misses one page at a time takes more CPU than prewarming all of them, so at
// first readers get fewer connections. See journal/prewarming.md.
constexpr size_t kLimitedReadRequestCount = 128;
// The limit applies for the first time, and then for the second after each slow request. On a saturated store, the
// readers' small requests would otherwise displace the prewarming that is to end them.
constexpr Duration kReadLimitTime = 60s;
constexpr Duration kReadLimitExtension = 5s;
// Prewarming usually ends before a read's timeout, so until then no read is refused.
constexpr Duration kSheddingDelay = 5s;
// The store client has 128 background connections, and adoption needs some of them.
constexpr size_t kMaxRequestCount = 104;
// Slower requests mean that the store is saturated, as when many nodes start at once, and lower the concurrency.
constexpr Duration kTargetRequestTime = 1s;
constexpr size_t kMinRequestCount = 4;
constexpr size_t kMaxInFlightBytes = 128 * kMiB;
constexpr size_t kInFlightDivisor = 16;
// Prewarming is limited by round trips, not by bandwidth.
constexpr size_t kMaxGapBytes = 256 * kKiB;
// The hottest tables are warmed first, up to this share of the budget. More tiers would read each pack more often.
constexpr size_t kFirstTierDivisor = 8;
// Less than this loads in seconds, and a first tier, whose pages are spread over all packs, would only delay that.
constexpr size_t kMinTieredBytes = 4 * kGiB;
// Checkpoints replace pages during a pass, so passes repeat until one fetches less than this share of the budget.
constexpr size_t kConvergenceDivisor = 64;
constexpr int kMaxPassCount = 3;
constexpr int kMaxFailedPassCount = 30;
constexpr Duration kRetryDelayIncrement = 1s;
// The first node of a fleet that starts together has no peers for about this long.
constexpr Duration kPeerArrivalTime = 2s;
constexpr size_t kPagesPerYield = 1024;
const HotTable kNoRanges;

// The hottest tables that add up to at least `byte_count`.
std::span<const HotTable> get_hottest_tables(const HotSet& hot_set, size_t byte_count) {
  size_t table_count = 0;
  for (size_t sum = 0; table_count < hot_set.tables.size() && sum < byte_count; ++table_count) {
    sum += hot_set.tables[table_count].byte_count;
  }
  return std::span(hot_set.tables).first(table_count);
}

}  // namespace

Prewarmer::Prewarmer(Engine& engine, ObjectStore& store, PageFetcher& fetcher, const CacheTiers& tiers)
    : engine_(engine),
      store_(store),
      fetcher_(fetcher),
      cache_(fetcher.get_cache()),
      tiers_(tiers),
      concurrency_({kMinRequestCount, kMaxRequestCount, kMaxRequestCount, kTargetRequestTime}) {}

uint64_t Prewarmer::get_restart_count() const { return engine_.get_adoption_statistics().get_summary().restart_count; }

size_t Prewarmer::get_budget_bytes() const { return cache_.get_capacity_bytes() / 16 * 15; }

Task<> Prewarmer::run() {
  // Catching up with the log comes first.
  while (engine_.get_readable_snapshot() == nullptr) co_await sleep_for(kStartPollInterval);
  while (true) {
    const uint64_t restart_count = get_restart_count();
    const TimePoint start_time = get_current_time();
    TaskGroup limiter;
    limiter.spawn(limit_read_requests());
    is_memory_filled_ = false;
    co_await fill_memory_cache();
    is_memory_filled_ = true;
    limiter.cancel_all();
    fetcher_.limit_read_requests({});
    while (get_restart_count() == restart_count && awaits_disks()) co_await sleep_for(kDiskPollInterval);
    if (get_restart_count() != restart_count) continue;
    warm_restart_count_ = restart_count;
    spdlog::info("prewarming finished after {} ms with {} MiB in memory",
                 to_milliseconds(get_current_time() - start_time), cache_.get_used_bytes() / kMiB);
    while (get_restart_count() == restart_count) co_await sleep_for(kRestartPollInterval);
  }
}

Task<> Prewarmer::limit_read_requests() {
  read_limit_end_time_ = get_current_time() + kReadLimitTime;
  fetcher_.limit_read_requests({.max_count = kLimitedReadRequestCount, .allows_shedding = false});
  for (co_await sleep_for(kSheddingDelay);; co_await sleep_for(kRestartPollInterval)) {
    const bool is_limited = get_current_time() < read_limit_end_time_;
    fetcher_.limit_read_requests({.max_count = is_limited ? kLimitedReadRequestCount : SIZE_MAX});
  }
}

bool Prewarmer::awaits_disks() const {
  return (disk_ != nullptr && !disk_->is_filled()) || (tiers_.is_filling() && !tiers_.is_covered());
}

Task<> Prewarmer::fill_memory_cache() {
  const uint64_t database_bytes = co_await get_database_bytes(engine_);
  if (database_bytes == 0) co_return;
  const HotSet hot_set = co_await read_hot_set();

  const size_t budget_bytes = get_budget_bytes();
  while (!tiers_.is_placed()) co_await sleep_for(kStartPollInterval);
  // The disk gets a small database about as soon as the memory would get its part.
  fill_priority_end_time_ = database_bytes / 2 <= budget_bytes ? kNoDeadline : get_current_time() + kPeerArrivalTime;
  const bool warms_all_tables = database_bytes <= budget_bytes || hot_set.tables.empty();
  const auto warm_tables = [&](Extent extent) {
    return warms_all_tables ? warm_all_tables(extent, budget_bytes)
                            : warm_hot_tables(get_hottest_tables(hot_set, budget_bytes), extent, budget_bytes);
  };
  co_await warm_tables(Extent::kIndex);
  if (const size_t total_bytes = std::min<size_t>(budget_bytes, database_bytes); total_bytes >= kMinTieredBytes) {
    co_await warm_hot_tables(get_hottest_tables(hot_set, total_bytes / kFirstTierDivisor), Extent::kAll, budget_bytes);
  }
  // A cache that is full after one pass has no room for another.
  for (int pass = 0; cache_.get_used_bytes() < get_budget_bytes(); ++pass) {
    has_failed_request_ = is_store_unavailable_ = false;
    const bool has_converged = co_await warm_tables(Extent::kAll) < budget_bytes / kConvergenceDivisor;
    if (!has_failed_request_ && (has_converged || pass + 1 >= kMaxPassCount)) break;
    // A damaged page must not keep the node unready, but the end of an outage is worth waiting for.
    if (pass + 1 >= kMaxFailedPassCount && !is_store_unavailable_) break;
    if (has_failed_request_) co_await sleep_for(std::min(pass, kMaxFailedPassCount) * kRetryDelayIncrement);
  }
  // The hot set may be from a node with less memory, and of a database this small any page is likely to be read.
  if (!warms_all_tables && database_bytes / 2 <= budget_bytes && cache_.get_used_bytes() < budget_bytes / 8 * 7) {
    co_await warm_all_tables(Extent::kAll, budget_bytes);
  }
}

Task<HotSet> Prewarmer::read_hot_set() {
  Result<HotSet> hot_set = co_await read_object<HotSet>(store_, {std::string(kHotSetKey)});
  if (hot_set) co_return std::move(*hot_set);
  if (hot_set.error().code != ErrorCode::kNotFound) {
    spdlog::warn("prewarming without the saved hot set: {}", hot_set.error().message);
  }
  co_return HotSet();
}

Task<size_t> Prewarmer::warm_hot_tables(std::span<const HotTable> tables, Extent extent, size_t budget_bytes) {
  std::vector<Target> targets;
  {
    const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
    for (const HotTable& table : tables) {
      const TableHandle* handle = snapshot->handles.find(table.table);
      if (handle == nullptr) continue;
      if (!handle->descriptor.base.is_empty()) targets.push_back({handle->descriptor.base.root, false, &table});
      for (const Tree& run : handle->descriptor.runs) {
        // A read of the base probes the root of every run first.
        targets.push_back({run.root, true, table.has_hot_runs || run.root.level == 0 ? nullptr : &kNoRanges});
      }
    }
  }
  co_return co_await warm_subtrees(std::move(targets), extent, budget_bytes, Admission::kProtected);
}

Task<size_t> Prewarmer::warm_all_tables(Extent extent, size_t budget_bytes) {
  std::vector<Target> targets;
  {
    const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
    co_await visit_tables(*snapshot, [&](TableId, const TableDescriptor& table) {
      if (!table.base.is_empty()) targets.push_back({table.base.root});
      for (const Tree& run : table.runs) targets.push_back({run.root, true});
    });
  }
  co_return co_await warm_subtrees(std::move(targets), extent, budget_bytes, Admission::kProbation);
}

Task<size_t> Prewarmer::warm_subtrees(std::vector<Target> targets, Extent extent, size_t budget_bytes,
                                      Admission admission) {
  size_t fetched_bytes = 0;
  // The budget bounds the queue, and one batch for each level has the fewest requests.
  TreeWalkQueue<const Target*> parents(SIZE_MAX);
  std::vector<PageReference> index_pages;  // Of the next round.
  std::vector<PageReference> base_leaves;
  const auto accept_node = [&](const TreeNode& node, const Target& target) {
    const bool is_base_leaf = node.is_leaf() && !target.is_run;
    if (is_base_leaf && extent == Extent::kIndex) return;
    budget_bytes -= std::min<size_t>(budget_bytes, node.subtree.page.get_plain_length());
    if (budget_bytes == 0) return;
    (is_base_leaf ? base_leaves : index_pages).push_back(node.subtree.page);
    if (!node.is_leaf()) parents.add_node(node, &target);
  };
  for (const Target& target : targets) accept_node({target.root}, target);
  while (!index_pages.empty()) {
    fetched_bytes += co_await fetch_pages(std::exchange(index_pages, {}), admission);
    size_t page_count = 0;
    for (const auto& parent : parents.take_batch()) {
      if (++page_count % kPagesPerYield == 0) co_await yield_to_executor();
      const PagePointer page = cache_.pin_page(parent.subtree.page.key);
      if (!page) continue;
      const Target& target = *parent.context;
      visit_children(parent.get_node(), page->get_view(), [&](const TreeNode& child) {
        if (target.filter == nullptr || target.filter->intersects_range(child.lower_key, child.upper_key)) {
          accept_node(child, target);
        }
      });
    }
  }
  co_return fetched_bytes + co_await fetch_pages(std::move(base_leaves), admission);
}

Task<size_t> Prewarmer::fetch_pages(std::vector<PageReference> pages, Admission admission) {
  const TimePoint start_time = get_current_time();
  std::vector<PageReference> from_store;
  std::vector<PageReference> from_disk;
  size_t missing_bytes = 0;
  for (size_t index = 0; index < pages.size(); ++index) {
    if ((index + 1) % kPagesPerYield == 0) co_await yield_to_executor();
    if (cache_.contains_page(pages[index].key)) continue;
    (fetcher_.needs_store(pages[index]) ? from_store : from_disk).push_back(pages[index]);
    missing_bytes += pages[index].get_plain_length();
  }
  pages = {};
  // The store's pages come first, because a reader gets the others quickly by itself.
  std::vector<PackRange> ranges = coalesce_pages(std::move(from_store), kMaxGapBytes);
  const size_t store_request_count = ranges.size();
  std::ranges::move(coalesce_pages(std::move(from_disk), kMaxGapBytes), std::back_inserter(ranges));
  const size_t max_in_flight_bytes = std::min(kMaxInFlightBytes, cache_.get_capacity_bytes() / kInFlightDivisor);
  TaskGroup requests;
  for (PackRange& range : ranges) {
    while (awaits_fill(range.pages.front())) co_await sleep_for(kStartPollInterval);
    while (requests.get_task_count() >= concurrency_.get_count() || in_flight_bytes_ > max_in_flight_bytes) {
      co_await requests.wait_for_task_count(requests.get_task_count() - 1);
    }
    requests.spawn(fetch_range(std::move(range), admission, requests));
  }
  co_await requests.join();
  spdlog::debug("prewarmed {} KiB with {} store requests in {} ms", missing_bytes / kKiB, store_request_count,
                to_milliseconds(get_current_time() - start_time));
  co_return missing_bytes;
}

// Fetching such a page from the store would repeat a fill's download on every node, outside the fleet's budget.
bool Prewarmer::awaits_fill(const PageReference& page) const {
  return (get_current_time() < fill_priority_end_time_ || tiers_.has_peers()) && tiers_.is_filling() &&
         fetcher_.needs_store(page);
}

Task<> Prewarmer::fetch_range(PackRange range, Admission admission, const TaskGroup& requests) {
  const TimePoint start_time = get_current_time();
  in_flight_bytes_ += range.bytes.length;
  const PageFetcher::Pages pages =
      co_await fetcher_.fetch_pages(std::move(range.pages), Priority::kBackground, admission, kMaxGapBytes);
  is_store_unavailable_ |= has_error_code(pages, ErrorCode::kUnavailable);
  if (!pages && !std::exchange(has_failed_request_, true))
    spdlog::warn("prewarming skips pages: {}", pages.error().message);
  const TimePoint now = get_current_time();
  concurrency_.record_response(now - start_time, requests.get_task_count());
  if (now - start_time > kTargetRequestTime / 2) {
    read_limit_end_time_ = std::max(read_limit_end_time_, now + kReadLimitExtension);
  }
  if (now - start_time > 2 * kTargetRequestTime) concurrency_.record_stall(start_time, now, requests.get_task_count());
  in_flight_bytes_ -= range.bytes.length;
}

}  // namespace fstore
