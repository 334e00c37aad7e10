#include "engine/prewarm/prewarmer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "runtime/base/backoff.h"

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
// The store client has 128 background connections, and adoption needs some of them.
constexpr size_t kMaxRequestCount = 104;
// Slower requests mean that the store is saturated, as when many nodes start at once, and lower the concurrency.
constexpr Duration kTargetRequestTime = 1s;
constexpr size_t kMinRequestCount = 4;
constexpr size_t kMaxInFlightBytes = 128 * kMiB;
constexpr size_t kInFlightDivisor = 16;
// Prewarming is limited by round trips, not by bandwidth.
constexpr size_t kMaxGapBytes = 256 * kKiB;
// Without a hot set, a large database gets only the top of its trees.
constexpr size_t kMaxUnsampledIndexBytes = 128 * kMiB;
// A page that was sampled only once is probably not read again soon, and a disk delivers it quickly if it is.
constexpr size_t kMinReadCountOnDisk = 2;
constexpr size_t kMinDenseRowCount = 4;
// Checkpoints replace pages during a pass, so passes repeat until one fetches less than this share of the budget.
constexpr size_t kConvergenceDivisor = 64;
constexpr int kMaxPassCount = 3;
// The store is unavailable as a whole if it withholds more than this fraction of what it has delivered.
constexpr size_t kOutageDivisor = 8;
constexpr int kMaxFailedPassCount = 4;
constexpr Duration kMaxRetryDelay = 4s;
// The first node of a fleet that starts together has no peers for about this long.
constexpr Duration kPeerArrivalTime = 2s;
// Each task waits for the slowest page of its batch, so the batches are small. See journal/large-database.md.
constexpr size_t kIndexTaskCount = 32;
constexpr size_t kIndexFetchCount = 4;
// In a large database, the sampled keys and the index each save about half of the device reads.
constexpr double kSampledKeysProgress = 0.5;
constexpr double kMaxUnfinishedProgress = 0.99;
constexpr size_t kPagesPerYield = 1024;
constexpr size_t kTablesPerYield = 1024;

size_t sum_counts(std::span<const SampledKey> keys, uint8_t SampledKey::* count) {
  size_t sum = 0;
  for (const SampledKey& key : keys) sum += key.*count;
  return sum;
}

// Removes from the front of `keys`, and returns, those that satisfy `predicate`.
std::span<const SampledKey> take_keys(std::span<const SampledKey>& keys, const auto& predicate) {
  const std::span<const SampledKey> taken(keys.begin(), std::ranges::partition_point(keys, predicate));
  keys = keys.subspan(taken.size());
  return taken;
}

// Calls `visit` with each tree of the engine's current snapshot, and with whether that is a run.
Task<> visit_trees(const Engine& engine, absl::AnyInvocable<void(const Tree&, bool)> visit) {
  const std::shared_ptr<const Snapshot> snapshot = engine.get_snapshot();
  for (std::optional<TableId> next = 0; next; co_await yield_to_executor()) {
    size_t count = 0;
    const TableId first = *std::exchange(next, std::nullopt);
    snapshot->handles.visit_from(first, [&](TableId table, const TableHandle& handle) {
      if (count++ == kTablesPerYield) next = table;
      if (next) return false;
      if (!handle.descriptor.base.is_empty()) visit(handle.descriptor.base, false);
      for (const Tree& run : handle.descriptor.runs) visit(run, true);
      return true;
    });
  }
}

}  // namespace

Prewarmer::Prewarmer(Engine& engine, ObjectStore& store, PageFetcher& fetcher, const CacheTiers& tiers,
                     std::string hot_set_key)
    : engine_(engine),
      store_(store),
      fetcher_(fetcher),
      cache_(fetcher.get_cache()),
      tiers_(tiers),
      hot_set_key_(std::move(hot_set_key)),
      concurrency_({kMinRequestCount, kMaxRequestCount, kMaxRequestCount, kTargetRequestTime}) {}

uint64_t Prewarmer::get_restart_count() const { return engine_.get_adoption_statistics().get_summary().restart_count; }

size_t Prewarmer::get_budget_bytes() const { return cache_.get_capacity_bytes() / 16 * 15; }

Task<> Prewarmer::run(const HotPageSaver* hot_pages) {
  // Catching up with the log comes first.
  while (engine_.get_readable_snapshot() == nullptr) co_await sleep_for(kStartPollInterval);
  while (true) {
    const uint64_t restart_count = get_restart_count();
    const TimePoint start_time = get_current_time();
    TaskGroup limiter;
    limiter.spawn(limit_read_requests());
    progress_ = 0;
    co_await fill_memory_cache(hot_pages);
    progress_ = 1;
    limiter.cancel_all();
    fetcher_.limit_read_requests(SIZE_MAX);
    while (get_restart_count() == restart_count && awaits_disks()) co_await sleep_for(kDiskPollInterval);
    if (get_restart_count() != restart_count) continue;
    warm_restart_count_ = restart_count;
    spdlog::info("prewarming finished after {} ms with {} MiB in memory",
                 to_milliseconds(get_current_time() - start_time), cache_.get_used_bytes() / kMiB);
    // A disk that was unusable has to be filled if it recovers.
    for (bool is_final = false; get_restart_count() == restart_count; co_await sleep_for(kRestartPollInterval)) {
      if (is_final) continue;
      is_final = disk_ == nullptr || disk_->is_idle();
      warm_restart_count_ = is_final || disk_->is_filled() ? restart_count : UINT64_MAX;
    }
  }
}

