#include "cluster/node/node_options.h"

#include <algorithm>

namespace fstore {
namespace {
// A batch of sparse packs takes at most this fraction of the memory, and so do the steps of compactions.
constexpr size_t kRewriteMemoryDivisor = 8;
// A checkpoint uploads the steps that it installs, so more would delay it.
constexpr size_t kMaxMergeBudgetPackCount = 32;
}  // namespace

Root NodeOptions::make_new_root(uint64_t database_id) const {
  return {.database_id = database_id,
          .stored_format = new_database_format,
          .history_window_ms = static_cast<uint64_t>(to_milliseconds(new_database_history_window)),
          .key_namespace = new_database_key_namespace};
}

uint64_t NodeOptions::get_max_overlay_bytes() const {
  if (role == StartupRole::kCacheOnly) return UINT64_MAX;
  // No follower takes a primary below the default limit.
  return std::max(memory_cache_bytes / 4 * 3, PrimaryOptions().overlay_limit_bytes);
}

PrimaryOptions NodeOptions::get_primary_options() const {
  PrimaryOptions options = primary;
  CheckpointOptions& checkpoint = options.checkpoint;
  checkpoint.max_rewritten_pack_count = memory_cache_bytes / kRewriteMemoryDivisor / checkpoint.pack_bytes;
  checkpoint.merge_budget_pack_count = std::max(
      checkpoint.merge_budget_pack_count, std::min(checkpoint.max_rewritten_pack_count, kMaxMergeBudgetPackCount));
  checkpoint.backlog_limit_bytes = std::min(checkpoint.backlog_limit_bytes, options.overlay_limit_bytes);
  // A full overlay, and what arrives while checkpoints store it.
  checkpoint.tolerated_backlog_bytes = 2 * options.overlay_limit_bytes;
  return options;
}

}  // namespace fstore
