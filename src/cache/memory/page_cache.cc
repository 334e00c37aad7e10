#include "cache/memory/page_cache.h"

#include <algorithm>
#include <utility>

#include "cache/memory/page_encoding.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr size_t kBytesPerTableShard = 8 * kMiB;
constexpr size_t kBytesPerRememberedMiss = 256;
constexpr size_t kMinRememberedMissCount = 200'000;
// The misses within about one period that admit an entry from a disk. A get's page needs the most, because the misses
// of its rows count too. journal/memory-tiers.md has the measurements.
constexpr size_t kMinRowMissCount = 2;
constexpr size_t kMinScannedPageMissCount = 2;
constexpr size_t kMinRowPageMissCount = 3;
constexpr uint32_t kPeriodsPerRowWindow = 2;
// Such a leaf is usually a whole run, which every read of its table needs.
constexpr size_t kMaxSmallLeafBytes = 4 * kKiB;
constexpr size_t kMaxDictionaryBytes = 32 * kKiB;
constexpr size_t kDictionaryDivisor = 64;
// A database of up to this many times the capacity may fit when it is compressed.
constexpr size_t kLargeDatabaseFactor = 2;
// A cache with less than this fraction free is full.
constexpr size_t kFullDivisor = 64;
// These bound the time for which the mutex is held, however large the cache is.
constexpr size_t kMaxInsertionStepCount = 4096;
constexpr size_t kShrinkStepCount = 64;
// About 20 ms of work.
constexpr size_t kMaxRelocatedShardCount = 256;

// A peer can ask for any key, including that of a row.
PagePointer to_pinned_page(PagePointer entry) {
  if (entry && entry->get_kind() == EntryKind::kRow) return nullptr;
  return make_plain_page(std::move(entry), CachedPage::Lifetime::kTransient);
}

}  // namespace

PageCache::PageCache(size_t max_capacity_bytes, Reclaimer& reclaimer)
    : max_capacity_bytes_(max_capacity_bytes),
      reclaimer_(reclaimer),
      misses_(max_capacity_bytes / kBytesPerRememberedMiss),
      table_(max_capacity_bytes / kBytesPerTableShard + 1, reclaimer),
      policy_(max_capacity_bytes),
      row_compressor_(std::min(max_capacity_bytes / kDictionaryDivisor, kMaxDictionaryBytes)) {
  misses_.reserve_keys(kMinRememberedMissCount);
}

CachedPage* PageCache::find_row_entry(TableId table, const HashedKey& key, uint64_t checkpoint_id) const {
  if (checkpoint_id > max_row_checkpoint_id_) return nullptr;
  CachedPage* entry = table_.find_entry(CachedRow::get_entry_key(table, key));
  if (entry == nullptr) return nullptr;
  const CachedRow row(*entry);
  const bool is_valid = row.get_checkpoint_id() >= min_row_checkpoint_id_ && row.get_checkpoint_id() <= checkpoint_id;
  return is_valid && row.get_key() == key.bytes ? entry : nullptr;
}

PagePointer PageCache::pin_page(const PageKey& key, const ReadSection& /*section*/) const {
  return to_pinned_page(table_.find_entry(key));
}

PagePointer PageCache::pin_page(const PageKey& key) const {
  MutexLock lock(mutex_);
  PagePointer page = table_.find_entry(key);
  lock.unlock();
  return to_pinned_page(std::move(page));
}

PageCache::PageUse PageCache::get_page_use(const PageKey& key) const {
  const MutexLock lock(mutex_);
  const CachedPage* page = table_.find_entry(key);
  if (page == nullptr) return PageUse::kAbsent;
  if (EvictionPolicy::was_hit(*page)) return PageUse::kHot;
  return EvictionPolicy::is_protected(*page) ? PageUse::kProtected : PageUse::kCold;
}

PageCache::Admission PageCache::choose_successor_admission(std::span<const PageKey> replaced_pages) const {
  const auto is_encoded = [&](const PageKey& key) {
    const MutexLock lock(mutex_);
    const CachedPage* page = table_.find_entry(key);
    return page != nullptr && page->is_encoded();
  };
  return is_full() && std::ranges::any_of(replaced_pages, is_encoded) ? Admission::kEncoded : Admission::kProtected;
}

bool PageCache::should_admit_page(const CachedPage& page, size_t stored_length, Admission admission) {
  if (page.get_kind() == EntryKind::kIndex || get_free_bytes() > 0) return true;
  if (!is_full() && (admission != Admission::kRowsFirst || page.get_bytes().size() <= kMaxSmallLeafBytes)) return true;
  const size_t miss_count =
      misses_.record_miss(page.get_key(), policy_.get_time(), EvictionPolicy::get_period(stored_length));
  const bool counts_repeated_rows = admission == Admission::kRowsFirst && is_full();
  return miss_count >= (counts_repeated_rows ? kMinRowPageMissCount : kMinScannedPageMissCount);
}

