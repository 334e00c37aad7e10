#pragma once

#include <map>

#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "storage/format/log_generation.h"

namespace fstore {

// A cut that commits on log nodes is applied before the store has the log up to it, and its checkpoint has to wait for
// that. Cuts are named by the sequence that follows them. Thread-safe.
class StoredCuts {
 public:
  // The cuts up to `sequence` get no checkpoints of their own: they were applied from the batches of an earlier term,
  // which a takeover may have stored without them. Called before the checkpointer starts.
  void skip_cuts(uint64_t sequence) { last_skipped_sequence_ = sequence; }
  [[nodiscard]] bool is_skipped(uint64_t sequence) const { return sequence <= last_skipped_sequence_; }

  // Called before the cut commits.
  void add_cut(uint64_t sequence, BatchCursor cursor) {
    const MutexLock lock(mutex_);
    cursors_[sequence] = cursor;
  }
  // The store has all segments before `sequence`.
  void mark_stored(uint64_t sequence) {
    stored_sequence_ = sequence;
    changed_.notify_all();
  }
  // Returns the cut's cursor, and forgets earlier cuts. For a cut that was applied from the store, it returns `cursor`
  // at once: the root may still name an earlier term's generation, whose members have trimmed up to there.
  Task<BatchCursor> wait_until_stored(uint64_t sequence, BatchCursor cursor) {
    {
      const MutexLock lock(mutex_);
      cursors_.erase(cursors_.begin(), cursors_.lower_bound(sequence));
      if (!cursors_.contains(sequence)) co_return cursor;
      cursor = cursors_.at(sequence);
    }
    while (true) {
      const uint64_t generation = changed_.get_generation();
      if (stored_sequence_ >= sequence) co_return cursor;
      co_await changed_.wait_for_change(generation);
    }
  }

 private:
  uint64_t last_skipped_sequence_ = 0;
  Mutex mutex_;
  std::map<uint64_t, BatchCursor> cursors_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint64_t> stored_sequence_ = 0;
  Signal changed_;
};

}  // namespace fstore
