// The part of the change feed that comes from the store. Used on one executor.
#pragma once

#include <list>
#include <map>

#include "engine/core/engine.h"
#include "engine/feed/adopted_checkpoints.h"
#include "storage/metadata/log_cursor.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// A *stream* reads the stored log into a window, a little ahead of the requests that use it. Streams are a cache:
// consumers at nearby positions share one, and a request that finds none starts one at the closest known point.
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

    ChangeWindow window;
    Position first_needed_position = UINT64_MAX;  // The changes up to it are skipped.
    Position last_needed_position = 0;            // It reads ahead of this,
    Position max_position = 0;                    // but not beyond this.
    Position wakeup_position = UINT64_MAX;        // The lowest cursor of the requests that wait for `progress`.
    size_t waiter_count = 0;
    TimePoint use_time;
    Status status;
    Signal progress;
    Signal demand;
    TaskGroup task;
  };

  // Returns null if there are too many streams, and all are in use.
  Result<Stream*> find_or_start_stream(Position cursor);
  bool try_make_room();
  Task<> run_from_catalog(Stream& stream, Root checkpoint_root);
  Task<> run_stream(Stream& stream, LogSlot slot);
  [[nodiscard]] ReadAheadOptions get_read_ahead_options() const;
  // Returns for how long the stream has to pause.
  Duration charge_read(size_t byte_count);
  void add_resume_point(const Stream& stream, LogSlot next_slot);

  ObjectStore& store_;
  RootTracker& roots_;
  Engine& engine_;
  size_t read_ahead_bytes_;
  double credit_bytes_ = 0;
  TimePoint credit_time_ = kDistantPast;
  uint64_t credited_log_bytes_ = 0;
  AdoptedCheckpoints checkpoints_;
  std::map<Position, ResumePoint> resume_points_;
  std::list<Stream> streams_;
};

}  // namespace fstore