bool PageCache::should_admit_row(TableId table, const HashedKey& key, const Row& row) {
  if (!CachedRow::can_hold(row) || get_free_bytes() > 0) return false;
  if (!is_full()) return true;
  const uint32_t window = kPeriodsPerRowWindow * EvictionPolicy::get_period(get_stored_size(row));
  return misses_.record_miss(CachedRow::get_entry_key(table, key), policy_.get_time(), window) >= kMinRowMissCount;
}

size_t PageCache::get_free_bytes() const {
  const size_t limit_bytes = is_database_large_ ? 0 : get_capacity_bytes() / 8 * 7;
  return limit_bytes - std::min(limit_bytes, get_used_bytes());
}

bool PageCache::is_full() const {
  const size_t capacity_bytes = get_capacity_bytes();
  return get_used_bytes() + std::max(capacity_bytes / kFullDivisor, kMaxPageBytes) > capacity_bytes;
}

void PageCache::set_database_bytes(uint64_t database_bytes) {
  is_database_large_ = database_bytes / kLargeDatabaseFactor > max_capacity_bytes_;
}

void PageCache::insert_page(const PagePointer& page, Admission admission) {
  if (admission == Admission::kNone) return;
  PagePointer entry = prepare_entry(page, admission);
  const MutexLock lock(mutex_);
  insert_entry(*page, std::move(entry), admission);
}

void PageCache::restore_page(PagePointer page) {
  const MutexLock lock(mutex_);
  if (table_.find_entry(page->get_key()) != nullptr || !free_space(page->get_bytes().size())) return;
  policy_.add_probationary_entry(*page);
  table_.store_entry(*page.detach());
}

PagePointer PageCache::protect_page(const PageKey& key) {
  const MutexLock lock(mutex_);
  CachedPage* page = table_.find_entry(key);
  if (page != nullptr && !EvictionPolicy::is_protected(*page)) policy_.replace_entry(*page, *page);
  return page;
}

bool PageCache::try_insert_page(const PagePointer& page, Admission admission) {
  if (admission == Admission::kNone) return true;
  // Several readers may have offered the same page, and preparing it costs far more than a lookup.
  if (const CountedReadSection section(reclaimer_);
      page->get_kind() != EntryKind::kRow && !page->is_encoded() && table_.find_entry(page->get_key()) != nullptr) {
    return true;
  }
  PagePointer entry = prepare_entry(page, admission);
  if (!mutex_.try_lock()) return false;
  const MutexLock lock(mutex_, std::adopt_lock);
  insert_entry(*page, std::move(entry), admission);
  return true;
}

PagePointer PageCache::prepare_entry(const PagePointer& page, Admission admission) const {
  const bool is_row = page->get_kind() == EntryKind::kRow;
  if (page->is_encoded()) {
    return is_row ? CachedRow(*page).create_plain_copy() : make_plain_page(page, CachedPage::Lifetime::kCached);
  }
  if (should_encode(*page, admission)) {
    if (is_row) return page;  // The mutex guards the compressor.
    if (PagePointer encoded = encode_cached_page(*page)) return encoded;
  }
  return CachedPage::make_cacheable(page);
}

void PageCache::insert_entry(const CachedPage& page, PagePointer entry, Admission admission) {
  if (page.is_encoded()) {
    // An entry that has left the cache must not return: it may be an outdated row.
    const auto is_cached = [&] { return table_.find_entry(page.get_key()) == &page; };
    if (!is_cached() || !free_space(entry->get_bytes().size()) || !is_cached()) return;
    record_rare_branch("hot entry decoded");
    return replace_entry(*table_.find_entry(page.get_key()), std::move(entry));
  }
  const bool is_row = page.get_kind() == EntryKind::kRow;
  if ((is_row && !prepare_row_insertion(page)) || table_.find_entry(page.get_key()) != nullptr) return;
  if (is_row) {
    PagePointer encoded = should_encode(page, admission) ? row_compressor_.encode_row(page) : nullptr;
    entry = encoded ? std::move(encoded) : CachedPage::make_cacheable(std::move(entry));
  }
  const bool is_protected = should_protect(page, admission);
  if (!free_space(entry->get_bytes().size())) return;
  is_protected ? policy_.add_protected_entry(*entry) : policy_.add_probationary_entry(*entry);
  table_.store_entry(*entry.detach());
  misses_.reserve_keys(kMinRememberedMissCount + get_used_bytes() / kBytesPerRememberedMiss);
}

bool PageCache::should_protect(const CachedPage& entry, Admission admission) const {
  return entry.get_kind() == EntryKind::kIndex || admission == Admission::kProtected ||
         admission == Admission::kEncoded || misses_.has_recent_miss(entry.get_key(), policy_.get_time());
}

