#include "engine/prewarm/hot_page_saver.h"

#include <spdlog/spdlog.h>

#include "cache/memory/compact_index.h"
#include "storage/format/lease.h"

namespace fstore {
namespace {

constexpr size_t kSlotsPerStep = 16;
// Between steps. The first follows the sampler's rate, and the second applies once the file is full.
constexpr Duration kFillInterval = 4ms;
constexpr Duration kRefreshInterval = 20ms;
// Without reads, and after an error.
constexpr Duration kIdleInterval = 1s;
// Most pages that a checkpoint writes are replaced within seconds. One that has lasted for a whole period is likely to
// last until the next start.
constexpr Duration kStabilityPeriod = 8s;
// At most 8,000 a second, so the index of a terabyte takes two minutes.
constexpr size_t kIndexFetchesPerStep = 32;
constexpr Duration kIndexPassPause = 10s;

}  // namespace

Task<> HotPageSaver::run() {
  bool is_open = false;
  bool has_failed = false;
  while (true) {
    std::vector<Promise<Status>> erasures = std::exchange(erasures_, {});
    const uint64_t sample_count = engine_.get_key_sampler().get_sample_count();
    // The Prewarmer loads all of a database that fits in memory.
    const bool has_work = sample_count >= visited_sample_count_ + kSlotsPerStep && cache_.get_free_bytes() == 0;
    Status status;
    if (!is_open) status = co_await file_.load_pages();
    is_open = status.has_value();
    if (is_open) co_await file_.recreate_deleted_file();
    if (is_open && !erasures.empty()) {
      index_loader_.start_pass({});  // It has references to older pages.
      status = co_await file_.erase_pages();
    } else if (is_open && has_work) {
      status = co_await save_next_keys();
      if (status) status = co_await save_next_index_pages();
    }
    for (Promise<Status>& erasure : erasures) erasure.set_value(status);
    if (!status && !std::exchange(has_failed, true)) {
      spdlog::warn("saving hot pages: {}; the next start may be slower", status.error().message);
    }
    co_await sleep_for(!status || !has_work ? kIdleInterval : (file_.is_full() ? kRefreshInterval : kFillInterval));
  }
}

Task<Status> HotPageSaver::save_next_keys() {
  if (get_current_time() >= period_end_time_) {
    period_end_time_ = get_current_time() + kStabilityPeriod;
    stable_pack_ = std::exchange(period_pack_, newest_pack_);
  }
  const KeySampler& sampler = engine_.get_key_sampler();
  // Each new sample pays for one slot, up to one pass.
  const uint64_t sample_count = sampler.get_sample_count();
  visited_sample_count_ = std::max(visited_sample_count_ + kSlotsPerStep,
                                   sample_count - std::min<uint64_t>(sample_count, sampler.get_slot_count()));
  slot_index_ = (slot_index_ + kSlotsPerStep) % sampler.get_slot_count();
  std::vector<PagePointer> pages;
  const std::vector<SampledKey> samples = sampler.copy_keys(slot_index_, kSlotsPerStep);
  IndexLoader::add_read_counts(samples, read_counts_);
  for (const auto snapshot = engine_.get_snapshot(); const SampledKey& sample : samples) {
    const TableHandle* handle = snapshot->handles.find(sample.table);
    if (handle == nullptr) continue;
    const HashedKey key(sample.key);
    if (!handle->descriptor.base.is_empty()) collect_path(handle->descriptor.base, key, pages);
    for (const Tree& run : handle->descriptor.runs) collect_path(run, key, pages);
  }
  for (PagePointer& page : pages) {
    if (!file_.contains_page(page->get_key())) FSTORE_CO_RETURN_IF_ERROR(co_await file_.append_page(std::move(page)));
  }
  co_return Status();
}

Task<Status> HotPageSaver::save_next_index_pages() {
  if (index_loader_.is_finished()) {
    if (get_current_time() < next_index_pass_time_) co_return Status();
    index_loader_.start_pass(std::exchange(read_counts_, {}));
  }
  for (IndexLoader::Page& page : co_await index_loader_.load_next_pages(kIndexFetchesPerStep)) {
    if (index_loader_.get_visited_bytes() > max_index_bytes_) break;
    if (!is_stable(page.pack) || file_.contains_page(page.entry->get_key())) continue;
    FSTORE_CO_RETURN_IF_ERROR(co_await file_.append_page(std::move(page.entry)));
  }
  next_index_pass_time_ = get_current_time() + kIndexPassPause;
  co_return Status();
}

void HotPageSaver::collect_path(const Tree& tree, const HashedKey& key, std::vector<PagePointer>& pages) {
  const CountedReadSection section(cache_.get_reclaimer());
  for (PageReference reference = tree.root.page; CachedPage* page = cache_.find_entry(reference.key);) {
    if (!is_import_pack(reference.pack)) newest_pack_ = std::max(newest_pack_, reference.pack);
    if (is_stable(reference.pack)) pages.emplace_back(page);
    const PageView view = page->get_view();
    if (view.is_leaf() || !view.may_contain(key)) return;
    reference = page->is_encoded() ? search_compact_index(page->get_bytes(), key.bytes).child
                                   : view.get_child(view.find_child_index(key.bytes));
  }
}

bool HotPageSaver::is_stable(PackId pack) const { return is_import_pack(pack) || pack <= stable_pack_; }

}  // namespace fstore
