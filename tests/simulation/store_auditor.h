#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/checkpoint_auditor.h"
#include "simulation/history_auditor.h"
#include "simulation/verdict.h"
#include "tools/history/position_timeline.h"

namespace fstore::simulation {

struct GenerationName {
  Term term = 0;
  uint64_t nonce = 0;

  auto operator<=>(const GenerationName&) const = default;
};

inline constexpr Duration kTimeRoundingError = 2ms;

struct ClockTolerances {
  // The log time may be this far ahead of the true time, and a time to live may start this long before its write.
  Duration early = kTimeRoundingError;
  // A time to live may start this long after its write.
  Duration late = kTimeRoundingError;
};

// Observes every change of the bucket. It derives the committed log, which is the truth for all other checks: a
// segment is committed at the instant when it and all earlier ones exist, unless its batches have committed on log
// nodes before. It also checks each root and each deletion.
class StoreAuditor {
 public:
  StoreAuditor(MemoryBucket& bucket, Duration retention, Verdict& verdict);
  ~StoreAuditor() { bucket_.set_observer({}); }

  [[nodiscard]] const DatabaseModel& get_model() const { return model_; }
  DatabaseModel& get_model() { return model_; }
  [[nodiscard]] const history::PositionTimeline& get_committed_positions() const { return committed_positions_; }
  // Behind the committed positions while the log nodes have batches that the store lacks.
  [[nodiscard]] const history::PositionTimeline& get_stored_positions() const { return stored_positions_; }
  // Two log nodes have synced the batch. Unless `is_generation_open`, it must be committed already.
  void commit_batch(const SharedBytes& body, bool is_generation_open);
  // `take_batches` returns the batches that two members of a generation have synced before the root names it.
  void set_early_batch_source(std::function<std::vector<SharedBytes>(GenerationName)> take_batches) {
    take_early_batches_ = std::move(take_batches);
  }
  [[nodiscard]] bool has_opened_generation_in(Term term) const {
    return std::ranges::count(opened_generations_, term, &GenerationName::term) > 0;
  }
  [[nodiscard]] bool was_generation_opened(GenerationName name) const { return opened_generations_.contains(name); }
  [[nodiscard]] const Root& get_root() const { return root_; }
  // Returns the root without the checkpoints that a full store may have released.
  [[nodiscard]] Root get_intact_root() const;
  [[nodiscard]] const HistoryAuditor& get_history() const { return history_; }
  HistoryAuditor& get_history() { return history_; }
  Verdict& get_verdict() { return verdict_; }
  // Absent unless that checkpoint was published.
  [[nodiscard]] std::optional<Position> find_checkpoint_position(uint64_t checkpoint_id) const;
  // True if the record at `position` ends a lease that had not changed for its duration.
  [[nodiscard]] bool is_due_expiry(Position position) const;
  // A full store may release a lease without a log record, once its client ends it or it has passed its duration.
  void observe_end_request(LeaseId lease) { releasable_leases_.insert(lease); }
  void allow_lease_release();
  [[nodiscard]] bool may_be_released(LeaseId lease) const { return released_leases_.contains(lease); }
  // Those of the first checkpoint that knew `lease`. Null until there is one.
  [[nodiscard]] const std::set<PackId>* find_exported_packs(LeaseId lease) const;
  [[nodiscard]] const ClockTolerances& get_clock_tolerances() const { return clock_tolerances_; }
  ClockTolerances& get_clock_tolerances() { return clock_tolerances_; }
  // Of all tables in the newest checkpoint.
  [[nodiscard]] size_t count_runs() const;
  // Of the primary of the term before the root's.
  [[nodiscard]] const std::string& get_predecessor_address() const { return predecessor_address_; }
  // Describes an object or space that the collector has yet to reclaim. While its predecessor is down, a primary may
  // cut an idle log for good, so that some metadata is always within its retention time.
  [[nodiscard]] std::optional<std::string> find_garbage(bool is_predecessor_down) const;

 private:
  void observe_change(const std::string& key, const SharedBytes& previous, const SharedBytes& current);
  void observe_log_object(LogSlot slot, const SharedBytes& body);
  void commit_segment(const SharedBytes& body);
  // Adds the records that the model lacks, and compares the others with it.
  void commit_records(const Segment& segment);
  void commit_record(const LogRecord& record, const SegmentHeader& header);
  void observe_root(const std::string& body);
  void observe_generation(const LogGeneration& previous);
  void record_history_releases(const Root& previous);
  // True if the history has needed the object `key` within the last `max_age`.
  [[nodiscard]] bool was_in_history(const std::string& key, Duration max_age) const;
  void record_overdue_leases();
  void observe_deletion(const std::string& key);
  [[nodiscard]] std::set<LeaseId> list_live_exports() const;
  [[nodiscard]] bool is_pack_leased(PackId pack) const;
  [[nodiscard]] TimePoint get_time() const { return bucket_.get_executor().get_time(); }

  MemoryBucket& bucket_;
  Duration retention_;
  Verdict& verdict_;
  DatabaseModel model_;
  CheckpointAuditor checkpoints_;
  HistoryAuditor history_{verdict_};
  history::PositionTimeline committed_positions_;
  history::PositionTimeline stored_positions_;
  std::set<GenerationName> opened_generations_;
  std::function<std::vector<SharedBytes>(GenerationName)> take_early_batches_;
  std::map<Position, uint64_t> record_hashes_;
  std::map<Position, TimePoint> commit_times_;
  std::map<Position, uint64_t> send_times_ms_;
  ClockTolerances clock_tolerances_;
  LeaseId last_stored_lease_ = 0;
  std::set<LeaseId> releasable_leases_;
  std::set<LeaseId> released_leases_;
  std::map<LeaseId, std::set<PackId>> exported_packs_;
  std::map<std::string, uint64_t> attachment_sequences_;  // By the key of an imported pack.
  LogSlot next_slot_;
  std::map<LogSlot, SharedBytes> uncommitted_objects_;
  std::map<LogSlot, Position> segment_ends_{{LogSlot(), 0}};  // By the slot after the segment.
  std::map<uint64_t, std::string> needed_segments_;           // By sequence, from the log floor.
  Root root_;
  std::string root_backup_key_;                    // The newest one.
  std::vector<Position> checkpoint_positions_{0};  // By id.
  std::set<std::string> referenced_keys_;
  std::map<std::string, TimePoint> release_times_;
  std::map<std::string, TimePoint> history_release_times_;  // When the last history that needed it was replaced.
  std::string predecessor_address_;
  std::map<std::string, TimePoint> challenge_times_;  // When each object under challenges/ was created.
  TimePoint last_checkpoint_time_;
  TimePoint last_write_checkpoint_time_;  // When the checkpoint's position last advanced.
};

}  // namespace fstore::simulation
