#include "cache/page_cache.h"

#include <algorithm>
#include <bit>

namespace fstore {
namespace {

// Bounds the page count, which keeps at least a third of the slots empty.
constexpr size_t kMinChargeBytes = kKiB;
constexpr size_t kBytesPerGhost = 8 * kKiB;
constexpr size_t kProbationDivisor = 10;
// Obsolete pages serve only pinned snapshots, so they get a small share even while memory is free.
constexpr size_t kObsoleteDivisor = 32;

uint32_t get_fingerprint(const PageKey& key) { return static_cast<uint32_t>(hash_value(key) >> 32) | 1; }

}  // namespace

PageCache::PageCache(size_t capacity_bytes, Reclaimer& reclaimer)
    : capacity_bytes_(capacity_bytes),
      reclaimer_(reclaimer),
      slots_(std::bit_ceil(capacity_bytes / kMinChargeBytes * 3 / 2 + 2)),
      slot_mask_(slots_.size() - 1),
      ghosts_(capacity_bytes / kBytesPerGhost + 1) {}

PageCache::~PageCache() {
  for (Queue& queue : queues_) queue.pages.clear_and_dispose([](CachedPage* page) { intrusive_ptr_release(page); });
}

PagePointer PageCache::pin_page(const PageKey& key) const {
  const std::lock_guard lock(mutex_);
  return probe_slots(key).page;
}

bool PageCache::is_page_hot(const PageKey& key) const {
  const std::lock_guard lock(mutex_);
  const CachedPage* page = probe_slots(key).page;
  return page != nullptr && (page->frequency_ > 0 || page->queue_index_ == kProtectedQueue);
}

void PageCache::insert_page(const PagePointer& page, Admission admission) {
  const size_t charge = get_charge(*page);
  if (charge > capacity_bytes_ / 2) return;
  const PageKey& key = page->key_;
  const std::lock_guard lock(mutex_);
  if (probe_slots(key).page != nullptr) return;
  const bool is_protected =
      admission == Admission::kProtected || !page->get_view().is_leaf() || get_ghost(key) == get_fingerprint(key);
  while (sum_queue_bytes() + charge > capacity_bytes_) run_eviction_step();

  const auto address = reinterpret_cast<uint64_t>(page.get());
  FSTORE_CHECK(address <= kAddressMask);
  intrusive_ptr_add_ref(page.get());
  enqueue_page(*page, is_protected ? kProtectedQueue : kProbationQueue);
  slots_[probe_slots(key).slot_index] = address | (hash_value(key) & ~kAddressMask);
}

void PageCache::mark_obsolete(const PageKey& key) {
  const std::lock_guard lock(mutex_);
  CachedPage* page = probe_slots(key).page;
  if (page == nullptr) return;
  dequeue_page(*page);
  enqueue_page(*page, kObsoleteQueue);
  while (queues_[kObsoleteQueue].byte_count > capacity_bytes_ / kObsoleteDivisor) run_eviction_step();
}

size_t PageCache::get_used_bytes() const {
  const std::lock_guard lock(mutex_);
  return sum_queue_bytes();
}

size_t PageCache::get_charge(const CachedPage& page) {
  return std::max(kMinChargeBytes, sizeof(CachedPage) + page.length_);
}

size_t PageCache::sum_queue_bytes() const {
  return queues_[kProbationQueue].byte_count + queues_[kProtectedQueue].byte_count + queues_[kObsoleteQueue].byte_count;
}

uint32_t& PageCache::get_ghost(const PageKey& key) { return ghosts_[hash_value(key) % ghosts_.size()]; }

void PageCache::enqueue_page(CachedPage& page, QueueIndex queue_index) {
  page.queue_index_ = queue_index;
  queues_[queue_index].pages.push_back(page);
  queues_[queue_index].byte_count += get_charge(page);
}

void PageCache::dequeue_page(CachedPage& page) {
  Queue& queue = queues_[page.queue_index_];
  queue.pages.erase(queue.pages.iterator_to(page));
  queue.byte_count -= get_charge(page);
}

void PageCache::run_eviction_step() {
  if (!queues_[kObsoleteQueue].pages.empty()) return evict_page(queues_[kObsoleteQueue].pages.front());

  const bool is_probation = queues_[kProtectedQueue].pages.empty() ||
                            queues_[kProbationQueue].byte_count > capacity_bytes_ / kProbationDivisor;
  CachedPage& page = queues_[is_probation ? kProbationQueue : kProtectedQueue].pages.front();
  if (const uint8_t frequency = page.frequency_; frequency > 0) {
    page.frequency_.store(frequency - 1, std::memory_order_relaxed);
    dequeue_page(page);
    enqueue_page(page, kProtectedQueue);
    return;
  }
  if (is_probation) get_ghost(page.key_) = get_fingerprint(page.key_);
  evict_page(page);
}

void PageCache::evict_page(CachedPage& page) {
  dequeue_page(page);
  // Backward-shift deletion: move up each later entry of the cluster whose probe sequence passes the vacated slot.
  size_t vacant_index = probe_slots(page.key_).slot_index;
  for (size_t index = (vacant_index + 1) & slot_mask_; slots_[index] != 0; index = (index + 1) & slot_mask_) {
    const size_t displacement = (index - hash_value(get_slot_page(slots_[index])->key_)) & slot_mask_;
    if (displacement >= ((index - vacant_index) & slot_mask_)) {
      slots_[vacant_index] = slots_[index].load();
      vacant_index = index;
    }
  }
  slots_[vacant_index] = 0;
  reclaimer_.retire(PagePointer(&page, /*add_ref=*/false));
}

}  // namespace fstore