Task<> Prewarmer::limit_read_requests() {
  read_limit_end_time_ = get_current_time() + kReadLimitTime;
  for (;; co_await sleep_for(kRestartPollInterval)) {
    const bool is_limited = get_current_time() < read_limit_end_time_;
    fetcher_.limit_read_requests(is_limited ? kLimitedReadRequestCount : SIZE_MAX);
  }
}

bool Prewarmer::awaits_disks() const {
  return (disk_ != nullptr && !disk_->is_filled()) || (tiers_.is_filling() && !tiers_.is_covered());
}

Task<> Prewarmer::fill_memory_cache(const HotPageSaver* hot_pages) {
  uint64_t database_bytes = 0;
  co_await visit_trees(engine_, [&](const Tree& tree, bool /*is_run*/) { database_bytes += tree.byte_count; });
  cache_.set_database_bytes(database_bytes);
  if (database_bytes == 0) co_return;
  const size_t budget_bytes = get_budget_bytes();
  HotSet hot_set;
  if (database_bytes > budget_bytes) hot_set = co_await read_hot_set(store_, hot_set_key_);

  while (!tiers_.is_placed()) co_await sleep_for(kStartPollInterval);
  // The file delivers most of the same pages, with far fewer reads.
  while (hot_pages != nullptr && hot_pages->is_loading(get_current_time())) co_await sleep_for(kStartPollInterval);
  // Any page of such a database is likely to be read, and the disk gets it about as soon as the memory would.
  const bool is_small = database_bytes / 2 <= budget_bytes;
  expected_bytes_ = is_small ? std::min(database_bytes, budget_bytes) : 0;
  fill_priority_end_time_ = is_small ? kNoDeadline : get_current_time() + kPeerArrivalTime;
  Backoff backoff(kMaxRetryDelay / 8, kMaxRetryDelay);
  // A cache that is full after one pass has no room for another.
  for (int pass_index = 0; pass_index == 0 || cache_.get_used_bytes() < get_budget_bytes(); ++pass_index) {
    has_failed_request_ = is_store_unavailable_ = false;
    Pass pass{budget_bytes};
    co_await warm_sampled_keys(hot_set, pass);
    if (is_small) {
      for (const Extent extent : {Extent::kIndex, Extent::kAll}) {
        pass.budget_bytes = budget_bytes;
        co_await warm_subtrees(co_await list_all_trees(), extent, pass);
      }
    } else if (hot_set.keys.empty()) {
      std::vector<Target> bases = co_await list_all_trees();
      std::erase_if(bases, [](const Target& target) { return target.is_run; });
      pass.budget_bytes = std::min(budget_bytes, kMaxUnsampledIndexBytes);
      co_await warm_subtrees(std::move(bases), Extent::kIndex, pass);
    }
    const bool has_converged = !is_small || pass.fetched_bytes < budget_bytes / kConvergenceDivisor;
    if (!has_failed_request_ && (has_converged || pass_index + 1 >= kMaxPassCount)) break;
    // A damaged page or a withheld pack must not keep the node unready, but the end of an outage is worth waiting for.
    const bool is_outage = is_store_unavailable_ && (disk_ == nullptr || !disk_->is_filled()) &&
                           pass.fetched_bytes > cache_.get_used_bytes() / kOutageDivisor;
    if (pass_index + 1 >= kMaxFailedPassCount && !is_outage) break;
    if (has_failed_request_) co_await backoff.sleep();
  }
  if (!is_small) co_await load_index(hot_set);
}

Task<> Prewarmer::load_index(const HotSet& hot_set) {
  IndexLoader::ReadCounts counts;
  IndexLoader::add_read_counts(hot_set.keys, counts);
  IndexLoader loader(engine_, fetcher_);
  loader.start_pass(counts);
  TaskGroup tasks;
  for (size_t index = 0; index < kIndexTaskCount; ++index) tasks.spawn(load_index_pages(loader));
  co_await tasks.join();
}

Task<> Prewarmer::load_index_pages(IndexLoader& loader) {
  for (; !loader.is_finished(); co_await yield_to_executor()) {
    progress_ = std::lerp(kSampledKeysProgress, kMaxUnfinishedProgress, loader.get_progress());
    co_await loader.load_next_pages(kIndexFetchCount);
  }
}

