#pragma once

#include <deque>
#include <optional>
#include <set>

#include "checkpoint/checkpoint_builder.h"
#include "checkpoint/garbage_collector.h"

namespace fstore {

// Turns each frozen memtable into a published checkpoint, while writes go on into the next one. It also rewrites
// sparse packs and owns the garbage collector. It stops when another node updates the root.
class Checkpointer {
 public:
  // `root` is this node's claim of its term. Page ids count up from `first_page_id`, which is random.
  Checkpointer(const CheckpointContext& context, const CheckpointOptions& options, StoredRoot root,
               uint64_t first_page_id);

  // Called on the executor that runs it and, unless that is stopped, destroys it.
  void start() { tasks_.spawn(run()); }

 private:
  using Memtables = std::vector<std::shared_ptr<const Memtable>>;

  Task<> run();
  Task<> load_catalog();
  Task<Memtables> wait_for_work();
  [[nodiscard]] Memtables find_new_memtables() const;
  void start_reading_sparse_packs(std::set<PackId> excluded_packs = {});
  Task<Status> publish_checkpoint(Memtables memtables, GarbageCollector& collector);
  void start_upload(std::string key, std::string bytes, TaskGroup& uploads);
  void write_full_catalog(Root& root, TaskGroup& uploads);

  CheckpointContext context_;
  CheckpointOptions options_;
  StoredRoot root_;
  uint64_t next_page_id_;
  Catalog catalog_;
  size_t entry_count_since_full_catalog_ = 0;
  PackWriter packs_;
  std::deque<std::pair<TimePoint, PackId>> pack_history_;  // The next pack id at recent times.
  size_t written_pack_count_ = 0;                          // By the last checkpoint.
  std::set<PackId> unreadable_packs_;
  TimePoint unreadable_packs_reset_time_ = kDistantPast;
  std::optional<Future<SparsePacks>> sparse_packs_;
  TaskGroup tasks_;
};

}  // namespace fstore
