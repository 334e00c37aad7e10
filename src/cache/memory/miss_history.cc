#include "cache/memory/miss_history.h"

#include <algorithm>

namespace fstore {
namespace {

// A slot holds a fingerprint above the time at which its bucket is empty, in ticks. That time wraps around.
constexpr int kTimeBits = 18;
constexpr uint32_t kTimeMask = (uint32_t{1} << kTimeBits) - 1;
constexpr int kTickShift = 8;
// A slot that appears to be further in the future is in the past.
constexpr uint32_t kMaxRemainingTicks = kTimeMask / 16;

// Never 0, which is an unused slot.
uint32_t get_fingerprint(const PageKey& key) {
  return std::max(static_cast<uint32_t>(hash_value(key)) >> kTimeBits, 1U);
}

uint32_t get_remaining_ticks(uint32_t slot, uint32_t time) {
  const uint32_t ticks = (slot - (time >> kTickShift)) & kTimeMask;
  return slot != 0 && ticks <= kMaxRemainingTicks ? ticks : 0;
}

}  // namespace

size_t MissHistory::get_first_index(const PageKey& key) const {
  return static_cast<size_t>(__uint128_t{hash_value(key)} * (slots_.size() / kWayCount) >> 64) * kWayCount;
}

size_t MissHistory::record_miss(const PageKey& key, uint32_t time, uint32_t window) {
  const uint32_t fingerprint = get_fingerprint(key);
  const size_t first_index = get_first_index(key);
  std::optional<size_t> chosen_index;
  uint32_t earlier_ticks = 0;
  uint32_t mixed_slots = fingerprint;
  for (size_t index = first_index; index < first_index + kWayCount && earlier_ticks == 0; ++index) {
    const uint32_t slot = slots_[index].load(std::memory_order_relaxed);
    const uint32_t ticks = get_remaining_ticks(slot, time);
    mixed_slots = (mixed_slots ^ slot ^ slot >> kTimeBits) * 0x9E3779B1;
    if (slot >> kTimeBits == fingerprint) earlier_ticks = ticks;
    if (ticks == 0 || earlier_ticks > 0) chosen_index = index;
  }
  // Replacing the oldest key instead of a pseudorandom one would forget all keys of a long cycle before they return.
  const size_t index = chosen_index.value_or(first_index + (uint64_t{mixed_slots} * kWayCount >> 32));
  const uint32_t window_ticks = (window >> kTickShift) + 1;
  const uint32_t empty_tick = (time >> kTickShift) + std::min(earlier_ticks + window_ticks, kMaxRemainingTicks);
  slots_[index].store(fingerprint << kTimeBits | (empty_tick & kTimeMask), std::memory_order_relaxed);
  return (earlier_ticks + window_ticks - 1) / window_ticks + 1;
}

bool MissHistory::has_recent_miss(const PageKey& key, uint32_t time) const {
  const size_t first_index = get_first_index(key);
  for (size_t index = first_index; index < first_index + kWayCount; ++index) {
    const uint32_t slot = slots_[index].load(std::memory_order_relaxed);
    if (slot >> kTimeBits == get_fingerprint(key) && get_remaining_ticks(slot, time) > 0) return true;
  }
  return false;
}

}  // namespace fstore
