#include "cluster/checkpoint/pack_recount.h"

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr size_t kMaxFailedReleaseCount = 3;
constexpr size_t kBatchSize = 1024;
constexpr int kMaxReadAttemptCount = 5;
// While a table that still exists is damaged, recounts fail. They then take at most this fraction of the time.
constexpr int kRetryDelayFactor = 10;

}  // namespace

void PackRecount::note_checkpoint(const Catalog& catalog, const CatalogTables& tables, bool has_release_failed) {
  failed_release_count_ = has_release_failed ? failed_release_count_ + 1 : 0;
  if (subtree_count_ > 0 || failed_release_count_ < kMaxFailedReleaseCount || get_current_time() < retry_time_) return;
  subtree_count_ = catalog.unreleased_subtrees.size();
  ByteCounts live_bytes;
  for (const auto& [pack, usage] : catalog.packs) live_bytes.emplace_hint(live_bytes.end(), pack, usage.live_bytes);
  tasks_.spawn(run_recount(std::move(live_bytes), tables));
}

void PackRecount::cancel_recount() {
  tasks_.cancel_all();
  subtree_count_ = 0;
  result_.reset();
}

std::optional<PackRecount::ByteCounts> PackRecount::take_result() {
  if (result_) subtree_count_ = 0;
  return std::exchange(result_, std::nullopt);
}

Task<> PackRecount::run_recount(ByteCounts byte_counts, CatalogTables tables) {
  const TimePoint start_time = get_current_time();
  const Status status = co_await subtract_referenced_bytes(tables, byte_counts);
  if (status) {
    record_rare_branch("dropped tables released by a recount");
    absl::erase_if(byte_counts, [](const auto& entry) { return entry.second == 0; });
    result_ = std::move(byte_counts);
    co_return;
  }
  context_.errors.report_error("counting the pages of the remaining tables to release a damaged one", status.error());
  subtree_count_ = 0;
  const TimePoint now = get_current_time();
  retry_time_ = now + std::max(options_.retention, kRetryDelayFactor * (now - start_time));
}

Task<Status> PackRecount::subtract_referenced_bytes(const CatalogTables& tables, ByteCounts& byte_counts) {
  std::vector<Subtree> stack;  // Interior pages that are not read yet.
  const auto add_subtree = [&](const Subtree& subtree) {
    // An importer's count may be too low.
    uint32_t& byte_count = byte_counts[subtree.page.pack];
    byte_count -= std::min(byte_count, subtree.page.length);
    if (subtree.level > 0) stack.push_back(subtree);
  };
  for (std::optional<TableId> next_table = 0; next_table || !stack.empty(); co_await yield_to_executor()) {
    if (next_table && stack.size() < kBatchSize) {
      const std::vector<CatalogEntry> entries = tables.list_entries(*next_table, kBatchSize);
      for (const CatalogEntry& entry : entries) {
        if (!entry.descriptor.base.is_empty()) add_subtree(entry.descriptor.base.root);
        for (const Tree& run : entry.descriptor.runs) add_subtree(run.root);
      }
      next_table = entries.empty() ? std::nullopt : std::optional(entries.back().id + 1);
      continue;
    }
    PageLoader loader(context_.fetcher, PageLoader::Mode::kBackground);
    std::vector<Subtree> batch;
    for (; !stack.empty() && batch.size() < kBatchSize; stack.pop_back()) batch.push_back(stack.back());
    Backoff backoff;
    for (int attempt = 1;; ++attempt) {
      for (const Subtree& subtree : batch) loader.find_page(subtree.page);
      const Status status = co_await reader_.fetch_missing_pages(loader);
      if (status) break;
      if (attempt == kMaxReadAttemptCount) co_return status;
      co_await backoff.sleep();
    }
    for (const Subtree& subtree : batch) {
      const PageView page = loader.get_pinned_page(subtree.page.key)->get_view();
      for (size_t index = 0; index < page.get_entry_count(); ++index) add_subtree(get_child_subtree(page, index));
    }
  }
  co_return Status();
}

}  // namespace fstore
