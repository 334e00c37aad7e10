#include "cache/memory/miss_history.h"

#include <algorithm>
#include <bit>

namespace fstore {
namespace {

// A slot holds a fingerprint above the time at which its bucket is empty, in ticks. That time wraps around.
constexpr int kTimeBits = 18;
constexpr uint32_t kTimeMask = (uint32_t{1} << kTimeBits) - 1;
constexpr int kTickShift = 8;
// A slot that appears to be further in the future is in the past.
constexpr uint32_t kMaxRemainingTicks = kTimeMask / 16;
constexpr size_t kSetsPerGrowth = 16'384;

// Never 0, which is an unused slot.
uint32_t get_fingerprint(const PageKey& key) {
  return std::max(static_cast<uint32_t>(hash_value(key)) >> kTimeBits, 1U);
}

uint32_t get_remaining_ticks(uint32_t slot, uint32_t time) {
  const uint32_t ticks = (slot - (time >> kTickShift)) & kTimeMask;
  return slot != 0 && ticks <= kMaxRemainingTicks ? ticks : 0;
}

}  // namespace

MissHistory::MissHistory(size_t max_key_count)
    : max_set_count_(max_key_count / kWayCount + 1), sets_(new(operator new(max_set_count_ * sizeof(Set))) Set()) {}

// Linear hashing: a new set takes half of the keys of an older one, and starts as its copy.
void MissHistory::reserve_keys(size_t key_count) {
  const size_t old_count = set_count_.load(std::memory_order_relaxed);
  if (key_count / kWayCount < old_count || old_count == max_set_count_) return;
  const size_t new_count = std::min(key_count / kWayCount + kSetsPerGrowth, max_set_count_);
  for (size_t index = old_count; index < new_count; ++index) {
    const Set& source = sets_.get()[index - std::bit_floor(index)];
    Set& set = *std::construct_at(sets_.get() + index);
    for (size_t way = 0; way < kWayCount; ++way) {
      set[way].store(source[way].load(std::memory_order_relaxed), std::memory_order_relaxed);
    }
  }
  set_count_.store(new_count, std::memory_order_release);
}

MissHistory::Set& MissHistory::get_set(const PageKey& key) const {
  const size_t set_count = set_count_.load(std::memory_order_acquire);
  const size_t half_count = std::bit_floor(set_count);
  const size_t index = hash_value(key) >> 32 & (2 * half_count - 1);
  return sets_.get()[index < set_count ? index : index - half_count];
}

size_t MissHistory::record_miss(const PageKey& key, uint32_t time, uint32_t window) {
  const uint32_t fingerprint = get_fingerprint(key);
  Set& set = get_set(key);
  std::optional<size_t> chosen_way;
  uint32_t earlier_ticks = 0;
  uint32_t mixed_slots = fingerprint;
  for (size_t way = 0; way < kWayCount && earlier_ticks == 0; ++way) {
    const uint32_t slot = set[way].load(std::memory_order_relaxed);
    const uint32_t ticks = get_remaining_ticks(slot, time);
    mixed_slots = (mixed_slots ^ slot ^ slot >> kTimeBits) * 0x9E3779B1;
    if (slot >> kTimeBits == fingerprint) earlier_ticks = ticks;
    if (ticks == 0 || earlier_ticks > 0) chosen_way = way;
  }
  // Replacing the oldest key instead of a pseudorandom one would forget all keys of a long cycle before they return.
  const size_t way = chosen_way.value_or(uint64_t{mixed_slots} * kWayCount >> 32);
  const uint32_t window_ticks = (window >> kTickShift) + 1;
  const uint32_t empty_tick = (time >> kTickShift) + std::min(earlier_ticks + window_ticks, kMaxRemainingTicks);
  set[way].store(fingerprint << kTimeBits | (empty_tick & kTimeMask), std::memory_order_relaxed);
  return (earlier_ticks + window_ticks - 1) / window_ticks + 1;
}

bool MissHistory::has_recent_miss(const PageKey& key, uint32_t time) const {
  return std::ranges::any_of(get_set(key), [&](uint32_t slot) {
    return slot >> kTimeBits == get_fingerprint(key) && get_remaining_ticks(slot, time) > 0;
  });
}

}  // namespace fstore
