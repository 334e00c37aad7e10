// A log and its checkpoints, written by the production checkpoint builder, with a follower engine and a reference
// model.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "cluster/checkpoint/checkpoint_builder.h"
#include "runtime/base/coverage.h"
#include "support/row_model.h"

namespace fstore {

struct TableModel {
  TableId id = 0;
  RowModel rows;
  Tree imported_base;
};
using DatabaseModel = std::map<std::string, TableModel>;

// Records the rare branches that run on this thread during its lifetime.
struct BranchRecorder final : BranchObserver {
  BranchRecorder() { current = this; }
  ~BranchRecorder() override { current = nullptr; }
  void observe_branch(std::string_view name) override { names.emplace(name); }
  std::set<std::string> names;
};

class TestDatabase {
 public:
  explicit TestDatabase(size_t cache_bytes = 4 * kMiB);

  // These add operations to the open record.
  void create_table(const std::string& name);
  void import_table(const std::string& name, const RowModel& rows);
  void drop_table(const std::string& name);
  void rename_table(const std::string& name, const std::string& new_name);
  void truncate_table(const std::string& name);
  // An absent `value` deletes the row.
  void write_row(const std::string& table, const std::string& key, const std::optional<std::string>& value);
  void finish_record();
  // Finishes the open record and appends a segment to the log. The follower does not apply it yet.
  void commit_segment(bool ends_with_cut = false);
  // Commits a segment that ends with a cut, and writes a checkpoint there.
  void write_checkpoint(const CheckpointWorkers& workers = {});

  [[nodiscard]] const DatabaseModel& get_model() const { return model_; }
  [[nodiscard]] size_t get_segment_count() const { return segments_.size(); }
  [[nodiscard]] const Catalog& get_catalog() const { return catalogs_.back(); }
  // The union of the manifests after `checkpoint_id`.
  [[nodiscard]] Catalog get_changes(uint64_t checkpoint_id) const;

  // Applies the first `segment_count` segments to the follower.
  void apply_log(size_t segment_count = SIZE_MAX);
  [[nodiscard]] AdoptionPlan prepare_adoption() const;
  // Applies the whole log and adopts the newest checkpoint.
  void catch_up();

  std::optional<std::string> read_row(const Snapshot& snapshot, const std::string& table, const std::string& key);
  // Compares names and rows with the model at the snapshot's position, and handles with its checkpoint's catalog.
  void check_snapshot(const Snapshot& snapshot);
  void check_follower() { check_snapshot(*follower.get_snapshot()); }

  PageEnvironment pages;
  Engine follower{pages.reclaimer, pages.executor};

 private:
  void add_operation(OperationType type, TableId table, const std::string& key, const std::string& value);
  void check_handles(const Snapshot& snapshot, const DatabaseModel& model) const;

  Engine primary_{pages.reclaimer, pages.executor};
  PageCache primary_cache_{kMiB, pages.reclaimer};
  PageFetcher primary_fetcher_{pages.executor, pages.store, primary_cache_};
  ErrorReporter errors_;
  RootTracker roots_{pages.store, errors_};
  PackWriter packs_{pages.store, errors_, make_pack_id(1, 0), 16 * kKiB};
  TableId next_table_id_ = 1;

  std::deque<std::string> record_strings_;
  LogRecord record_;
  SegmentBuilder builder_;
  std::vector<Segment> segments_;
  std::vector<Manifest> manifests_;
  std::vector<Catalog> catalogs_{1};  // Indexed by checkpoint id.
  DatabaseModel model_;
  std::vector<DatabaseModel> history_{1};  // Indexed by the number of segments applied.
  std::mt19937_64 random_{1};
};

}  // namespace fstore
