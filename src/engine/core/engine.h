#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <memory>

#include "engine/core/adoption_plan.h"
#include "engine/core/adoption_statistics.h"
#include "engine/core/expiry_clock.h"
#include "engine/core/expiry_statistics.h"
#include "engine/core/key_sampler.h"
#include "engine/core/segment_application.h"
#include "engine/core/snapshot.h"
#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"
#include "storage/format/root.h"

namespace fstore {

// Owns the current snapshot. Log application and adoption replace it under the writer lock; getting it never takes
// that lock, or any other. It does no I/O. All methods are thread-safe.
class Engine {
 public:
  // `clock` times the locked step of adoption.
  Engine(Reclaimer& reclaimer, const Executor& clock) : reclaimer_(reclaimer), clock_(clock) {}

  // For readers. Valid until the caller's ReadSection closes. Null until the first certify_freshness() is reached,
  // because a node that has not found the end of the log could serve less than it did before a restart.
  [[nodiscard]] const Snapshot* get_readable_snapshot() const { return readable_; }
  // Notified after each publication of a snapshot.
  Signal& get_publication_signal() { return published_; }
  // Notified only after those that have another checkpoint or a new cut, which are far rarer.
  Signal& get_checkpoint_signal() { return checkpoint_changed_; }
  // Notified only after those that have a newer bound of freshness.
  Signal& get_freshness_signal() { return freshness_changed_; }

  // For the node's own components. Null before the first restart_from_checkpoint().
  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot() const;

  // Those of the current snapshot's position. Requires that there is one.
  [[nodiscard]] std::shared_ptr<const Leases> get_leases() const { return get_snapshot()->leases; }

  // Replaces the whole state with a complete catalog, unless the log is already applied up to its checkpoint.
  bool restart_from_checkpoint(const Catalog& catalog);

  // Applies a committed segment or batch as far as it continues the log, and ignores what is applied already.
  // Fails with kPreconditionFailed if earlier segments are missing.
  Status apply_segment(const Segment& segment);
  // Does a slice of the work of apply_segment() in advance, and returns true once none is left. The progress is kept
  // for any caller. A primary passes the `names` after the segment, which it has from validating the records.
  bool stage_segment_slice(const std::shared_ptr<const Segment>& segment, const TableNames* names, size_t max_cost);

  // The store is known to have the log up to this position.
  [[nodiscard]] Position get_stored_position() const { return stored_position_; }
  void note_stored_position(Position position);

  // Each bound is attached to snapshots once its position is applied.
  void certify_freshness(const Freshness& freshness);

  // The second phase of adoption. Fails with kPreconditionFailed, and changes nothing, if the log is not applied up
  // to the plan's checkpoint, that checkpoint is not newer, or another was installed since the plan was prepared.
  Status commit_adoption(AdoptionPlan plan);

  [[nodiscard]] const AdoptionStatistics& get_adoption_statistics() const { return statistics_; }
  [[nodiscard]] const BackgroundTimes& get_background_times() const { return background_times_; }
  BackgroundTimes& get_background_times() { return background_times_; }
  [[nodiscard]] uint64_t get_applied_log_bytes() const { return applied_log_bytes_; }
  KeySampler& get_key_sampler() { return key_sampler_; }

  // Called before a snapshot passes the positions that they skip. The list only grows, so a shorter one is ignored.
  void set_origins(const std::vector<CopyOrigin>& origins);

  // It gets a reading before each certify_freshness().
  ExpiryClock& get_expiry_clock() { return expiry_clock_; }
  ExpiryStatistics& get_expiry_statistics() { return expiry_statistics_; }

 private:
  static Status validate_plan(const AdoptionPlan& plan, const Snapshot& snapshot);
  // Returns the previous snapshot, like publish_snapshot().
  std::shared_ptr<const Snapshot> finish_application() ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);
  void start_memtable(Snapshot& snapshot) ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);
  // Returns the previous snapshot, which the caller passes to finish_publication() once it has released the lock.
  [[nodiscard]] std::shared_ptr<const Snapshot> publish_snapshot(std::shared_ptr<Snapshot> snapshot)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);
  void finish_publication(std::shared_ptr<const Snapshot> previous) ABSL_LOCKS_EXCLUDED(writer_mutex_);

  Mutex origins_mutex_;
  std::list<std::vector<CopyOrigin>> origin_versions_{1};  // Guarded by origins_mutex_. Readers may use any of them.
  std::atomic<const std::vector<CopyOrigin>*> origins_ = &origin_versions_.back();
  ExpiryClock expiry_clock_;
  KeySampler key_sampler_;
  Reclaimer& reclaimer_;
  const Executor& clock_;
  alignas(64) std::atomic<const Snapshot*> readable_ = nullptr;
  std::atomic<const Snapshot*> newest_ = nullptr;  // current_, for threads that do not hold the writer lock.

  alignas(64) Mutex writer_mutex_;
  std::shared_ptr<const Snapshot> current_ ABSL_GUARDED_BY(writer_mutex_);
  std::shared_ptr<Memtable> active_memtable_ ABSL_GUARDED_BY(writer_mutex_);       // The first memtable of current_.
  std::optional<SegmentApplication> application_ ABSL_GUARDED_BY(writer_mutex_);   // Of the next segment.
  std::deque<PositionBound> pending_acknowledged_ ABSL_GUARDED_BY(writer_mutex_);  // Bounds above the applied position.
  std::deque<PositionBound> pending_servable_ ABSL_GUARDED_BY(writer_mutex_);

  Signal published_;
  Signal checkpoint_changed_;
  Signal freshness_changed_;
  std::atomic<bool> has_unsignaled_freshness_ = false;
  std::atomic<Position> stored_position_ = 0;
  AdoptionStatistics statistics_;
  ExpiryStatistics expiry_statistics_;
  BackgroundTimes background_times_;
  std::atomic<uint64_t> applied_log_bytes_ = 0;
};

}  // namespace fstore
