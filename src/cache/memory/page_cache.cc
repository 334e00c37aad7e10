#include "cache/memory/page_cache.h"

#include <algorithm>
#include <utility>

#include "cache/memory/page_encoding.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// The table holds an entry for each such part of the capacity.
constexpr size_t kBytesPerEntry = 384;
constexpr size_t kMinEntryCount = 8;
constexpr size_t kBytesPerRememberedMiss = 256;
// The misses within about one period that admit an entry from a disk. A get's page needs the most, because the misses
// of its rows count too. journal/memory-tiers.md has the measurements.
constexpr size_t kMinRowMissCount = 2;
constexpr size_t kMinScannedPageMissCount = 3;
constexpr size_t kMinRowPageMissCount = 5;
constexpr uint32_t kPeriodsPerRowWindow = 2;
constexpr size_t kMaxDictionaryBytes = 32 * kKiB;
constexpr size_t kDictionaryDivisor = 64;
// Interior pages take about 1% of a tree. If they take this fraction of the cache, their leaves cannot fit.
constexpr size_t kPlainIndexDivisor = 32;
// A cache with less than this fraction free is full.
constexpr size_t kFullDivisor = 64;
// These bound the time for which the mutex is held, however large the cache is.
constexpr size_t kMaxInsertionStepCount = 4096;
constexpr size_t kShrinkStepCount = 64;

}  // namespace

PageCache::PageCache(size_t max_capacity_bytes, Reclaimer& reclaimer)
    : max_capacity_bytes_(max_capacity_bytes),
      reclaimer_(reclaimer),
      misses_(max_capacity_bytes / kBytesPerRememberedMiss),
      table_(max_capacity_bytes / kBytesPerEntry + kMinEntryCount),
      policy_(max_capacity_bytes),
      row_compressor_(std::min(max_capacity_bytes / kDictionaryDivisor, kMaxDictionaryBytes)) {}

CachedPage* PageCache::find_row_entry(TableId table, const HashedKey& key, uint64_t checkpoint_id) const {
  if (checkpoint_id > max_row_checkpoint_id_) return nullptr;
  CachedPage* entry = table_.find_entry(CachedRow::get_entry_key(table, key));
  if (entry == nullptr) return nullptr;
  const CachedRow row(*entry);
  const bool is_valid = row.get_checkpoint_id() >= min_row_checkpoint_id_ && row.get_checkpoint_id() <= checkpoint_id;
  return is_valid && row.get_key() == key.bytes ? entry : nullptr;
}

PagePointer PageCache::pin_page(const PageKey& key, const ReadSection& /*section*/) const {
  return make_plain_page(table_.find_entry(key), CachedPage::Lifetime::kTransient);
}

PagePointer PageCache::pin_page(const PageKey& key) const {
  MutexLock lock(mutex_);
  PagePointer page = table_.find_entry(key);
  lock.unlock();
  return make_plain_page(std::move(page), CachedPage::Lifetime::kTransient);
}

PageCache::PageUse PageCache::get_page_use(const PageKey& key) const {
  const MutexLock lock(mutex_);
  const CachedPage* page = table_.find_entry(key);
  if (page == nullptr) return PageUse::kAbsent;
  if (EvictionPolicy::was_hit(*page)) return PageUse::kHot;
  return EvictionPolicy::is_protected(*page) ? PageUse::kProtected : PageUse::kCold;
}

bool PageCache::should_admit_page(const CachedPage& page, size_t stored_length, Admission admission) {
  if (page.get_kind() == EntryKind::kIndex || get_free_bytes() > 0) return true;
  const size_t miss_count =
      misses_.record_miss(page.get_key(), policy_.get_time(), EvictionPolicy::get_period(stored_length));
  return miss_count >= (admission == Admission::kRowsFirst ? kMinRowPageMissCount : kMinScannedPageMissCount);
}

bool PageCache::should_admit_row(TableId table, const HashedKey& key, const Row& row) {
  if (!CachedRow::can_hold(row) || get_free_bytes() > 0) return false;
  const uint32_t window = kPeriodsPerRowWindow * EvictionPolicy::get_period(get_stored_size(row));
  return misses_.record_miss(CachedRow::get_entry_key(table, key), policy_.get_time(), window) >= kMinRowMissCount;
}

