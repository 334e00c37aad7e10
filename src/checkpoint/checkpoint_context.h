#pragma once

#include "cache/page_fetcher.h"
#include "engine/engine.h"
#include "metadata/root_tracker.h"

namespace fstore {

struct CheckpointOptions {
  Duration interval = 1s;
  // How long an object stays in the store after the last checkpoint that needs it was replaced.
  Duration retention = 60s;
  TableLayout layout;
  size_t pack_bytes = 8 * kMiB;
  // Bounds the memory of rewriting: up to three batches of this many sparse packs are held at a time.
  size_t max_rewritten_pack_count = 64;
  size_t catalog_shard_entry_count = 16384;
  // A follower that is further behind reads the full catalog instead of the manifests.
  size_t min_retained_manifest_count = 32;
};

struct CheckpointContext {
  ObjectStore& store;
  ErrorReporter& errors;
  RootTracker& roots;
  PageFetcher& fetcher;
  Engine& engine;
};

}  // namespace fstore
