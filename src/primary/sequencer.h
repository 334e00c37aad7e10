#pragma once

#include <deque>
#include <map>

#include "primary/log_publisher.h"
#include "primary/log_writer.h"
#include "primary/transaction_validator.h"
#include "replication/replica.h"

namespace fstore {

// Orders writes: it validates each against everything sequenced before it, appends it to the log, and replies once
// that is committed. A failed validation also waits for the next segment, empty if need be: it may reveal the effect
// of uncommitted records, and only that commit proves that no successor had changed the data.
//
// A write whose condition needs a page from the store steps aside, along with its client's later writes.
class Sequencer {
 public:
  // The engine is at the writer's committed position.
  Sequencer(const Replica& replica, LogWriter& writer, LogPublisher& publisher, Duration write_timeout,
            size_t overlay_limit_bytes);

  void submit_write(ClientId client, Transaction transaction, Promise<WriteResult> reply);
  // Called after the engine has applied a committed segment.
  void reply_to_committed_writes();
  [[nodiscard]] bool has_unanswered_writes() const { return unanswered_count_ > 0; }
  // Replies to every write. The sequencer is not used afterwards.
  void abort_writes(const std::string& new_primary_address);

 private:
  struct Write {
    ClientId client;
    Transaction transaction;
    std::optional<Promise<WriteResult>> reply;  // Empty once sent.
    TimePoint deadline;
    size_t byte_count;  // An estimate of what it adds to the overlay.
    LogRecord record;   // Set by sequencing, like the next three.
    std::forward_list<std::string> buffers;
    WriteResult result;
    uint64_t sequence = 0;  // Of the segment whose commit releases the reply.
  };

  Task<> run_queue();
  Task<> run_suspended_client(ClientId client);
  Task<> expire_writes();
  Task<> wait_for_room();
  [[nodiscard]] bool has_room();
  [[nodiscard]] bool has_overlay_room();
  void refuse_queue_if_overloaded();
  bool try_sequence(Write& write, PageLoader& loader);
  void prefetch_conditions(const Write& write);
  void share_table_names();
  void send_reply(Write& write, WriteResult result);
  void refuse_write(Write& write, std::string reason);
  void abandon_sequenced_write(Write& write, std::string reason);

  Replica replica_;
  LogWriter& writer_;
  LogPublisher& publisher_;
  Duration write_timeout_;
  size_t overlay_limit_bytes_;
  Reclaimer::Reader reader_;

  Schema schema_;                      // After all sequenced writes.
  uint64_t shared_checkpoint_id_ = 0;  // That of the snapshot from which schema_.names last descended.
  RowIndex uncommitted_rows_;
  std::deque<Write> queue_;
  std::map<ClientId, std::deque<Write>> suspended_;
  std::deque<Write> sequenced_;  // In position order.
  size_t unsequenced_bytes_ = 0;
  size_t sequenced_bytes_ = 0;
  size_t unanswered_count_ = 0;
  bool is_overloaded_ = false;  // New writes are refused until the overlay has room.
  Signal submitted_;
  Signal committed_;
  TaskGroup tasks_;
};

}  // namespace fstore
