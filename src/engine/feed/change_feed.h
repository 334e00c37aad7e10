// The change feed: the log as changes of named tables, from any position in the history. See journal/change-feed.md.
//
// It keeps nothing per consumer. The *tail* has the segments that this node has applied lately, and older ones come
// from the store. A node collects the tail only while it has consumers.
//
// Invariant: a batch has exactly the selected changes between the request's cursor and its own, which is applied.
#pragma once

#include <atomic>

#include "engine/feed/feed_waiters.h"
#include "engine/feed/history_streams.h"
#include "engine/feed/purge_check.h"

namespace fstore {

struct ChangeFeedOptions {
  size_t memory_limit_bytes = kGiB;  // Of the node.
  Duration min_retention = 30s;
};

// All its work runs on `executor`. The public methods are thread-safe.
class ChangeFeed {
 public:
  // A request works for at most this long, apart from its wait for new changes.
  static constexpr Duration kMaxScanDuration = 1s;

  ChangeFeed(Executor& executor, ObjectStore& store, RootTracker& roots, Engine& engine, ChangeFeedOptions options);

  void start();
  // Called after the engine has applied `segment`, in whole or in part, or has had it already.
  void add_applied_segment(const Segment& segment);
  Future<FeedBatch> read_changes(FeedRequest request);

 private:
  // No change between the request's cursor and `cursor` is selected.
  Task<FeedBatch> collect_batch(const FeedRequest& request, Position cursor);
  Task<> answer_request(FeedRequest request, Promise<FeedBatch> promise);
  // Sets a refusal if the node has not reached the cursor by the request's deadline, or has skipped it.
  Task<> wait_for_cursor(const FeedRequest& request, FeedBatch& batch);
  Task<> select_from_history(const FeedRequest& request, TimePoint deadline, FeedBatch& batch);
  Task<> refuse_purged_changes(const FeedRequest& request, FeedBatch& batch);
  [[nodiscard]] Position get_history_start() const;

  // Starts an empty tail at the applied position.
  void restart_tail();
  void discard_lost_tail();
  void append_to_tail(SharedBytes bytes);
  Task<> maintain_state();

  Executor& executor_;
  RootTracker& roots_;
  Engine& engine_;
  const size_t max_tail_bytes_;
  const Duration max_expired_chunk_age_;
  std::atomic<bool> has_tail_ = false;
  std::atomic<size_t> posted_bytes_ = 0;  // Of the segments that wait for `executor_`.
  std::optional<ChangeWindow> tail_;
  Signal tail_changed_;
  TimePoint request_time_ = kDistantPast;  // Of the last request.
  Signal request_started_;
  FeedWaiters waiters_;
  HistoryStreams history_;
  PurgeCheck purges_;
  TaskGroup requests_;
  TaskGroup tasks_;
};

}  // namespace fstore
