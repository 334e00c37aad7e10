#include "storage/object_store/object_store.h"

namespace fstore {

void ObjectListing::select_namespace(KeyNamespace key_namespace) {
  if (key_namespace.id == 0) return;
  for (const ObjectSummary& object : std::exchange(objects, {})) {
    std::string key = KeyNamespace::split_key(object.key).second;
    if (key_namespace.qualify_key(key) == object.key) objects.emplace_back(object).key = std::move(key);
  }
}

Future<Result<bool>> ObjectStore::is_bucket_versioned() { return make_ready_future<Result<bool>>(false); }

Future<Result<VersionListing>> ObjectStore::list_noncurrent_versions(
    const std::string& /*prefix*/, const std::optional<NoncurrentVersion>& /*marker*/) {
  return make_ready_future<Result<VersionListing>>(VersionListing());
}

void ObjectStore::record_response_time(uint64_t response_time_ms, TimePoint request_time, Duration duration) {
  if (duration < std::chrono::milliseconds(kStoreTimeResolutionMs) || last_clock_offset_ms_ == INT64_MAX) {
    last_clock_offset_ms_ =
        static_cast<int64_t>(response_time_ms) - to_milliseconds((request_time + duration).time_since_epoch());
  }
  const auto offset_ms = static_cast<int64_t>(response_time_ms + kStoreTimeResolutionMs -
                                              to_milliseconds(request_time.time_since_epoch()));
  int64_t min_offset_ms = min_clock_offset_ms_;
  while (offset_ms < min_offset_ms && !min_clock_offset_ms_.compare_exchange_weak(min_offset_ms, offset_ms)) {
  }
}

uint64_t ObjectStore::get_max_clock_time_ms(TimePoint time) const {
  const int64_t offset_ms = min_clock_offset_ms_;
  return offset_ms == INT64_MAX ? UINT64_MAX
                                : to_milliseconds(time.time_since_epoch()) + static_cast<uint64_t>(offset_ms);
}

std::optional<uint64_t> ObjectStore::find_min_clock_time_ms(TimePoint time) const {
  const int64_t offset_ms = last_clock_offset_ms_;
  if (offset_ms == INT64_MAX) return std::nullopt;
  return to_milliseconds(time.time_since_epoch()) + offset_ms;
}

void ObjectStore::bind_database(uint64_t database_id, KeyNamespace key_namespace) {
  const MutexLock lock(binding_mutex_);
  if (database_id_) return;
  database_id_ = database_id;
  set_key_namespace(key_namespace);
}

std::optional<uint64_t> ObjectStore::get_bound_database_id() const {
  const MutexLock lock(binding_mutex_);
  return database_id_;
}

}  // namespace fstore
