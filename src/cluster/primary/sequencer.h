#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/checkpoint/write_credits.h"
#include "cluster/primary/import_pack_checker.h"
#include "cluster/primary/import_preparation.h"
#include "cluster/primary/log_publisher.h"
#include "cluster/primary/log_writer.h"
#include "cluster/primary/transaction_validator.h"
#include "cluster/replication/replica.h"

namespace fstore {

struct SequencerOptions {
  Duration write_timeout;
  size_t overlay_limit_bytes;
  size_t import_slice_table_count;
};

// Orders writes: it validates each against everything sequenced before it, appends it to the log, and replies once
// that is committed. A failed validation also waits for the next segment, empty if need be: it may reveal the effect
// of uncommitted records, and only that commit proves that no successor had changed the data.
//
// A write whose condition needs a page from the store is suspended, along with its client's later writes. So is a
// write to a table that has used its credit, which is then *throttled*, and an import while it is checked.
class Sequencer {
 public:
  // The engine is at the writer's committed position.
  Sequencer(const Replica& replica, LogWriter& writer, LogPublisher& publisher, WriteCredits& credits,
            const SequencerOptions& options);

  void submit_write(ClientId client, Transaction transaction, Promise<WriteResult> reply);
  // The names after the segment that is being committed, or null if it changes no schema.
  [[nodiscard]] const TableNames* find_committed_names() const;
  // Called after the engine has applied a committed segment.
  void reply_to_committed_writes();
  [[nodiscard]] bool has_unanswered_writes() const { return unanswered_count_ > 0; }
  // Replies to every write. The sequencer is not used afterwards.
  void abort_writes();

 private:
  struct Write {
    ClientId client;
    Transaction transaction;
    std::optional<Promise<WriteResult>> reply;  // Empty once sent.
    TimePoint deadline;
    size_t byte_count;  // An estimate of what it adds to the overlay.
    LogRecord record;   // Set by sequencing, like the next four.
    std::forward_list<std::string> buffers;
    std::optional<TableNames> names;  // After the record, if it changes the schema.
    WriteResult result;
    uint64_t sequence = 0;  // Of the segment whose commit releases the reply.
    std::string missing_packs_error;
  };

  enum class Attempt : uint8_t { kConsumed, kMissingPages, kThrottled };

  Task<> run_queue();
  Task<> run_suspended_client(ClientId client);
  Task<> fetch_condition_pages(Write& write, ConditionReader& conditions);
  Task<> check_import_packs(Write& write);
  Task<> sequence_large_import(Write& write);
  Task<> expire_writes();
  Task<> wait_for_capacity();
  [[nodiscard]] bool has_capacity();
  [[nodiscard]] bool has_overlay_capacity();
  void refuse_queue_if_overloaded();
  void refuse_throttled_writes_if_many();
  Attempt try_sequence(Write& write, ConditionReader& conditions, ImportPreparation* import = nullptr);
  [[nodiscard]] bool is_large_import(const Write& write) const;
  ConditionReader create_condition_reader();
  // For a write that waits behind another of its client. `write` need not outlive the first suspension.
  Task<> prefetch_conditions(const Write& write);
  void send_reply(Write& write, WriteResult result);
  void refuse_write(Write& write, std::string reason);
  void abandon_sequenced_write(Write& write, std::string reason);

  Replica replica_;
  LogWriter& writer_;
  LogPublisher& publisher_;
  WriteCredits& credits_;
  Duration write_timeout_;
  size_t overlay_limit_bytes_;
  size_t import_slice_table_count_;
  Reclaimer::Reader reader_;
  ImportPackChecker pack_checker_;

  Schema schema_;  // After all sequenced writes.
  RowIndex uncommitted_rows_;
  RowVersions row_versions_;
  std::deque<Write> queue_;
  std::map<ClientId, std::deque<Write>> suspended_;
  std::set<ClientId> throttled_clients_;                 // Suspended until the credits change.
  TimePoint throttled_refusal_end_time_ = kDistantPast;  // Until then throttled writes are refused instead.
  std::deque<Write> sequenced_;                          // In position order.
  size_t unsequenced_bytes_ = 0;
  size_t sequenced_bytes_ = 0;
  size_t unanswered_count_ = 0;
  bool is_overloaded_ = false;               // New writes are refused until the overlay has space.
  std::optional<ImportPreparation> import_;  // One at a time.
  Signal submitted_;
  Signal committed_;
  TaskGroup tasks_;
};

}  // namespace fstore
