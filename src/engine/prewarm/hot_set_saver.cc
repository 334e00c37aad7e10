#include "engine/prewarm/hot_set_saver.h"

#include <spdlog/spdlog.h>

#include "engine/prewarm/hot_set.h"

namespace fstore {
namespace {
constexpr int kPrimaryIntervalFactor = 6;
}  // namespace

Task<> HotSetSaver::run() {
  while (true) {
    // The jitter is one-sided and small, so the node that saved last usually saves again before another one's turn.
    const Duration interval = kInterval + kInterval * (random_() % 256) / 1024;
    co_await sleep_for(is_primary_ ? kPrimaryIntervalFactor * interval : interval);
    const Result<std::string> etag = co_await read_etag();
    if (!etag) spdlog::warn("checking the saved hot set: {}; retrying", etag.error().message);
    if (!etag || (std::exchange(known_etag_, *etag) != *etag && !etag->empty())) continue;
    if (!etag->empty() && !prewarmer_.is_memory_filled()) continue;
    const Status status = co_await save_hot_set();
    if (has_error_code(status, ErrorCode::kPermissionDenied)) {
      spdlog::info("this node does not save its hot set: {}", status.error().message);
      co_return;
    }
    if (!status) spdlog::warn("saving the hot set: {}; retrying", status.error().message);
  }
}

Task<Result<std::string>> HotSetSaver::read_etag() {
  const Result<StoredObject> object = co_await store_.get_object({std::string(kHotSetKey), ByteRange{0, 1}});
  if (has_error_code(object, ErrorCode::kNotFound)) co_return std::string();
  FSTORE_CO_RETURN_IF_ERROR(object);
  co_return object->etag;
}

Task<Status> HotSetSaver::save_hot_set() {
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  if (!snapshot) co_return Status();
  const HotSet hot_set = co_await collect_hot_set(*snapshot, cache_);
  const SharedBytes body = share_bytes(encode_object(hot_set));
  const uint64_t hash = compute_hash(*body);
  if (hot_set.tables.empty() || hash == saved_hash_) co_return Status();
  const Result<std::string> etag = co_await store_.put_object({std::string(kHotSetKey), body});
  FSTORE_CO_RETURN_IF_ERROR(etag);
  known_etag_ = *etag;
  saved_hash_ = hash;
  co_return Status();
}

}  // namespace fstore
