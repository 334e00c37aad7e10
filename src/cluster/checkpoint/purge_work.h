#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/checkpoint/catalog_tables.h"
#include "cluster/checkpoint/garbage_collector.h"
#include "cluster/checkpoint/merge_backlog.h"
#include "cluster/checkpoint/purge_request.h"

namespace fstore {

// The merges, rewrites and full catalogs that a purge needs, and that the checkpointer would otherwise postpone
// indefinitely. Used on the checkpointer's executor. See journal/purge.md.
class PurgeWork {
 public:
  // The arguments are the checkpointer's state.
  PurgeWork(const Root& root, const Catalog& catalog, const CatalogTables& tables, MergeBacklog& backlog)
      : root_(root), catalog_(catalog), tables_(tables), backlog_(backlog) {}

  // The reply may never come.
  void add_request(PurgeRequest request, Promise<PurgeReply> reply);
  // Called only while the checkpointer's state is that of a stored root, so that no failover revokes a reply.
  // Returns false if there was no request.
  bool answer_requests(GarbageCollector& collector);
  // The backlog was cleared, and a checkpoint with merges may have been abandoned.
  void restart_merges() { merges_.clear(); }
  // Called before the backlog forces a further merge of `table`, for which the purge must not wait.
  void note_finished_merge(TableId table);

  // Adds requested packs to `batch` until it has `max_bytes`, and at least one.
  void add_packs(std::vector<PackUsage>& batch, const std::set<PackId>& excluded_packs, size_t max_bytes);
  [[nodiscard]] bool is_pack_requested(PackId pack) const { return packs_.contains(pack); }
  // A running purge repeats its requests, so only one that has ended causes no further attempt.
  void cancel_pack_requests(const std::set<PackId>& packs) {
    for (const PackId pack : packs) packs_.erase(pack);
  }
  // Roots should retain no checkpoint before this one.
  [[nodiscard]] uint64_t get_min_retained_id() const { return min_retained_id_; }
  void raise_min_retained_id(uint64_t checkpoint_id) { min_retained_id_ = std::max(min_retained_id_, checkpoint_id); }
  // True if a checkpoint is to be published even if it changes nothing.
  [[nodiscard]] bool needs_checkpoint() const {
    return min_retained_id_ > 0 && root_.retains_checkpoint(min_retained_id_ - 1);
  }
  [[nodiscard]] bool is_idle() const { return packs_.empty() && !needs_checkpoint(); }

 private:
  struct ForcedMerge {
    uint64_t checkpoint_id = 0;  // At which it was forced.
    bool is_finished = false;
    std::optional<TimePoint> reply_time;  // To the last request for it.
  };

  std::vector<bool> answer_request(const PurgeRequest& request, GarbageCollector& collector);
  std::vector<bool> force_merges(const PurgeRequest& request);
  void cancel_abandoned_merges();

  const Root& root_;
  const Catalog& catalog_;
  const CatalogTables& tables_;
  MergeBacklog& backlog_;
  std::deque<std::pair<PurgeRequest, Promise<PurgeReply>>> requests_;
  std::map<TableId, ForcedMerge> merges_;  // Those whose end is not reported yet.
  std::set<PackId> packs_;
  uint64_t min_retained_id_ = 0;
};

}  // namespace fstore
