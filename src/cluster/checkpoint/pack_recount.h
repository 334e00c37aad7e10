#pragma once

#include <optional>

#include "cluster/checkpoint/background_reader.h"
#include "cluster/checkpoint/catalog_tables.h"
#include "cluster/checkpoint/checkpoint_context.h"

namespace fstore {

// Releases dropped tables whose interior pages cannot be read.
//
// It walks the interior pages of all tables of one checkpoint, beside the following checkpoints. The live bytes that
// they do not reference are those of that checkpoint's unreleased subtrees. Such pages never move, so the result stays
// valid as long as no checkpoint releases a part of those subtrees. It is exact whether or not anything is damaged.
//
// If a remaining table has an unreadable page too, the packs' directories tell whose the unreferenced bytes are. The
// recount fails if they may be of both in one pack.
class PackRecount {
 public:
  using ByteCounts = absl::btree_map<PackId, uint32_t>;

  // The arguments outlive it.
  PackRecount(CheckpointContext context, const CheckpointOptions& options, BackgroundReader& reader)
      : context_(std::move(context)), options_(options), reader_(reader) {}

  // Called for each checkpoint, once its pages are durable. Starts a recount if releases keep failing.
  void note_checkpoint(const Catalog& catalog, const CatalogTables& tables, bool has_release_failed);
  void cancel_recount();
  // While this is true, the packs of the recount's checkpoint must not be deleted, or the recount fails.
  [[nodiscard]] bool is_running() const { return tasks_.get_task_count() > 0; }

  // The first entries of Catalog::unreleased_subtrees, which are left to the recount.
  [[nodiscard]] size_t get_subtree_count() const { return subtree_count_; }
  // The bytes of those subtrees in each pack, if the recount has finished. The caller releases both.
  std::optional<ByteCounts> take_result();

 private:
  Task<> run_recount(Catalog catalog, CatalogTables tables);

  CheckpointContext context_;
  const CheckpointOptions& options_;
  BackgroundReader& reader_;
  size_t failed_release_count_ = 0;  // Consecutive.
  TimePoint retry_time_ = kDistantPast;
  size_t subtree_count_ = 0;
  std::optional<ByteCounts> result_;
  TaskGroup tasks_;
};

}  // namespace fstore
