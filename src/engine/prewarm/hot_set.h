// The hot sets in the store: one for each node, since a router sends each node other tables. They may always be lost.
#pragma once

#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "engine/core/key_sampler.h"
#include "runtime/base/task.h"
#include "storage/format/coding.h"
#include "storage/object_store/object_store.h"

namespace fstore {

struct HotSet {
  static constexpr ObjectType kType = ObjectType::kSampledKeys;
  std::vector<SampledKey> keys;

  static void visit_fields(auto& self, auto& archive) { archive(self.keys); }
};

std::string get_hot_set_key(std::string_view advertise_address);

// Returns the hot set at `key`, or else the largest of another node, sorted by table and key. It is empty on an error.
Task<HotSet> read_hot_set(ObjectStore& store, std::string key);

// Overwrites the hot set with one without keys, because MinIO would apply a late conditional PUT to a deleted object.
Task<Status> erase_hot_set(ObjectStore& store, std::string key);
// Erases `stored_key` if it names a hot set, and otherwise deletes it. `store` has the key namespace 0.
Task<Status> erase_stored_object(ObjectStore& store, std::string stored_key);
// True if `byte_count` is the size of the object that erase_hot_set() writes. A hot set with a key is larger.
bool is_erased_hot_set_size(uint64_t byte_count);

// The entity tag of an erased hot set is empty.
Task<Result<std::string>> read_hot_set_etag(ObjectStore& store, std::string key);
using EtagsByKey = std::map<std::string, std::string>;
Task<Result<EtagsByKey>> read_hot_set_etags(ObjectStore& store);

// While `is_primary`, deletes the hot sets that have not changed for an hour although another one has.
Task<> delete_abandoned_hot_sets(ObjectStore& store, const std::atomic<bool>& is_primary);

}  // namespace fstore
