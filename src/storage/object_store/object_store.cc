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
