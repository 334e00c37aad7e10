#pragma once

#include "engine/prewarm/prewarmer.h"

namespace fstore {

// Saves this node's sampled keys to the store, if it has served reads since it last did. A node that is still
// prewarming knows less than its saved hot set, and does not replace it.
//
// A PUT with keys is conditional on content that never recurs, so a late one cannot undo a purge.
class HotSetSaver {
 public:
  // Between checks. After a save, the node skips some of them.
  static constexpr Duration kInterval = 20s;

  // The size of the sample follows from `memory_bytes`.
  HotSetSaver(KeySampler& sampler, ObjectStore& store, const Prewarmer& prewarmer, size_t memory_bytes);

  // Ends if the credentials may not write the object.
  Task<> run();
  // No later save has a key that was read only before the call.
  Task<> discard_samples();
  // Saves at once, unless the node may not write the object, or has neither that nor any sample.
  Task<Status> replace_hot_set();

 private:
  Task<Status> save_hot_set();
  Task<Result<std::string>> read_or_create_etag();
  void clear_samples();
  SampledKey make_nonce();
  Task<SharedBytes> encode_hot_set();

  KeySampler& sampler_;
  ObjectStore& store_;
  const Prewarmer& prewarmer_;
  const size_t slot_count_;
  uint64_t nonce_count_ = 0;
  bool has_stored_object_ = false;       // As of the last save.
  std::optional<TimePoint> empty_time_;  // When the sampler was last known to have no keys.
  TaskGroup saves_;
};

}  // namespace fstore