Task<> Prewarmer::warm_sampled_keys(const HotSet& hot_set, Pass& pass) {
  std::vector<Target> targets;
  {
    const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
    for (std::span<const SampledKey> remaining = hot_set.keys; !remaining.empty();) {
      const TableId table = remaining.front().table;
      const auto keys = take_keys(remaining, [&](const SampledKey& sample) { return sample.table == table; });
      const TableHandle* handle = snapshot->handles.find(table);
      if (handle == nullptr) continue;
      if (!handle->descriptor.base.is_empty()) targets.push_back({handle->descriptor.base.root, false, keys});
      for (const Tree& run : handle->descriptor.runs) targets.push_back({run.root, true, keys});
    }
  }
  co_await warm_subtrees(std::move(targets), Extent::kSampled, pass);
  std::ranges::sort(pass.dense_parents, std::greater(), [](const Target& parent) { return parent.keys.size(); });
  co_await warm_subtrees(std::exchange(pass.dense_parents, {}), Extent::kAll, pass);
}

Task<std::vector<Prewarmer::Target>> Prewarmer::list_all_trees() {
  std::vector<Target> targets;
  co_await visit_trees(engine_, [&](const Tree& tree, bool is_run) { targets.push_back({tree.root, is_run}); });
  co_return targets;
}

Task<> Prewarmer::warm_subtrees(std::vector<Target> targets, Extent extent, Pass& pass) {
  const bool is_sampled = extent == Extent::kSampled;
  const Admission admission = is_sampled ? Admission::kProtected : Admission::kProbation;
  // The budget bounds these, and one batch for each level has the fewest requests.
  std::vector<Target> parents;
  std::vector<PageReference> index_pages;
  std::vector<PageReference> base_leaves;
  const auto accept_target = [&](const Target& target) {
    const auto& [page, level, min_deadline_ms] = target.subtree;
    const bool is_base_leaf = level == 0 && !target.is_run;
    if (is_base_leaf && extent == Extent::kIndex) return;
    if (is_sampled && !fetcher_.needs_store(page)) {
      if (sum_counts(target.keys, &SampledKey::read_count) < kMinReadCountOnDisk) return;
    } else if (is_sampled && level == 1 && sum_counts(target.keys, &SampledKey::row_count) >= kMinDenseRowCount) {
      pass.dense_parents.push_back(target);
    }
    pass.budget_bytes -= std::min<size_t>(pass.budget_bytes, page.get_plain_length());
    if (pass.budget_bytes == 0) return;
    (is_base_leaf ? base_leaves : index_pages).push_back(page);
    if (level > 0) parents.push_back(target);
  };
  std::ranges::for_each(targets, accept_target);
  while (!index_pages.empty()) {
    pass.fetched_bytes += co_await fetch_pages(std::exchange(index_pages, {}), admission);
    size_t page_count = 0;
    for (Target& parent : std::exchange(parents, {})) {
      if (++page_count % kPagesPerYield == 0) co_await yield_to_executor();
      const PagePointer pinned_page = cache_.pin_page(parent.subtree.page.key);
      if (!pinned_page) continue;
      const PageView page = pinned_page->get_view();
      for (size_t index = 0; !is_sampled && index < page.get_entry_count(); ++index) {
        accept_target({get_child_subtree(page, index), parent.is_run});
      }
      while (is_sampled && !parent.keys.empty()) {
        const size_t index = page.find_child_index(parent.keys.front().key);
        const auto is_in_child = [&](const SampledKey& sample) {
          return index + 1 == page.get_entry_count() || sample.key < page.get_key(index + 1);
        };
        accept_target({get_child_subtree(page, index), parent.is_run, take_keys(parent.keys, is_in_child)});
      }
    }
  }
  pass.fetched_bytes += co_await fetch_pages(std::move(base_leaves), admission);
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
  std::ranges::move(coalesce_pages(std::move(from_disk), kDefaultMaxGapBytes), std::back_inserter(ranges));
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

// Fetching such a page from the store would repeat a fill's download on every node, outside the fleet's budget. No fill
// delivers a pack that was released after the pass began.
bool Prewarmer::awaits_fill(const PageReference& page) const {
  return (get_current_time() < fill_priority_end_time_ || tiers_.has_peers()) && tiers_.is_filling() &&
         fetcher_.needs_store(page) && tiers_.is_pack_live(page.pack);
}

Task<> Prewarmer::fetch_range(PackRange range, Admission admission, const TaskGroup& requests) {
  const TimePoint start_time = get_current_time();
  size_t byte_count = range.bytes.length;
  for (const PageReference& page : range.pages) byte_count += page.get_plain_length() - page.length;
  in_flight_bytes_ += byte_count;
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
  in_flight_bytes_ -= byte_count;
  if (expected_bytes_ == 0) co_return;
  progress_ = std::min(static_cast<double>(cache_.get_used_bytes()) / static_cast<double>(expected_bytes_),
                       kMaxUnfinishedProgress);
}

}  // namespace fstore
