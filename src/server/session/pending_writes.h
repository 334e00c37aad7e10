#pragma once

#include <list>
#include <optional>
#include <string>

#include "cluster/primary/write.h"
#include "runtime/base/future.h"
#include "server/session/reply_queue.h"
#include "server/session/session_context.h"
#include "server/session/write_replies.h"

namespace fstore {

// The submitted writes of one session that await their replies, oldest first.
class PendingWrites {
 public:
  // `tenant` is that of its first table, whose counters it adds to. It is empty if it names no table.
  void add_write(Future<WriteResult> result, ReplyFormat format, size_t byte_count, std::string tenant,
                 TimePoint start_time);

  // From when the timeout counts for a write that is submitted now. Its wait behind writes that have failed is
  // included, so that a pipeline fails after one timeout. Its wait behind those that have committed is not.
  [[nodiscard]] TimePoint get_start_time(TimePoint arrival_time) const;
  // A write whose timeout counted from `start_time` has failed now.
  void record_failure(TimePoint start_time) {
    failure_start_time_ = start_time;
    failure_end_time_ = get_current_time();
  }

  [[nodiscard]] bool is_empty() const { return writes_.empty(); }
  // The session then executes no further request.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] size_t get_memory_bytes() const {
    return is_empty() ? 0 : byte_count_ + writes_.back().following_replies.size();
  }

  // The remaining methods require !is_empty().
  // Holds the replies, such as QUEUED, that are known already but must follow that of the newest write.
  std::string& get_following_replies() { return writes_.back().following_replies; }
  Future<WriteResult>& get_oldest_result() { return writes_.front().result; }
  // Requires that the oldest result is ready. Returns the position in the reply, or 0.
  Position move_oldest_reply(ReplyQueue& replies, SessionWorker& worker);
  // The same for a client that has gone.
  void discard_oldest_reply(SessionWorker& worker);

 private:
  struct Write {
    Future<WriteResult> result;
    ReplyFormat format;
    size_t byte_count;  // Includes the following replies, unless it is the newest write.
    std::string tenant;
    TimePoint start_time;
    std::string following_replies;
    TimePoint submit_time = get_current_time();
  };

  void remove_oldest_write(const WriteResult& result, SessionWorker& worker);

  std::list<Write> writes_;
  size_t byte_count_ = 0;
  size_t value_count_ = 0;  // See ReplyFormat.
  // Of the last answered write, if it has failed.
  TimePoint failure_start_time_ = kDistantPast;
  TimePoint failure_end_time_ = kDistantPast;
};

}  // namespace fstore
