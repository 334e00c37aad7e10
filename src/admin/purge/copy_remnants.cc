#include "admin/purge/copy_remnants.h"

#include "admin/inspect/stored_database.h"
#include "engine/prewarm/hot_set.h"
#include "storage/format/object_keys.h"

namespace fstore::purge {
namespace {

constexpr size_t kConcurrency = 32;

// `store` has the key namespace 0, so that it takes stored keys.
Task<Result<size_t>> delete_other_namespaces(ObjectStore& store) {
  const Result<Root> root = co_await inspect::read_root(store);
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (root->origins.empty() || root->primary_address.empty()) co_return 0;
  std::vector<std::string> stored_keys;
  const auto add_remnant = [&](ObjectSummary object) {
    const std::string key = KeyNamespace::split_key(object.key).second;
    if (is_hot_set_key(key) && is_erased_hot_set_size(object.size)) return true;
    if ((parse_pack_key(key) || parse_checkpoint_key(key) || is_hot_set_key(key)) &&
        root->key_namespace.qualify_key(key) != object.key) {
      stored_keys.push_back(std::move(object.key));
    }
    return true;
  };
  for (const char* prefix : {"packs/", "checkpoints/", "hot-sets/"}) {
    FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {prefix}, add_remnant));
  }
  // Otherwise, the listing could have the objects of a later database in this prefix.
  const Result<Root> current = co_await inspect::read_root(store);
  FSTORE_CO_RETURN_IF_ERROR(current);
  if (current->database_id != root->database_id || current->database_id != store.get_bound_database_id() ||
      current->primary_address.empty()) {
    co_return make_error(ErrorCode::kPreconditionFailed, "the database in --store was replaced during the purge");
  }
  const auto delete_remnant = [&](size_t index) { return erase_stored_object(store, stored_keys[index]); };
  FSTORE_CO_RETURN_IF_ERROR(co_await inspect::run_concurrently(stored_keys.size(), kConcurrency, delete_remnant));
  co_return stored_keys.size();
}

}  // namespace

Task<Result<size_t>> delete_copy_remnants(ObjectStore& store, Duration retry_timeout, Duration corruption_timeout) {
  const KeyNamespace key_namespace = store.get_key_namespace();
  store.set_key_namespace({});
  Result<size_t> deleted_count = co_await inspect::retry_while_unavailable(
      retry_timeout, [&] { return delete_other_namespaces(store); }, corruption_timeout);
  store.set_key_namespace(key_namespace);
  co_return deleted_count;
}

}  // namespace fstore::purge
