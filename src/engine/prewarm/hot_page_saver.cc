#include "engine/prewarm/hot_page_saver.h"

#include <spdlog/spdlog.h>

#include "cache/memory/compact_index.h"
#include "cache/memory/page_encoding.h"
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
      status = co_await file_.erase_pages();
    } else if (is_open && has_work) {
      status = co_await save_next_keys();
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
  for (const auto snapshot = engine_.get_snapshot();
       const SampledKey& sample : sampler.copy_keys(slot_index_, kSlotsPerStep)) {
    const TableHandle* handle = snapshot->handles.find(sample.table);
    if (handle == nullptr) continue;
    const HashedKey key(sample.key);
    if (!handle->descriptor.base.is_empty()) collect_path(handle->descriptor.base, key, pages);
    for (const Tree& run : handle->descriptor.runs) collect_path(run, key, pages);
  }
  // A large table has more interior pages than the samples reach, and each saves a read a round trip.
  const auto parent =
      std::ranges::find_if(pages, [](const PagePointer& page) { return page->get_view().get_level() == 2; });
  if (parent != pages.end() && !file_.is_full()) collect_children(*parent, pages);
  for (PagePointer& page : pages) {
    if (!file_.contains_page(page->get_key())) FSTORE_CO_RETURN_IF_ERROR(co_await file_.append_page(std::move(page)));
  }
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

void HotPageSaver::collect_children(PagePointer parent, std::vector<PagePointer>& pages) {
  const PagePointer plain_parent = make_plain_page(std::move(parent), CachedPage::Lifetime::kTransient);
  const CountedReadSection section(cache_.get_reclaimer());
  for (size_t index = 0; index < plain_parent->get_view().get_entry_count(); ++index) {
    const PageReference child = plain_parent->get_view().get_child(index);
    if (!is_stable(child.pack) || file_.contains_page(child.key)) continue;
    if (CachedPage* page = cache_.find_entry(child.key)) pages.emplace_back(page);
  }
}

bool HotPageSaver::is_stable(PackId pack) const { return is_import_pack(pack) || pack <= stable_pack_; }

}  // namespace fstore
