#include "cache/memory/page_cache.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace fstore {
namespace {

// The table holds an entry for each such part of the capacity, with a third of its slots empty.
constexpr size_t kBytesPerEntry = kKiB;
constexpr size_t kBytesPerGhost = 8 * kKiB;
constexpr size_t kBytesPerRowGhost = 4 * kKiB;
// The low bits of a ghost count its page's misses, downward from all ones.
constexpr uint32_t kMissCountMask = 0xF;
// A cheap page enters a full cache at this miss, so that it is worth more than the rows that it displaces. Reads that
// cache their rows instead need one more for each kBytesPerMiss of the page. journal/row-cache.md has the measurements.
constexpr size_t kMinMissCount = 3;
constexpr size_t kBytesPerMiss = 2 * kKiB;
constexpr size_t kMaxMissCount = 6;
// Most rows are read only once, and inserting one costs a third of a disk read. See journal/row-eviction.md.
constexpr size_t kMinRowMissCount = 2;
// One in this many rows is admitted at its first miss, because rows that are read in a cycle overwrite their ghosts.
constexpr size_t kRowSamplingPeriod = 32;
constexpr size_t kProbationDivisor = 10;
constexpr size_t kInteriorDivisor = 4;
constexpr size_t kUpperDivisor = 8;
// Bounds the time for which the mutex is held.
constexpr size_t kShrinkStepBytes = 256 * kKiB;
// Obsolete pages serve only pinned snapshots, so they get a small share even while memory is free.
constexpr size_t kObsoleteDivisor = 32;

uint32_t get_fingerprint(const PageKey& key) { return static_cast<uint32_t>(hash_value(key) >> 32) | kMissCountMask; }

// Returns the number of recent misses of the entry, with this one.
size_t count_miss(std::span<std::atomic<uint32_t>> ghosts, const PageKey& key) {
  const uint32_t fingerprint = get_fingerprint(key);
  std::atomic<uint32_t>& ghost = ghosts[hash_value(key) % ghosts.size()];
  const uint32_t old_value = ghost.load(std::memory_order_relaxed);
  const size_t earlier_count = (old_value | kMissCountMask) == fingerprint ? 1 + fingerprint - old_value : 0;
  ghost.store(fingerprint - static_cast<uint32_t>(std::min(earlier_count, kMaxMissCount)), std::memory_order_relaxed);
  return earlier_count + 1;
}

// Enough for the read-ahead of a few scans, unless the cache is tiny.
size_t get_entry_queue_bytes(size_t capacity_bytes) {
  return std::max(capacity_bytes / 32, std::min(capacity_bytes / 8, 4 * kMiB));
}

}  // namespace

PageCache::PageCache(size_t max_capacity_bytes, Reclaimer& reclaimer)
    : max_capacity_bytes_(max_capacity_bytes),
      reclaimer_(reclaimer),
      slots_(std::bit_ceil(max_capacity_bytes / kBytesPerEntry * 3 / 2 + 4)),
      slot_mask_(slots_.size() - 1),
      capacity_bytes_(max_capacity_bytes),
      ghosts_(max_capacity_bytes / kBytesPerGhost + 1),
      row_ghosts_(max_capacity_bytes / kBytesPerRowGhost + 1) {}

PageCache::~PageCache() {
  for (Queue& queue : queues_) queue.pages.clear_and_dispose([](CachedPage* page) { intrusive_ptr_release(page); });
}

PagePointer PageCache::pin_page(const PageKey& key) const {
  const MutexLock lock(mutex_);
  return probe_slots(key).page;
}

PageCache::PageUse PageCache::get_page_use(const PageKey& key) const {
  const MutexLock lock(mutex_);
  const CachedPage* page = probe_slots(key).page;
  return page != nullptr ? get_page_use(*page) : PageUse::kAbsent;
}

PageCache::PageUse PageCache::get_page_use(const CachedPage& page) {
  if (page.frequency_ > 0 || page.was_hit_) return PageUse::kHot;
  return page.queue_index_ == kProtectedQueue ? PageUse::kProtected : PageUse::kCold;
}

void PageCache::insert_page(const PagePointer& page, Admission admission) {
  const MutexLock lock(mutex_);
  insert_page_locked(page, admission);
}

bool PageCache::should_admit_cheap_page(const CachedPage& page, Admission admission) {
  if (!page.get_view().is_leaf() || get_free_bytes() > 0) return true;
  const size_t size_count = admission == Admission::kRowsFirst ? page.length_ / kBytesPerMiss : 0;
  return count_miss(ghosts_, page.key_) >= std::min(kMinMissCount + size_count, kMaxMissCount);
}

