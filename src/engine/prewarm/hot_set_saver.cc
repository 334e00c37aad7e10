#include "engine/prewarm/hot_set_saver.h"

#include <spdlog/spdlog.h>

#include "runtime/base/pacer.h"

namespace fstore {
namespace {

constexpr Duration kPauseAfterSave = 2 * HotSetSaver::kInterval;
// The leaves of all sampled keys take at most half of the memory.
constexpr size_t kMemoryBytesPerSlot = 16 * kKiB;
constexpr size_t kMinSlotCount = 4096;
constexpr size_t kMaxSlotCount = 131'072;
constexpr size_t kSlotsPerStep = 1024;
constexpr Duration kEncodingPeriod = 1s;

}  // namespace

HotSetSaver::HotSetSaver(KeySampler& sampler, ObjectStore& store, const Prewarmer& prewarmer, size_t memory_bytes)
    : sampler_(sampler),
      store_(store),
      prewarmer_(prewarmer),
      slot_count_(std::clamp(memory_bytes / kMemoryBytesPerSlot, kMinSlotCount, kMaxSlotCount)) {
  sampler.allocate_slots(slot_count_);
}

Task<> HotSetSaver::run() {
  for (uint64_t saved_sample_count = 0;;) {
    co_await sleep_for(kInterval);
    const uint64_t sample_count = sampler_.get_sample_count();
    if (sample_count == saved_sample_count || !prewarmer_.is_memory_filled()) continue;
    const Status status = co_await saves_.spawn(save_hot_set());
    if (status) {
      saved_sample_count = sample_count;
      co_await sleep_for(kPauseAfterSave);
    } else if (status.error().code == ErrorCode::kPermissionDenied) {
      spdlog::info("this node does not save its hot set: {}", status.error().message);
      co_return;
    } else {
      spdlog::warn("saving the hot set: {}; retrying", status.error().message);
    }
  }
}

Task<> HotSetSaver::discard_samples() {
  sampler_.clear_samples();
  co_await saves_.join();
}

Task<Status> HotSetSaver::replace_hot_set() {
  if (sampler_.get_sample_count() == 0) co_return Status();
  const Status status = co_await save_hot_set();
  co_return has_error_code(status, ErrorCode::kPermissionDenied) ? Status() : status;
}

Task<Status> HotSetSaver::save_hot_set() {
  const SharedBytes body = co_await encode_hot_set();
  FSTORE_CO_RETURN_IF_ERROR(co_await store_.put_object({prewarmer_.get_hot_set_key(), body}));
  co_return Status();
}

// Equivalent to encode_object() of a HotSet, in slices.
Task<SharedBytes> HotSetSaver::encode_hot_set() const {
  std::string elements;
  size_t key_count = 0;
  Pacer pacer(slot_count_ / kSlotsPerStep, kEncodingPeriod);
  for (size_t index = 0; index < slot_count_; index += kSlotsPerStep) {
    if (pacer.count_step()) co_await pacer.end_slice();
    const std::vector<SampledKey> keys = sampler_.copy_keys(index, kSlotsPerStep);
    for (const SampledKey& key : keys) Encoder{elements}(key);
    key_count += keys.size();
  }
  std::string bytes = begin_envelope(HotSet::kType);
  Encoder{bytes}(key_count);
  bytes += elements;
  finish_envelope(bytes);
  co_return share_bytes(std::move(bytes));
}

}  // namespace fstore