size_t PageCache::get_free_bytes() const {
  const size_t limit_bytes = get_capacity_bytes() / 8 * 7;
  return limit_bytes - std::min(limit_bytes, get_used_bytes());
}

void PageCache::insert_page(const PagePointer& page, Admission admission) {
  const MutexLock lock(mutex_);
  insert_page_locked(page, admission);
}

bool PageCache::try_insert_page(const PagePointer& page, Admission admission) {
  if (!mutex_.try_lock()) return false;
  const MutexLock lock(mutex_, std::adopt_lock);
  insert_page_locked(page, admission);
  return true;
}

void PageCache::insert_page_locked(const PagePointer& page, Admission admission) {
  if (page->is_encoded()) return decode_entry(page);
  if (page->get_kind() == EntryKind::kRow && !prepare_row_insertion(*page)) return;
  if (admission == Admission::kNone || table_.find_entry(page->get_key()) != nullptr) return;
  // While memory is free, should_admit_page() accepts a page without evidence of its reuse.
  const bool is_protected = page->get_kind() != EntryKind::kLeaf || admission == Admission::kProtected ||
                            (admission == Admission::kEncoded && get_free_bytes() == 0) ||
                            misses_.has_recent_miss(page->get_key(), policy_.get_time());
  PagePointer entry = should_encode_at_insertion(*page, admission) ? encode_entry(*page) : nullptr;
  if (!free_space((entry ? entry : page)->get_bytes().size())) return;
  if (!entry) entry = CachedPage::make_cacheable(page);
  is_protected ? policy_.add_protected_entry(*entry) : policy_.add_probationary_entry(*entry);
  table_.store_entry(*entry.detach());
}

bool PageCache::prepare_row_insertion(const CachedPage& row) {
  if (CachedRow(row).get_checkpoint_id() != updated_checkpoint_id_) return false;
  CachedPage* old_row = table_.find_entry(row.get_key());
  if (old_row != nullptr && CachedRow(*old_row).get_checkpoint_id() < min_row_checkpoint_id_) evict_entry(*old_row);
  if (!has_rows()) has_rows_ = true;
  return true;
}

bool PageCache::should_encode_at_insertion(const CachedPage& page, Admission admission) const {
  const size_t capacity_bytes = get_capacity_bytes();
  if (page.get_kind() == EntryKind::kIndex && get_free_bytes() > 0) {
    return get_used_bytes(EntryKind::kIndex) > capacity_bytes / kPlainIndexDivisor;
  }
  return admission == Admission::kEncoded && get_used_bytes() + EvictionPolicy::get_charge(page.get_bytes().size()) >
                                                 capacity_bytes - capacity_bytes / kFullDivisor;
}

PagePointer PageCache::encode_entry(const CachedPage& entry) {
  return entry.get_kind() == EntryKind::kRow ? row_compressor_.encode_row(entry) : encode_cached_page(entry);
}

void PageCache::decode_entry(const PagePointer& entry) {
  const auto is_cached = [&] { return table_.find_entry(entry->get_key()) == entry.get(); };
  if (!is_cached()) return;
  record_rare_branch("hot entry decoded");
  PagePointer plain = entry->get_kind() == EntryKind::kRow ? CachedRow(*entry).create_plain_copy()
                                                           : make_plain_page(entry, CachedPage::Lifetime::kCached);
  if (free_space(plain->get_bytes().size()) && is_cached()) replace_entry(*entry, std::move(plain));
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
  insert_page_locked(CachedRow::create(table, key, row.value, updated_checkpoint_id_, CachedPage::Lifetime::kTransient),
                     admission);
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

bool PageCache::free_space(size_t length) {
  const size_t charge = EvictionPolicy::get_charge(length);
  if (charge > get_capacity_bytes() / 2) return false;
  for (size_t step_count = 0; get_used_bytes() + charge > get_capacity_bytes() || table_.is_full(); ++step_count) {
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
    case Action::kRelocate:
      return replace_entry(entry, entry.create_copy());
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