bool PageCache::should_admit_row(TableId table, const HashedKey& key) {
  return count_miss(row_ghosts_, CachedRow::get_entry_key(table, key)) >= kMinRowMissCount ||
         first_row_miss_count_.fetch_add(1, std::memory_order_relaxed) % kRowSamplingPeriod == kRowSamplingPeriod - 1;
}

size_t PageCache::get_free_bytes() const {
  const size_t limit_bytes = get_capacity_bytes() / 8 * 7;
  return limit_bytes - std::min(limit_bytes, get_used_bytes());
}

bool PageCache::try_insert_page(const PagePointer& page, Admission admission) {
  if (!mutex_.try_lock()) return false;
  const MutexLock lock(mutex_, std::adopt_lock);
  insert_page_locked(page, admission);
  return true;
}

void PageCache::insert_page_locked(const PagePointer& page, Admission admission) {
  const size_t charge = get_charge(*page);
  const PageKey& key = page->key_;
  const bool is_row = CachedRow::is_row(*page);
  if (is_row) {
    if (CachedRow(*page).get_checkpoint_id() != updated_checkpoint_id_) return;
    CachedPage* old_row = probe_slots(key).page;
    if (old_row != nullptr && CachedRow(*old_row).get_checkpoint_id() < min_row_checkpoint_id_) evict_page(*old_row);
    if (!has_rows()) has_rows_ = true;
  }
  if (admission == Admission::kNone || charge > capacity_bytes_ / 2 || probe_slots(key).page != nullptr) return;
  const bool is_protected =
      admission == Admission::kProtected || (get_ghost(key) | kMissCountMask) == get_fingerprint(key);
  const QueueIndex page_queue_index = is_protected ? kProtectedQueue : kEntryQueue;
  const QueueIndex leaf_queue_index = is_row ? kRowQueue : page_queue_index;
  while (get_used_bytes() + charge > capacity_bytes_ || entry_count_ >= slots_.size() / 3 * 2) run_eviction_step();

  const auto address = reinterpret_cast<uint64_t>(page.get());
  FSTORE_CHECK(address <= kAddressMask);
  intrusive_ptr_add_ref(page.get());
  ++entry_count_;
  const uint8_t level = page->get_view().get_level();
  const QueueIndex interior_queue_index = level == 1 ? kParentQueue : kUpperQueue;
  enqueue_page(*page, level == 0 ? leaf_queue_index : interior_queue_index);
  slots_[probe_slots(key).slot_index] = address | (hash_value(key) & ~kAddressMask);
  while (queues_[kEntryQueue].byte_count > get_entry_queue_bytes(capacity_bytes_)) {
    CachedPage& oldest = queues_[kEntryQueue].pages.front();
    oldest.frequency_.store(0, std::memory_order_relaxed);
    move_page(oldest, kProbationQueue);
  }
}

void PageCache::mark_obsolete(const PageKey& key) {
  const MutexLock lock(mutex_);
  CachedPage* page = probe_slots(key).page;
  if (page == nullptr) return;
  move_page(*page, kObsoleteQueue);
  while (queues_[kObsoleteQueue].byte_count > capacity_bytes_ / kObsoleteDivisor) run_eviction_step();
}

std::optional<std::string_view> PageCache::find_row(TableId table, const HashedKey& key, uint64_t checkpoint_id) const {
  if (checkpoint_id > max_row_checkpoint_id_) return std::nullopt;
  CachedPage* entry = probe_slots(CachedRow::get_entry_key(table, key)).page;
  if (entry == nullptr) return std::nullopt;
  const CachedRow row(*entry);
  const bool is_valid = row.get_checkpoint_id() >= min_row_checkpoint_id_ && row.get_checkpoint_id() <= checkpoint_id;
  if (!is_valid || row.get_key() != key.bytes) return std::nullopt;
  count_hit(*entry);
  return row.get_value();
}

bool PageCache::start_row_update(std::optional<uint64_t> old_checkpoint_id, uint64_t new_checkpoint_id) {
  const MutexLock lock(mutex_);
  // After a restart from a checkpoint, or an adoption that failed, it is unknown which rows have changed.
  const bool is_continuous = old_checkpoint_id == updated_checkpoint_id_ && old_checkpoint_id == max_row_checkpoint_id_;
  if (!is_continuous) min_row_checkpoint_id_ = std::max(new_checkpoint_id, updated_checkpoint_id_ + 1);
  updated_checkpoint_id_ = new_checkpoint_id;
  return is_continuous && has_rows();
}

