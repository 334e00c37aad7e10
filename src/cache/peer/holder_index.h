#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>

#include "runtime/base/mutex.h"
#include "storage/format/types.h"

namespace fstore {

// A member's index in a HolderMask. Each node assigns the slots by itself.
using HolderSlot = uint8_t;
// A set of members.
using HolderMask = std::bitset<std::numeric_limits<HolderSlot>::max() + 1>;

struct PackCopies {
  HolderMask holders;
  uint32_t live_bytes = 0;  // 0 unless this node's tables use the pack.
  bool is_new = false;      // Its checkpoint is not adopted yet.
};

// Which members of the zone hold each pack: 48 bytes per pack, whatever the number of copies. Thread-safe.
class HolderIndex {
 public:
  [[nodiscard]] PackCopies find_pack(PackId pack) const;
  void set_pack(PackId pack, PackCopies copies);
  // `visit` must not call the index.
  void visit_packs(absl::FunctionRef<void(PackId, const PackCopies&)> visit) const;

 private:
  static constexpr size_t kShardCount = 128;

  struct alignas(64) Shard {
    mutable Mutex mutex;
    boost::unordered_flat_map<PackId, PackCopies> packs ABSL_GUARDED_BY(mutex);
  };

  std::array<Shard, kShardCount> shards_;
};

}  // namespace fstore
