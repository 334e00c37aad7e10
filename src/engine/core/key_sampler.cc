#include "engine/core/key_sampler.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "storage/format/coding.h"

namespace fstore {
namespace {

constexpr Duration kSampleInterval = 250us;
// A node with little traffic samples all of it, even if it comes in bursts.
constexpr int kMaxBurstSampleCount = 16'384;
constexpr size_t kMaxSampledKeyBytes = 512;
constexpr size_t kMaxMeanKeyBytes = 64;
constexpr uint8_t kMaxReadCount = 3;
// Each slot is aged once per this many samples per slot, so that keys without a competitor for their slot expire too.
constexpr uint64_t kSamplesPerAging = 8;

}  // namespace

void KeySampler::allocate_slots(size_t slot_count) {
  const MutexLock lock(mutex_);
  slots_.resize(slot_count);
  due_time_ = kDistantPast;
}

void KeySampler::add_sample(TableId table, std::string_view key, size_t row_count, TimePoint now) {
  if (!is_sample_due(now) || !mutex_.try_lock()) return;
  const MutexLock lock(mutex_, std::adopt_lock);
  due_time_ = std::max(due_time_.load(), now - kMaxBurstSampleCount * kSampleInterval) + kSampleInterval;
  if (++sample_count_ % kSamplesPerAging == 0) age_slot(slots_[sample_count_ / kSamplesPerAging % slots_.size()]);

  key = key.substr(0, kMaxSampledKeyBytes);
  size_t hash = compute_hash(key);
  boost::hash_combine(hash, table);
  SampledKey& slot = slots_[hash % slots_.size()];
  if (slot.table != table || slot.key != key) {
    age_slot(slot);
    if (slot.read_count > 0 || key_bytes_ + key.size() > kMaxMeanKeyBytes * slots_.size()) return;
    slot = {table, std::string(key)};
    key_bytes_ += key.size();
  }
  if (slot.read_count < kMaxReadCount) ++slot.read_count;
  slot.row_count = static_cast<uint8_t>(std::clamp<size_t>(row_count, slot.row_count, UINT8_MAX));
}

void KeySampler::clear_samples() {
  const MutexLock lock(mutex_);
  slots_ = std::vector<SampledKey>(slots_.size());
  key_bytes_ = 0;
}

void KeySampler::age_slot(SampledKey& slot) {
  if (slot.read_count == 0) return;
  if (--slot.read_count == 0) key_bytes_ -= std::exchange(slot, {}).key.size();
}

std::vector<SampledKey> KeySampler::copy_keys(size_t first_index, size_t slot_count) const {
  std::vector<SampledKey> keys;
  const MutexLock lock(mutex_);
  for (size_t index = first_index; index < std::min(first_index + slot_count, slots_.size()); ++index) {
    if (slots_[index].read_count > 0) keys.push_back(slots_[index]);
  }
  return keys;
}

size_t KeySampler::get_slot_count() const {
  const MutexLock lock(mutex_);
  return slots_.size();
}

uint64_t KeySampler::get_sample_count() const {
  const MutexLock lock(mutex_);
  return sample_count_;
}

}  // namespace fstore
