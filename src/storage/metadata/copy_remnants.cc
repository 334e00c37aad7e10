#include "storage/metadata/copy_remnants.h"

#include <spdlog/spdlog.h>

#include "storage/format/object_keys.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr size_t kBatchSize = 32;

Task<Result<Root>> read_root(ObjectStore& store) {
  return read_object<Root>(store, {std::string(kRootKey)}, nullptr, 6);
}

bool is_remnant(const std::string& stored_key, const Root& root) {
  const std::string key = KeyNamespace::split_key(stored_key).second;
  return (parse_pack_key(key) || parse_checkpoint_key(key) || is_hot_set_key(key)) &&
         root.key_namespace.qualify_key(key) != stored_key;
}

Task<Status> delete_batch(ObjectStore& store, std::span<const ObjectSummary> objects) {
  // Otherwise, the listing could have the objects of a later database in this prefix.
  const Result<Root> root = co_await read_root(store);
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (root->database_id != store.get_bound_database_id() || root->primary_address.empty()) {
    co_return make_error(ErrorCode::kPreconditionFailed, "the database in --store was replaced");
  }
  std::vector<Future<Status>> deletions;
  for (const ObjectSummary& object : objects) deletions.push_back(store.delete_object(kStoredKeyMark + object.key));
  for (Future<Status>& deletion : deletions) FSTORE_CO_RETURN_IF_ERROR(co_await deletion);
  co_return Status();
}

}  // namespace

Task<Result<size_t>> delete_copy_remnants(ObjectStore& store) {
  const Result<Root> root = co_await read_root(store);
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (root->origins.empty() || root->primary_address.empty()) co_return 0;
  size_t deleted_count = 0;
  for (const char* prefix : {"packs/", "checkpoints/", "hot-sets/"}) {
    ListRequest request{.prefix = prefix, .lists_stored_keys = true};
    do {
      Result<ObjectListing> listing = co_await store.list_page(request);
      FSTORE_CO_RETURN_IF_ERROR(listing);
      std::erase_if(listing->objects, [&](const ObjectSummary& object) { return !is_remnant(object.key, *root); });
      for (std::span<const ObjectSummary> objects = listing->objects; !objects.empty();) {
        const size_t count = std::min(objects.size(), kBatchSize);
        FSTORE_CO_RETURN_IF_ERROR(co_await delete_batch(store, objects.first(count)));
        objects = objects.subspan(count);
      }
      deleted_count += listing->objects.size();
      request.continuation_token = std::move(listing->continuation_token);
    } while (request.continuation_token);
  }
  co_return deleted_count;
}

Task<> collect_copy_remnants(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration retention) {
  // The tool that made a duplicate may have overwritten the root of another database, whose objects are still needed.
  if (const auto root = roots.get_newest_root(); root->origins.empty() || root->duplicate_id != 0) co_return;
  while (true) {
    co_await sleep_for(retention);
    const Result<size_t> deleted_count = co_await delete_copy_remnants(store);
    if (deleted_count == size_t{0} || has_error_code(deleted_count, ErrorCode::kPreconditionFailed)) co_return;
    if (deleted_count) {
      spdlog::info("deleted {} objects of interrupted runs of fstore copy", *deleted_count);
    } else {
      errors.report_error("deleting the objects of interrupted copies", deleted_count.error());
    }
  }
}

}  // namespace fstore