bool PageCache::prepare_row_insertion(const CachedPage& row) {
  if (CachedRow(row).get_checkpoint_id() != updated_checkpoint_id_) return false;
  CachedPage* old_row = table_.find_entry(row.get_key());
  if (old_row != nullptr && CachedRow(*old_row).get_checkpoint_id() < min_row_checkpoint_id_) evict_entry(*old_row);
  if (!has_rows()) has_rows_ = true;
  return true;
}

bool PageCache::should_encode(const CachedPage& page, Admission admission) const {
  if (is_full()) return admission == Admission::kEncoded;
  // The cache is going to be full, and a leaf would then have to be compressed again.
  return is_database_large_ && (page.get_kind() != EntryKind::kLeaf || !page.get_stored_block().empty());
}

PagePointer PageCache::encode_entry(const CachedPage& entry) {
  return entry.get_kind() == EntryKind::kRow ? row_compressor_.encode_row(entry) : encode_cached_page(entry);
}

void PageCache::mark_obsolete(const PageKey& key) {
  const MutexLock lock(mutex_);
  CachedPage* page = table_.find_entry(key);
  if (page == nullptr) return;
  policy_.mark_obsolete(*page);
  while (policy_.has_excess_obsolete_entries()) run_eviction_step();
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
  CachedPage* old_entry = table_.find_entry(CachedRow::get_entry_key(table, key));
  if (old_entry == nullptr) return;
  const Admission admission = old_entry->is_encoded() ? Admission::kEncoded : Admission::kProtected;
  evict_entry(*old_entry);
  if (!CachedRow::can_hold(row)) return;
  const PagePointer entry = CachedRow::create(table, key, row.value, updated_checkpoint_id_,
                                              CachedPage::Lifetime::kTransient, row.deadline_ms);
  insert_entry(*entry, entry, admission);
}

void PageCache::finish_row_update() {
  const MutexLock lock(mutex_);
  max_row_checkpoint_id_ = updated_checkpoint_id_;
}

void PageCache::set_capacity_bytes(size_t capacity_bytes) {
  capacity_bytes = std::min(capacity_bytes, max_capacity_bytes_);
  while (get_capacity_bytes() != capacity_bytes) {
    const MutexLock lock(mutex_);
    for (size_t count = 0; count < kShrinkStepCount && get_used_bytes() > capacity_bytes; ++count) run_eviction_step();
    policy_.set_capacity_bytes(std::max(capacity_bytes, get_used_bytes()));
  }
}

void PageCache::age_new_entries() {
  while (true) {
    const MutexLock lock(mutex_);
    if (!policy_.move_marked_entries(kShrinkStepCount)) return policy_.mark_entry_queue();
  }
}

void PageCache::relocate_entries(const EntryHeap::ChunkSet& chunks) {
  if (chunks.empty()) return;
  for (size_t count = 0; count < std::min(table_.get_shard_count(), kMaxRelocatedShardCount); ++count) {
    const MutexLock lock(mutex_);
    table_.visit_shard(relocated_shard_count_++ % table_.get_shard_count(), [&](CachedPage* entry) {
      if (!chunks.contains(EntryHeap::get_chunk(entry))) return;
      CachedPage& copy = *entry->create_copy().detach();
      policy_.relocate_entry(*entry, copy);
      table_.store_entry(copy);
      reclaimer_.retire(PagePointer(entry, /*add_ref=*/false));
    });
  }
}

bool PageCache::free_space(size_t length) {
  const size_t charge = EvictionPolicy::get_charge(length);
  if (charge > get_capacity_bytes() / 2) return false;
  for (size_t step_count = 0; get_used_bytes() + charge > get_capacity_bytes(); ++step_count) {
    if (step_count == kMaxInsertionStepCount + charge / sizeof(CachedPage)) return false;
    run_eviction_step();
  }
  return true;
}

void PageCache::run_eviction_step() {
  using Action = EvictionPolicy::Action;
  const auto [entry, action] = policy_.visit_next_entry();
  switch (action) {
    case Action::kKeep:
      return;
    case Action::kEncode:
      if (PagePointer encoded = encode_entry(entry)) replace_entry(entry, std::move(encoded));
      return;
    case Action::kEvictFromProbation:
      // For less than a period, so that a repeated scan stops being protected as soon as it displaces anything.
      misses_.record_miss(entry.get_key(), policy_.get_time(),
                          EvictionPolicy::get_period(entry.get_bytes().size()) / 2);
      [[fallthrough]];
    case Action::kEvict:
      return evict_entry(entry);
  }
}

void PageCache::replace_entry(CachedPage& entry, PagePointer replacement) {
  policy_.replace_entry(entry, *replacement);
  table_.store_entry(*replacement.detach());
  reclaimer_.retire(PagePointer(&entry, /*add_ref=*/false));
}

void PageCache::evict_entry(CachedPage& entry) {
  policy_.remove_entry(entry);
  table_.remove_entry(entry);
  reclaimer_.retire(PagePointer(&entry, /*add_ref=*/false));
}

}  // namespace fstore