void PageCache::update_row(TableId table, const Row& row) {
  const HashedKey key(row.key);
  const MutexLock lock(mutex_);
  CachedPage* old_entry = probe_slots(CachedRow::get_entry_key(table, key)).page;
  if (old_entry == nullptr) return;
  evict_page(*old_entry);
  if (!CachedRow::can_hold(row)) return;
  insert_page_locked(CachedRow::create(table, key, row.value, updated_checkpoint_id_, CachedPage::Lifetime::kCached),
                     Admission::kProtected);
}

void PageCache::finish_row_update() {
  const MutexLock lock(mutex_);
  max_row_checkpoint_id_ = updated_checkpoint_id_;
}

void PageCache::set_capacity_bytes(size_t capacity_bytes) {
  capacity_bytes = std::min(capacity_bytes, max_capacity_bytes_);
  while (capacity_bytes_ != capacity_bytes) {
    const MutexLock lock(mutex_);
    capacity_bytes_ = std::max(capacity_bytes, std::max(get_used_bytes(), kShrinkStepBytes) - kShrinkStepBytes);
    while (get_used_bytes() > capacity_bytes_) run_eviction_step();
  }
}

size_t PageCache::get_charge(const CachedPage& page) { return sizeof(CachedPage) + page.length_; }

std::atomic<uint32_t>& PageCache::get_ghost(const PageKey& key) { return ghosts_[hash_value(key) % ghosts_.size()]; }

void PageCache::enqueue_page(CachedPage& page, QueueIndex queue_index) {
  page.queue_index_ = queue_index;
  queues_[queue_index].pages.push_back(page);
  queues_[queue_index].byte_count += get_charge(page);
  used_bytes_.store(get_used_bytes() + get_charge(page), std::memory_order_relaxed);
}

void PageCache::dequeue_page(CachedPage& page) {
  Queue& queue = queues_[page.queue_index_];
  queue.pages.erase(queue.pages.iterator_to(page));
  queue.byte_count -= get_charge(page);
  used_bytes_.store(get_used_bytes() - get_charge(page), std::memory_order_relaxed);
}

void PageCache::move_page(CachedPage& page, QueueIndex queue_index) {
  dequeue_page(page);
  enqueue_page(page, queue_index);
}

PageCache::QueueIndex PageCache::choose_eviction_queue() {
  if (!queues_[kObsoleteQueue].pages.empty()) return kObsoleteQueue;
  const size_t upper_bytes = queues_[kUpperQueue].byte_count;
  const size_t interior_bytes = queues_[kParentQueue].byte_count + upper_bytes;
  // Beyond their share, interior pages get every other step. Those in use survive that: each serves a hundred leaves.
  is_interior_step_ = !is_interior_step_ || interior_bytes > capacity_bytes_ - capacity_bytes_ / kInteriorDivisor;
  if (interior_bytes > capacity_bytes_ / kInteriorDivisor && is_interior_step_) {
    return upper_bytes > capacity_bytes_ / kUpperDivisor ? kUpperQueue : kParentQueue;
  }
  if (queues_[kProbationQueue].byte_count > capacity_bytes_ / kProbationDivisor) return kProbationQueue;
  // The two queues get steps in proportion to their bytes, so entries with equal hits per byte are equally safe.
  if (!queues_[kRowQueue].pages.empty()) {
    if (row_step_credit_ >= 0 || queues_[kProtectedQueue].pages.empty()) {
      row_step_credit_ -= static_cast<int64_t>(queues_[kProtectedQueue].byte_count);
      return kRowQueue;
    }
    row_step_credit_ += static_cast<int64_t>(queues_[kRowQueue].byte_count);
  }
  for (const QueueIndex queue_index : {kProtectedQueue, kProbationQueue, kEntryQueue, kParentQueue}) {
    if (!queues_[queue_index].pages.empty()) return queue_index;
  }
  return kUpperQueue;
}

void PageCache::run_eviction_step() {
  const QueueIndex queue_index = choose_eviction_queue();
  CachedPage& page = queues_[queue_index].pages.front();
  if (queue_index == kObsoleteQueue) return evict_page(page);
  if (const uint8_t frequency = page.frequency_; frequency > 0) {
    page.frequency_.store(frequency - 1, std::memory_order_relaxed);
    page.was_hit_ = true;
    return move_page(page, queue_index < kProtectedQueue ? kProtectedQueue : queue_index);
  }
  if (queue_index == kProbationQueue) get_ghost(page.key_).store(get_fingerprint(page.key_), std::memory_order_relaxed);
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
  --entry_count_;
  reclaimer_.retire(PagePointer(&page, /*add_ref=*/false));
}

}  // namespace fstore
