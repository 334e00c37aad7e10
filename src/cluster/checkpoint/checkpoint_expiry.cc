#include "cluster/checkpoint/checkpoint_expiry.h"

#include <algorithm>

#include "storage/format/object_keys.h"

namespace fstore {

Task<Result<bool>> is_object_outside_window(ObjectStore& store, std::string key, Duration window) {
  const Result<StoredObject> object = co_await store.get_object({std::move(key), ByteRange{0, 1}});
  FSTORE_CO_RETURN_IF_ERROR(object);
  const uint64_t now_ms = std::min({get_wall_time_ms(), object->response_time_ms.value_or(UINT64_MAX),
                                    store.get_max_clock_time_ms(get_current_time())});
  co_return object->modification_time_ms.value_or(now_ms) + kStoreTimeResolutionMs + to_milliseconds(window) <= now_ms;
}

Task<bool> is_log_floor_outside_window(ObjectStore& store, Root root, Duration window) {
  if (root.stored_format < StoredFormat::k4) co_return false;
  if (!(co_await is_object_outside_window(store, std::string(kRootKey), window)).value_or(false)) co_return false;
  // A refused update may already skip this checkpoint for the next, which then starts the readable history.
  const Result<bool> is_next_outside =
      co_await is_object_outside_window(store, get_manifest_key({root.term, root.checkpoint.id + 1}), window);
  co_return is_next_outside.value_or(has_error_code(is_next_outside, ErrorCode::kNotFound));
}

}  // namespace fstore
