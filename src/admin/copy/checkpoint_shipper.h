#pragma once

#include "admin/copy/log_shipper.h"
#include "cluster/checkpoint/garbage_collector.h"

namespace fstore::copy {

// Copies the checkpoints of the source to a standby, and collects the standby's garbage. After an error other than
// kNotFound or kCorrupt, it must not be used again.
class CheckpointShipper {
 public:
  // Each collector continues `schedule`, and leaves its own there.
  CheckpointShipper(StandbyStore& standby, Duration retention, DeletionSchedule& schedule, StandbyProgress& progress)
      : standby_(standby), retention_(retention), schedule_(schedule), progress_(progress) {}

  // Called first.
  Task<Status> load_catalog();
  // False if the standby has no checkpoint, or a damaged one. It then needs ship_checkpoint().
  [[nodiscard]] bool has_catalog() const { return has_catalog_; }
  // Succeeds if no checkpoint of the source contradicts the standby. It writes nothing.
  Task<Status> check_source();
  [[nodiscard]] const Leases& get_leases() const { return catalog_.leases; }
  // Publishes each checkpoint once `log` has stored the segments before it. Returns only an error: kNotFound if the
  // standby is so far behind that it needs ship_checkpoint().
  Task<Status> run(const LogShipper& log, ImportShipper& imports);
  // Publishes the checkpoint of the source's `root`, without the log before it. No LogShipper may be running.
  Task<Status> ship_checkpoint(Root root);

 private:
  // What the standby lacks of one root of the source.
  struct Changes {
    Root root;                        // It retains only the checkpoints that the standby will have.
    bool has_full_catalog = false;    // Otherwise `manifests` follow the standby's checkpoint.
    std::vector<Manifest> manifests;  // Without their tables.
    std::vector<PutRequest> objects;
  };

  Task<Result<Changes>> read_changes(Root root);
  // Returns true if the manifests of `root` continue the standby's checkpoint, and false if that is unknown.
  Task<Result<bool>> shares_checkpoint(const Root& root);
  // Appends the source's objects to `objects`, and returns the manifests and catalog shards among them, in order.
  Task<Result<std::vector<Manifest>>> read_checkpoint_objects(std::vector<std::string> keys,
                                                              std::vector<PutRequest>& objects);
  // `imports` is null if the log is skipped.
  // It replaces a full catalog in `changes` with its difference from the previous one.
  Task<Status> publish_changes(Changes& changes, ImportShipper* imports);
  void reset_collector(std::optional<GarbageCollector>& collector);
  void update_collector(std::optional<GarbageCollector>& collector, const Changes& changes);

  StandbyStore& standby_;
  Duration retention_;
  DeletionSchedule& schedule_;
  StandbyProgress& progress_;
  std::optional<uint64_t> source_nonce_;  // Of the source's primary, when the last checkpoint was published.
  bool has_catalog_ = false;
  Catalog catalog_;  // Of the standby's checkpoint, without the tables.
  Term collector_term_ = 0;
};

}  // namespace fstore::copy
