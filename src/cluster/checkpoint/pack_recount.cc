#include "cluster/checkpoint/pack_recount.h"

#include "cluster/checkpoint/live_pages.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr size_t kMaxFailedReleaseCount = 3;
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
  const Status status =
      co_await visit_live_pages(context_, reader_, tables, [&](TableId /*table*/, const PageReference& page) {
        // An importer's count may be too low.
        uint32_t& byte_count = byte_counts[page.pack];
        byte_count -= std::min(byte_count, page.length);
      });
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

}  // namespace fstore
