// The part of the change feed that comes from the store. Used on one executor.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "admission/fair_semaphore.h"
#include "engine/core/engine.h"
#include "engine/feed/adopted_checkpoints.h"
#include "storage/metadata/log_cursor.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// A *stream* reads the stored log into a window, a little ahead of the requests that use it. Streams are a cache:
// consumers at nearby positions share one, and a request that finds none starts one at the closest known point.
//
// Each stream belongs to a tenant. Tenants share the streams, and the rate at which these read, by max-min fairness.
class HistoryStreams {
 public:
  // All streams together read about `read_ahead_bytes` ahead.
  HistoryStreams(ObjectStore& store, RootTracker& roots, Engine& engine, size_t read_ahead_bytes)
      : store_(store), roots_(roots), engine_(engine), read_ahead_bytes_(read_ahead_bytes) {}

  // Runs for the lifetime of the node.
  Task<> follow_checkpoints();
  // Advances `batch`, whose cursor is in the history of the newest root, towards `max_position`, which is applied. It
  // may also return without progress, at the latest at `deadline`.
  Task<Status> select_changes(const FeedRequest& request, Position max_position, TimePoint deadline, FeedBatch& batch);
  // Called periodically.
  void remove_unused_state();

 private:
  // Where a stream has been, and another can start.
  struct ResumePoint {
    LogSlot next_slot;
    TableNamesById names;
    TimePoint creation_time;
  };

  struct Stream {
    Stream(Position position, TableNamesById names) : window(position, std::move(names)) {}

    void assign_to_tenant(const FeedRequest& request);

    ChangeWindow window;
    size_t unmarked_bytes = 0;         // Of the segments since its last resume point.
    std::optional<LogSlot> next_slot;  // Set once it has read a segment.
    bool is_last_segment_large = false;
    RequestContext owner;
    TimePoint assignment_time;
    Position first_needed_position = UINT64_MAX;  // The changes up to it are skipped.
    Position last_needed_position = 0;            // It reads ahead of this,
    Position max_position = 0;                    // but not beyond this.
    Position wakeup_position = UINT64_MAX;        // The lowest cursor of the requests that wait for `progress`.
    size_t waiter_count = 0;
    TimePoint use_time;
    Status status;
    Signal progress;
    Signal demand;
    std::optional<FairSemaphore::Permit> large_read_permit;
    TaskGroup task;
  };

  // A request keeps it while it waits, even if it is evicted.
  using StreamPointer = std::shared_ptr<Stream>;

  // Returns null if none has become available in the request's turn.
  Task<Result<StreamPointer>> wait_for_stream(const FeedRequest& request, Position cursor, TimePoint deadline);
  // Returns null if a new stream is needed, and the request has no turn or no right to one.
  Result<StreamPointer> find_or_start_stream(const FeedRequest& request, Position cursor, bool has_turn);
  [[nodiscard]] size_t count_streams(TenantId tenant) const;
  [[nodiscard]] bool can_evict(const Stream& stream, TenantId tenant) const;
  bool try_make_room(TenantId tenant);
  [[nodiscard]] size_t get_window_bytes() const;
  // Empties the least recently used windows other than that of `kept_stream`, until all fit in their budget.
  void limit_windows(const Stream& kept_stream);
  Task<> run_from_catalog(Stream& stream, Root checkpoint_root);
  [[nodiscard]] bool should_read_segment(const Stream& stream) const;
  Task<> run_stream(Stream& stream, LogSlot slot);
  void add_segment(Stream& stream, const Segment& segment, LogSlot slot, LogSlot next_slot);
  [[nodiscard]] ReadAheadOptions get_read_ahead_options(Stream& stream);
  Task<> wait_for_large_read(Stream& stream);
  // Returns for how long the stream has to pause.
  Duration charge_read(size_t byte_count);
  void add_resume_point(Stream& stream, LogSlot next_slot);

  ObjectStore& store_;
  RootTracker& roots_;
  Engine& engine_;
  size_t read_ahead_bytes_;
  double credit_bytes_ = 0;
  TimePoint credit_time_ = kDistantPast;
  uint64_t credited_log_bytes_ = 0;
  AdoptedCheckpoints checkpoints_;
  std::map<Position, ResumePoint> resume_points_;
  FairSemaphore start_turns_{"the history", 1};
  FairSemaphore large_reads_{"the history", 1};
  FairSemaphore decoding_turns_{"the history", 1};  // A turn includes its pause.
  std::vector<StreamPointer> streams_;
};

}  // namespace fstore
