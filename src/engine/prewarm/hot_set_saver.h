#pragma once

#include <atomic>
#include <random>

#include "cache/memory/page_cache.h"
#include "engine/core/engine.h"
#include "engine/prewarm/prewarmer.h"
#include "runtime/base/task.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Saves this node's hot set to the store from time to time, as a hint that may always be lost.
//
// All nodes share one object, and a node writes it only if no other node did since its previous check. A cluster of
// any size therefore sends about one PUT per interval, and an idle one sends none. A node that is still
// prewarming knows less than the object, and does not replace it.
class HotSetSaver {
 public:
  static constexpr Duration kInterval = 20s;

  // The primary checks less often, so that a follower's hot set takes precedence.
  HotSetSaver(const Engine& engine, ObjectStore& store, const PageCache& cache, const Prewarmer& prewarmer,
              const std::atomic<bool>& is_primary, uint64_t random_seed)
      : engine_(engine),
        store_(store),
        cache_(cache),
        prewarmer_(prewarmer),
        is_primary_(is_primary),
        random_(random_seed) {}

  // Ends if the credentials may not write the object.
  Task<> run();

 private:
  // Returns an empty string if there is no object.
  Task<Result<std::string>> read_etag();
  Task<Status> save_hot_set();

  const Engine& engine_;
  ObjectStore& store_;
  const PageCache& cache_;
  const Prewarmer& prewarmer_;
  const std::atomic<bool>& is_primary_;
  std::mt19937_64 random_;
  std::string known_etag_;
  uint64_t saved_hash_ = 0;
};

}  // namespace fstore
