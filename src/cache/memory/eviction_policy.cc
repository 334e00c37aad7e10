#include "cache/memory/eviction_policy.h"

#include <algorithm>
#include <bit>

#include "cache/memory/entry_heap.h"

namespace fstore {
namespace {

constexpr size_t kMinCharge = EntryHeap::get_block_bytes(sizeof(CachedPage));
// Each doubling of the size has four queues.
constexpr int kSizeClassBits = 2;
// The period of an entry, times its charge.
constexpr size_t kPeriodBytes = size_t{1} << 26;
// Bounds the time for which a former hot set stays.
constexpr uint8_t kMaxPaidPeriodCount = 4;
constexpr size_t kProbationDivisor = 16;
constexpr size_t kIndexDivisor = 4;
constexpr size_t kUpperIndexDivisor = 8;
// Obsolete pages serve only pinned snapshots, so they get a small share even while memory is free.
constexpr size_t kObsoleteDivisor = 32;

size_t get_entry_charge(const CachedPage& entry) { return EvictionPolicy::get_charge(entry.get_bytes().size()); }

int get_size_class_shift(size_t byte_count) {
  return static_cast<int>(std::bit_width(byte_count)) - kSizeClassBits - 1;
}

size_t round_up_to_size_class(size_t charge) {
  const int shift = get_size_class_shift(charge);
  return (((charge - 1) >> shift) + 1) << shift;
}

// Numbers the size classes consecutively.
size_t get_size_class(size_t charge) {
  const int shift = get_size_class_shift(charge);
  return (static_cast<size_t>(shift) << kSizeClassBits) + (charge >> shift);
}

// Enough for the read-ahead of a few scans, unless the cache is tiny.
size_t get_entry_queue_bytes(size_t capacity_bytes) {
  return std::max(capacity_bytes / 128, std::min(capacity_bytes / 8, 4 * kMiB));
}

void add_to_counter(std::atomic<size_t>& counter, size_t value) {
  counter.store(counter.load(std::memory_order_relaxed) + value, std::memory_order_relaxed);
}

}  // namespace

// A larger entry comes from jemalloc, which has the same size classes. A row of 16 MiB occupies 20 MiB there.
size_t EvictionPolicy::get_charge(size_t length) {
  const size_t byte_count = sizeof(CachedPage) + length;
  return byte_count <= EntryHeap::kMaxAllocationBytes ? EntryHeap::get_block_bytes(byte_count)
                                                      : round_up_to_size_class(byte_count);
}

uint32_t EvictionPolicy::get_period(size_t length) {
  return static_cast<uint32_t>(kPeriodBytes / round_up_to_size_class(get_charge(length)));
}

uint8_t EvictionPolicy::get_protected_queue(const CachedPage& entry) {
  const size_t index = get_size_class(round_up_to_size_class(get_entry_charge(entry))) - get_size_class(kMinCharge);
  return static_cast<uint8_t>(std::min<size_t>(index, kProbationQueue - 1));
}

EvictionPolicy::~EvictionPolicy() {
  for (Queue& queue : queues_) queue.entries.clear_and_dispose([](CachedPage* entry) { intrusive_ptr_release(entry); });
}

void EvictionPolicy::add_protected_entry(CachedPage& entry) {
  add_used_bytes(entry, get_entry_charge(entry));
  enqueue_entry(entry, get_protected_queue(entry));
}

void EvictionPolicy::add_probationary_entry(CachedPage& entry) {
  add_used_bytes(entry, get_entry_charge(entry));
  enqueue_entry(entry, kEntryQueue);
  trim_entry_queue();
}

void EvictionPolicy::replace_entry(CachedPage& entry, CachedPage& replacement) {
  const bool is_obsolete = entry.queue_index_ == kObsoleteQueue;
  remove_entry(entry);
  replacement.was_hit_ = entry.was_hit_;
  replacement.is_incompressible_ = entry.is_incompressible_ && !replacement.is_encoded();
  replacement.hit_count_.store(entry.hit_count_.load(std::memory_order_relaxed), std::memory_order_relaxed);
  add_protected_entry(replacement);
  if (is_obsolete) mark_obsolete(replacement);
}

void EvictionPolicy::relocate_entry(CachedPage& entry, CachedPage& copy) {
  copy.hit_count_.store(entry.hit_count_.load(std::memory_order_relaxed), std::memory_order_relaxed);
  copy.queue_index_ = entry.queue_index_;
  copy.was_hit_ = entry.was_hit_;
  copy.is_incompressible_ = entry.is_incompressible_;
  copy.due_time_ = entry.due_time_;
  auto& entries = queues_[entry.queue_index_].entries;
  entries.insert(entries.erase(entries.iterator_to(entry)), copy);
}

void EvictionPolicy::remove_entry(CachedPage& entry) {
  dequeue_entry(entry);
  add_used_bytes(entry, 0 - get_entry_charge(entry));
}

void EvictionPolicy::mark_obsolete(CachedPage& entry) { move_entry(entry, kObsoleteQueue); }

bool EvictionPolicy::has_excess_obsolete_entries() const {
  return queues_[kObsoleteQueue].byte_count > get_capacity_bytes() / kObsoleteDivisor;
}

EvictionPolicy::Decision EvictionPolicy::visit_next_entry() {
  const uint8_t queue_index = choose_queue();
  CachedPage& entry = queues_[queue_index].entries.front();
  if (queue_index == kObsoleteQueue) return {entry, Action::kEvict};
  const uint8_t hit_count = entry.hit_count_.load(std::memory_order_relaxed);
  if (hit_count > 0) {
    entry.hit_count_.store(std::min(hit_count, kMaxPaidPeriodCount) - 1, std::memory_order_relaxed);
    entry.was_hit_ = true;
  } else if (queue_index >= kProbationQueue || !is_reserved(entry)) {
    return {entry, queue_index == kProbationQueue ? Action::kEvictFromProbation : Action::kEvict};
  }
  move_entry(entry, get_protected_queue(entry));
  if (hit_count < kMinPlainHitCount && !entry.is_encoded() && !entry.is_incompressible_) {
    entry.is_incompressible_ = true;  // Otherwise it is replaced.
    return {entry, Action::kEncode};
  }
  return {entry, Action::kKeep};
}

void EvictionPolicy::set_capacity_bytes(size_t capacity_bytes) {
  capacity_bytes_.store(capacity_bytes, std::memory_order_relaxed);
  trim_entry_queue();
}

void EvictionPolicy::enqueue_entry(CachedPage& entry, uint8_t queue_index) {
  entry.queue_index_ = queue_index;
  entry.due_time_ = get_time() + get_period(entry.get_bytes().size());
  queues_[queue_index].entries.push_back(entry);
  queues_[queue_index].byte_count += get_entry_charge(entry);
  nonempty_queue_mask_ |= uint64_t{1} << queue_index;
}

void EvictionPolicy::dequeue_entry(CachedPage& entry) {
  Queue& queue = queues_[entry.queue_index_];
  queue.entries.erase(queue.entries.iterator_to(entry));
  queue.byte_count -= get_entry_charge(entry);
  if (entry.queue_index_ == kEntryQueue) marked_entry_bytes_ -= std::min(marked_entry_bytes_, get_entry_charge(entry));
  if (queue.byte_count == 0) nonempty_queue_mask_ &= ~(uint64_t{1} << entry.queue_index_);
}

void EvictionPolicy::move_entry(CachedPage& entry, uint8_t queue_index) {
  dequeue_entry(entry);
  enqueue_entry(entry, queue_index);
}

void EvictionPolicy::add_used_bytes(const CachedPage& entry, size_t byte_count) {
  add_to_counter(used_bytes_, byte_count);
  add_to_counter(kind_bytes_[static_cast<size_t>(entry.get_kind())], byte_count);
  if (entry.is_encoded()) add_to_counter(encoded_bytes_, byte_count);
  if (entry.get_kind() == EntryKind::kIndex && entry.get_view().get_level() > 1) upper_index_bytes_ += byte_count;
}

void EvictionPolicy::trim_entry_queue() {
  while (queues_[kEntryQueue].byte_count > get_entry_queue_bytes(get_capacity_bytes())) start_oldest_probation();
}

bool EvictionPolicy::move_marked_entries(size_t max_count) {
  for (size_t count = 0; count < max_count && marked_entry_bytes_ > 0; ++count) start_oldest_probation();
  return marked_entry_bytes_ > 0;
}

void EvictionPolicy::start_oldest_probation() {
  CachedPage& oldest = queues_[kEntryQueue].entries.front();
  oldest.hit_count_.store(0, std::memory_order_relaxed);
  move_entry(oldest, kProbationQueue);
}

uint8_t EvictionPolicy::choose_queue() {
  if (queues_[kObsoleteQueue].byte_count > 0) return kObsoleteQueue;
  if (queues_[kProbationQueue].byte_count > get_capacity_bytes() / kProbationDivisor) return kProbationQueue;
  const uint32_t time = get_time();
  uint8_t chosen_index = kEntryQueue;
  int32_t min_delay = INT32_MAX;
  for (uint64_t mask = nonempty_queue_mask_ & ~(uint64_t{1} << kEntryQueue); mask != 0; mask &= mask - 1) {
    const auto index = static_cast<uint8_t>(std::countr_zero(mask));
    const auto delay = static_cast<int32_t>(queues_[index].entries.front().due_time_ - time);
    chosen_index = delay < min_delay ? index : chosen_index;
    min_delay = std::min(delay, min_delay);
  }
  if (chosen_index != kEntryQueue && min_delay > 0) {
    time_.store(time + static_cast<uint32_t>(min_delay), std::memory_order_relaxed);
  }
  return chosen_index;
}

bool EvictionPolicy::is_reserved(const CachedPage& entry) const {
  if (entry.get_kind() != EntryKind::kIndex) return false;
  return get_used_bytes(EntryKind::kIndex) < get_used_bytes() / kIndexDivisor ||
         (entry.get_view().get_level() > 1 && upper_index_bytes_ < get_used_bytes() / kUpperIndexDivisor);
}

}  // namespace fstore
