#include "admin/copy/erasure_shipper.h"

#include <spdlog/spdlog.h>

#include "engine/prewarm/hot_set.h"
#include "storage/metadata/object_update.h"
#include "storage/metadata/pending_erasure.h"

namespace fstore::copy {
namespace {

constexpr Duration kPollInterval = 1s;

Task<Status> erase_hot_sets(ObjectStore& store) {
  const Result<EtagsByKey> etags = co_await read_hot_set_etags(store);
  FSTORE_CO_RETURN_IF_ERROR(etags);
  for (const auto& [key, etag] : *etags) {
    if (!etag.empty()) FSTORE_CO_RETURN_IF_ERROR(co_await erase_hot_set(store, key));
  }
  co_return Status();
}

// The purges of a promoted standby have later checkpoints, so a copier that resumes late replaces none of theirs.
Task<Status> store_erasure(ObjectStore& store, PendingErasure erasure) {
  PutRequest request{std::string(kPendingErasureKey), share_bytes(encode_object(erasure))};
  const Result<PendingErasure> stored = co_await read_object_for_update<PendingErasure>(store, request);
  if (!is_object_lost(stored)) FSTORE_CO_RETURN_IF_ERROR(stored);
  if (stored && stored->checkpoint_id >= erasure.checkpoint_id) co_return Status();
  if (!erasure.addresses.empty()) {
    FSTORE_CO_RETURN_IF_ERROR(co_await erase_hot_sets(store));
    spdlog::info("asking the standby's nodes to erase their caches, for the purge at checkpoint {}",
                 erasure.checkpoint_id);
  }
  co_return co_await replace_object(store, std::move(request));
}

// `shipped_id` is the checkpoint of the last purge that needs nothing more.
Task<Status> ship_last_erasure(StandbyStore& standby, uint64_t& shipped_id) {
  const Result<PendingErasure> last =
      co_await read_object<PendingErasure>(standby.get_source(), {std::string(kPendingErasureKey)});
  if (has_error_code(last, ErrorCode::kNotFound)) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(last);
  const uint64_t id = last->checkpoint_id;
  if (id <= shipped_id || id > standby.get_root().value_or(Root()).checkpoint.id) co_return Status();
  PendingErasure erasure{id, {std::string(PendingErasure::kAnyAddress)}};
  FSTORE_CO_RETURN_IF_ERROR(co_await store_erasure(standby.get_store(), std::move(erasure)));
  shipped_id = id;
  co_return Status();
}

}  // namespace

Task<> ship_erasures(StandbyStore& standby) {
  uint64_t shipped_id = 0;
  for (TimePoint warning_time = get_current_time();; co_await sleep_for(kPollInterval)) {
    const Status status = co_await ship_last_erasure(standby, shipped_id);
    if (status) continue;
    inspect::warn_about_retry({status.error().code, "passing a purge on to the standby: " + status.error().message},
                              warning_time);
  }
}

Task<Status> skip_erasures(StandbyStore& standby, uint64_t checkpoint_id) {
  co_return co_await standby.retry_request([&] { return store_erasure(standby.get_store(), {checkpoint_id}); });
}

}  // namespace fstore::copy
