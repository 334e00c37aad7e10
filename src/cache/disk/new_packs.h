#pragma once

#include <map>

#include "runtime/base/mutex.h"
#include "storage/format/types.h"

namespace fstore {

// Keeps the packs that a disk cache fetches during one adoption in memory, so that the adoption can take pages from
// them without a device read. Thread-safe.
class NewPacks {
 public:
  // Ignores a pack with which the total would exceed `max_total_bytes`.
  void add_pack(PackId pack, SharedBytes bytes, size_t max_total_bytes);
  // The bytes are unverified. Null if the pack has not arrived.
  [[nodiscard]] SharedBytes find_pack(PackId pack) const;

 private:
  mutable Mutex mutex_;
  std::map<PackId, SharedBytes> packs_ ABSL_GUARDED_BY(mutex_);
  size_t byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace fstore
