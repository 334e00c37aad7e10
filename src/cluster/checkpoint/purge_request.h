// The steps that `fstore purge` asks of the nodes. A node keeps their state only in memory, and the tool repeats a
// request until it is finished, so either side may restart at any time.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "runtime/base/result.h"

namespace fstore {

enum class PurgeStep : uint8_t {
  kExpire,   // The primary logs the deletion of the rows of the tables `ids` that had expired at the checkpoint.
  kMerge,    // The primary merges the rows that the tables `ids` had at the checkpoint into their bases.
  kRewrite,  // The primary moves the live pages out of the packs `ids` of the checkpoint.
  kCatalog,  // The primary stops retaining earlier checkpoints, and searches for orphaned packs.
  kCache,    // Any node replaces its hot set, and overwrites the packs on its disk that the checkpoint lacks.
};
inline constexpr std::array<std::string_view, 5> kPurgeStepNames = {"EXPIRE", "MERGE", "REWRITE", "CATALOG", "CACHE"};

struct PurgeRequest {
  static constexpr size_t kMaxIdCount = 1024;

  PurgeStep step = PurgeStep::kMerge;
  uint64_t checkpoint_id = 0;
  std::vector<uint64_t> ids;
  uint64_t bytes_per_second = 0;  // Unless it is 0, the limit for each merge, or for the scans of all sweeps.

  [[nodiscard]] bool takes_ids() const { return step <= PurgeStep::kRewrite; }
  // If so, the reply has a further element: whether a sweep of `ids` has advanced since the previous request.
  [[nodiscard]] bool reports_progress() const { return step == PurgeStep::kExpire && bytes_per_second > 0; }
  [[nodiscard]] size_t get_reply_size() const { return ids.size() + (reports_progress() ? 1 : 0); }
};

// Whether the step is finished: one element for each id, or one for a step without ids.
using PurgeReply = Result<std::vector<bool>>;

}  // namespace fstore
