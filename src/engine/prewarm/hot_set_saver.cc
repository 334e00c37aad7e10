#include "engine/prewarm/hot_set_saver.h"

#include <spdlog/spdlog.h>

#include "runtime/base/pacer.h"
#include "storage/metadata/etag_form.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr Duration kPauseAfterSave = 2 * HotSetSaver::kInterval;
// The leaves of all sampled keys take at most half of the memory.
constexpr size_t kMemoryBytesPerSlot = 16 * kKiB;
constexpr size_t kMinSlotCount = 4096;
constexpr size_t kMaxSlotCount = 131'072;
constexpr size_t kSlotsPerStep = 1024;
constexpr Duration kEncodingPeriod = 1s;
// A purge omits a node that has no hot set once it has been absent for NodeRecorder::kAbsenceTimeout.
constexpr Duration kMaxUnsavedSampleAge = 4min;

// Fails only with kUnavailable, after which a purge repeats the erasure.
Task<Status> check_stored_database(ObjectStore& store) {
  const Result<Root> root = co_await read_object<Root>(store, {std::string(kRootKey)});
  if (root && root->database_id == store.get_bound_database_id()) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "{}", root ? "the store holds another database" : root.error().message);
}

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
    if (!empty_time_ || sampler_.get_sample_count() == 0) empty_time_ = get_current_time();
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
  clear_samples();
  co_await saves_.join();
}

Task<Status> HotSetSaver::replace_hot_set() {
  Status status = co_await save_hot_set();
  // Another PUT of this node has won. After kUnavailable, the purge repeats the erasure.
  if (has_error_code(status, ErrorCode::kPreconditionFailed)) status = co_await save_hot_set();
  if (has_error_code(status, ErrorCode::kPreconditionFailed)) status.error().code = ErrorCode::kUnavailable;
  co_return has_error_code(status, ErrorCode::kPermissionDenied) ? Status() : status;
}

Task<Status> HotSetSaver::save_hot_set() {
  Result<std::string> etag = co_await read_or_create_etag();
  if (has_error_code(etag, ErrorCode::kNotFound)) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(etag);
  has_stored_object_ = true;
  // `fstore copy` erases only the hot sets that exist once it has replaced the root.
  FSTORE_CO_RETURN_IF_ERROR(co_await check_stored_database(store_));
  PutRequest request{.key = prewarmer_.get_hot_set_key(), .if_match_etag = std::move(*etag)};
  request.body = co_await encode_hot_set();
  etag = co_await store_.put_object(request);
  // Only a promotable node has checked which form the store accepts.
  if (has_error_code(etag, ErrorCode::kPreconditionFailed) || has_error_code(etag, ErrorCode::kInvalidArgument)) {
    request.if_match_etag = format_etag(request.if_match_etag.value_or(""), EtagForm::kUnquoted);
    etag = co_await store_.put_object(request);
  }
  FSTORE_CO_RETURN_IF_ERROR(etag);
  co_return Status();
}

// Fails with kNotFound if there is neither an object nor a sample.
Task<Result<std::string>> HotSetSaver::read_or_create_etag() {
  const std::string key = prewarmer_.get_hot_set_key();
  const Result<std::string> etag = co_await read_hot_set_etag(store_, key);
  const bool is_absent = has_error_code(etag, ErrorCode::kNotFound);
  if (!is_absent && etag != "") co_return etag;
  // A purge erases the object of a node that it cannot reach, whose samples may have purged keys.
  if (std::exchange(has_stored_object_, false)) clear_samples();
  if (sampler_.get_sample_count() == 0) co_return make_error(ErrorCode::kNotFound, "'{}' has no keys", key);
  const HotSet empty_hot_set{{make_nonce()}};
  Result<std::string> created_etag = co_await store_.put_object(
      {.key = key, .body = share_bytes(encode_object(empty_hot_set)), .if_absent = is_absent});
  if (empty_time_ && get_current_time() - *empty_time_ > kMaxUnsavedSampleAge) clear_samples();
  co_return created_etag;
}

void HotSetSaver::clear_samples() {
  sampler_.clear_samples();
  empty_time_ = get_current_time();
}

SampledKey HotSetSaver::make_nonce() { return {kNoTable, fmt::format("{}-{}", get_wall_time_ms(), nonce_count_++)}; }

// Equivalent to encode_object() of a HotSet, in slices.
Task<SharedBytes> HotSetSaver::encode_hot_set() {
  std::string elements = encode_value(make_nonce());
  size_t key_count = 1;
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
