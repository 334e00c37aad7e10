#include "engine/prewarm/hot_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr Duration kAbandonmentTimeout = 1h;

Task<Result<std::vector<ObjectSummary>>> list_hot_sets(ObjectStore& store) {
  Result<std::vector<ObjectSummary>> objects = co_await list_objects(store, {std::string(kHotSetKeyPrefix)});
  if (objects) std::erase_if(*objects, [](const ObjectSummary& object) { return !is_hot_set_key(object.key); });
  co_return objects;
}

Task<Result<HotSet>> read_without_nonce(ObjectStore& store, std::string key) {
  Result<HotSet> hot_set = co_await read_object<HotSet>(store, {std::move(key)});
  if (hot_set) std::erase_if(hot_set->keys, [](const SampledKey& sample) { return sample.table == kNoTable; });
  co_return hot_set;
}

Task<Result<HotSet>> read_largest_hot_set(ObjectStore& store) {
  const Result<std::vector<ObjectSummary>> listing = co_await list_hot_sets(store);
  FSTORE_CO_RETURN_IF_ERROR(listing);
  if (listing->empty()) co_return HotSet();
  co_return co_await read_without_nonce(store, std::ranges::max(*listing, {}, &ObjectSummary::size).key);
}

}  // namespace

Task<Status> erase_hot_set(ObjectStore& store, std::string key) {
  if (key == kHotSetKey) co_return co_await store.delete_object(std::move(key));  // Only earlier versions write it.
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({std::move(key), share_bytes(encode_object(HotSet()))}));
  co_return Status();
}

Task<Status> erase_stored_object(ObjectStore& store, std::string stored_key) {
  const bool is_hot_set = is_hot_set_key(KeyNamespace::split_key(stored_key).second);
  if (is_hot_set) co_return co_await erase_hot_set(store, std::move(stored_key));
  co_return co_await store.delete_object(std::move(stored_key));
}

bool is_erased_hot_set_size(uint64_t byte_count) { return byte_count == encode_object(HotSet()).size(); }

Task<Result<std::string>> read_hot_set_etag(ObjectStore& store, std::string key) {
  const std::string erased_body = encode_object(HotSet());
  const Result<StoredObject> object = co_await store.get_object(
      {.key = std::move(key), .range = ByteRange{0, erased_body.size()}, .allows_short_range = true});
  FSTORE_CO_RETURN_IF_ERROR(object);
  co_return *object->body == erased_body ? std::string() : object->etag;
}

Task<Result<EtagsByKey>> read_hot_set_etags(ObjectStore& store) {
  Result<std::vector<ObjectSummary>> listing = co_await list_hot_sets(store);
  FSTORE_CO_RETURN_IF_ERROR(listing);
  listing->push_back({std::string(kHotSetKey)});
  EtagsByKey etags;
  for (const ObjectSummary& summary : *listing) {
    const Result<std::string> etag = co_await read_hot_set_etag(store, summary.key);
    if (has_error_code(etag, ErrorCode::kNotFound)) continue;
    FSTORE_CO_RETURN_IF_ERROR(etag);
    etags[summary.key] = *etag;
  }
  co_return etags;
}

std::string get_hot_set_key(std::string_view advertise_address) {
  return fmt::format("{}{:016x}", kHotSetKeyPrefix, compute_hash(advertise_address));
}

Task<HotSet> read_hot_set(ObjectStore& store, std::string key) {
  Result<HotSet> hot_set = co_await read_without_nonce(store, std::move(key));
  if (hot_set ? hot_set->keys.empty() : hot_set.error().code == ErrorCode::kNotFound)
    hot_set = co_await read_largest_hot_set(store);
  if (!hot_set) {
    spdlog::warn("prewarming without a saved hot set: {}", hot_set.error().message);
    co_return HotSet();
  }
  std::ranges::sort(hot_set->keys, {}, [](const SampledKey& sample) { return std::tie(sample.table, sample.key); });
  co_return std::move(*hot_set);
}

Task<> delete_abandoned_hot_sets(ObjectStore& store, const std::atomic<bool>& is_primary) {
  EtagsByKey earlier_etags;
  while (true) {
    co_await sleep_for(kAbandonmentTimeout);
    if (!is_primary) continue;
    Result<EtagsByKey> etags = co_await read_hot_set_etags(store);
    if (!etags) continue;
    EtagsByKey unchanged;
    std::ranges::set_intersection(*etags, earlier_etags, std::inserter(unchanged, unchanged.end()));
    if (unchanged.size() == etags->size()) unchanged.clear();  // The cluster is idle.
    for (const auto& [key, etag] : unchanged) std::ignore = co_await store.delete_object(key);
    earlier_etags = std::move(*etags);
  }
}

}  // namespace fstore
