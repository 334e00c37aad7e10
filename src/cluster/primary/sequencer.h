#pragma once

#include <deque>
#include <list>
#include <map>

#include "admission/fair_semaphore.h"
#include "admission/tenant_registry.h"
#include "cluster/checkpoint/checkpoint_context.h"
#include "cluster/checkpoint/checkpoint_feedback.h"
#include "cluster/primary/deadline_tracker.h"
#include "cluster/primary/import_pack_checker.h"
#include "cluster/primary/log_clock.h"
#include "cluster/primary/log_writer.h"
#include "cluster/primary/overlay_shares.h"
#include "cluster/primary/transaction_preparation.h"
#include "cluster/replication/replica.h"

namespace fstore {

// Bounds the uncommitted records, behind which every new one waits: their bytes, and the time to apply them.
inline constexpr size_t kLogCapacityBytes = 32 * kMiB;

struct ClientWrite {
  ClientId client;
  Transaction transaction;
  Term term;  // See NodeApi::submit_write().
  TimePoint start_time;
  Position token;  // See NodeApi::submit_write().
  Promise<WriteResult> reply;
};

struct SequencerOptions {
  Duration write_timeout;
  size_t overlay_limit_bytes;
  CheckpointOptions checkpoint;
};

// Orders writes: it validates each against everything sequenced before it, appends it to the log, and replies once
// that is committed. A write that fails or changes nothing also waits for the next batch, empty if need be: it may
// reveal the effect of uncommitted records, and only that commit proves that no successor had changed the data.
//
// Each client's writes are sequenced in order by a task of its own, so whatever one waits for delays no other client:
// its share of the overlay, its tenant's turn in the log, the pages of a condition, the memory that the client's unsent
// old values hold, or a merge of its table.
class Sequencer {
 public:
  // The engine is at the writer's committed position.
  Sequencer(const Replica& replica, LogWriter& writer, CheckpointFeedback& feedback, TenantRegistry& tenants,
            FairSemaphore& log_capacity, const SequencerOptions& options);

  // The write timeout counts from `start_time`. `term` is only kept for a write that is returned.
  void submit_write(ClientId client, Transaction transaction, Promise<WriteResult> reply,
                    TimePoint start_time = get_current_time(), Term term = 0, Position token = 0);
  void set_overlay_limit(size_t byte_count);
  // The names after the next batch to commit, or null if it changes no schema.
  [[nodiscard]] const TableNames* find_batch_names() const;
  // Called after the engine has applied a committed batch.
  void reply_to_committed_writes();
  [[nodiscard]] bool has_unanswered_writes() const { return unanswered_count_ > 0 || expirer_bytes_ > 0; }
  // The sum of TransactionSize::overlay_bytes over all records of the term.
  [[nodiscard]] uint64_t get_sequenced_bytes() const { return sequenced_bytes_; }
  [[nodiscard]] const Leases& get_sequenced_leases() const { return *schema_.leases; }
  // Returns the writes that are not in the log yet, unanswered and in each client's order.
  std::vector<ClientWrite> take_unsequenced_writes();
  // At most `final_batch_count` batches can commit. Returns the writes that are certainly not applied, as above, and
  // replies to the others. The sequencer is not used afterwards.
  std::vector<ClientWrite> abort_writes(uint64_t final_batch_count);

  // For the RowExpirer.
  DeadlineTracker& get_deadlines() { return deadlines_; }
  // Reads the clock, and returns the log time of the next record.
  uint64_t update_time();
  [[nodiscard]] const LogClock& get_clock() const { return clock_; }
  [[nodiscard]] uint64_t get_logged_time_ms() const { return logged_time_ms_; }
  // Appends a record that only sets that time, unless one of the expirer's is uncommitted.
  void advance_log_time();
  // The newest committed versions of the rows have expired at that time. Returns false if the log, the overlay or the
  // table's merges have no capacity for their deletions.
  bool try_expire_rows(TableId table, std::vector<std::string> keys);

 private:
  using Reply = std::optional<Promise<WriteResult>>;  // Empty once sent.

  // Evaluates the conditions of a write while it waits behind others of its client.
  struct Prefetch {
    explicit Prefetch(Sequencer& sequencer) : conditions(sequencer.create_condition_reader()) {}

    ConditionReader conditions;
    TaskGroup task;
  };
  struct Write {
    Transaction transaction;
    Reply reply;
    RequestContext request;
    TransactionSize size;
    ClientId client = 0;
    TimePoint start_time;
    Term term = 0;
    Position token = 0;
    std::unique_ptr<Prefetch> prefetch;
    std::shared_ptr<MemoryReservation> copy_memory;  // For `size.copied_bytes`.

    [[nodiscard]] MemoryOwner get_memory_owner() const { return {client, request.tenant}; }
  };
  struct Client {
    ClientId id = 0;
    std::list<Write> writes;  // Not sequenced yet.
    bool is_waiting_for_checkpoint = false;
    std::optional<TenantId> overloading_tenant;  // During its overload, all writes of this client are treated alike.
  };
  // A tenant's writes are refused instead of waiting for a checkpoint, until both the time and a later checkpoint.
  struct Overload {
    TimePoint end_time;
    uint64_t checkpoint_id;
  };
  struct SequencedWrite {
    SequencedWrite() = default;
    SequencedWrite(Write&& sequenced_write, FairSemaphore::Permit&& permit)
        : write(std::move(sequenced_write)), log_permit(std::move(permit)) {}

    Write write;
    FairSemaphore::Permit log_permit;
    WriteResult result;
    uint64_t batch_index = 0;  // Of the batch whose commit releases the reply.
    LogRecord record;
    std::forward_list<std::string> buffers;
    std::optional<TableNames> names;  // After the record, if it changes the schema.
    bool has_deadlines = false;
    size_t expirer_bytes = 0;  // Not 0 for a record of the expirer.
  };
  // A validation that is current until the next suspension, and the right to append its record.
  struct Turn {
    FairSemaphore::Permit log_permit;
    Validation validation;
  };

  Task<> run_client(Client& client);
  Task<> wait_for_backlog_turn(const RequestContext& request);
  // These fail with the reason for which the client's first write is refused.
  Task<Status> sequence_first_write(Client& client);
  Task<Result<Turn>> validate_at_once(const Write& write, ConditionReader& conditions);
  Task<Result<Turn>> validate_in_slices(const Write& write, ConditionReader& conditions);
  Task<Status> fetch_condition_pages(const Client& client, ConditionReader& conditions) const;
  Task<Status> wait_for_tenant_sizes(TimePoint deadline) const;
  Task<Status> reserve_copied_bytes(Write& write, size_t byte_count) const;
  Task<Status> wait_for_credit(Client& client, std::optional<WriteCredits::Demand> demand);
  Task<Status> wait_for_checkpoint(Client& client, std::string_view reason, TimePoint wakeup_time = kNoDeadline);
  // A write that has failed needs no `overlay`.
  void append_write(Write&& write, Turn&& turn, std::optional<OverlayShares::Reservation>&& overlay);
  // Also sets the log time if that has advanced, and if the database has deadlines.
  Position append_record(const LogRecord& record);
  void append_expirer_record(LogRecord record, std::forward_list<std::string> buffers, size_t byte_count);

  [[nodiscard]] bool needs_first_credits(const LogRecord& record) const;
  [[nodiscard]] bool is_large(const Write& write) const;
  ConditionReader create_condition_reader();
  Task<> prefetch_conditions(const Write& write, ConditionReader& conditions);
  void restart_prefetches(Client& client);
  Task<> release_checkpointed_overlay();
  Task<> watch_waiting_writes();
  void find_overloading_tenants();
  void send_reply(Reply& reply, WriteResult&& result);
  [[nodiscard]] bool has_position(Position position) const;
  void take_write(Write& write, std::vector<ClientWrite>& output);
  void abandon_sequenced_write(SequencedWrite& sequenced, std::string reason);

  Replica replica_;
  LogWriter& writer_;
  CheckpointFeedback& feedback_;
  TenantView tenants_;
  Duration write_timeout_;
  CheckpointOptions checkpoint_options_;
  Reclaimer::Reader reader_;
  ImportPackChecker pack_checker_;

  Schema schema_;  // After all sequenced writes.
  RowIndex uncommitted_rows_;
  RowVersions row_versions_;
  DeadlineTracker deadlines_;
  uint64_t logged_time_ms_;
  LogClock clock_{logged_time_ms_};
  WriteTime time_{logged_time_ms_};
  size_t expirer_bytes_ = 0;  // Of its uncommitted records.

  OverlayShares overlay_shares_;
  FairSemaphore& log_capacity_;
  FairSemaphore preparation_turn_{"the validation of large transactions", 1};
  FairSemaphore backlog_turn_{"the sequencing of queued writes", 1};
  TransactionPreparation* preparation_ = nullptr;
  std::map<TenantId, Overload> overloading_tenants_;

  std::map<ClientId, Client> clients_;
  std::deque<SequencedWrite> sequenced_;                                        // In position order.
  std::deque<std::pair<Position, OverlayShares::Reservation>> uncheckpointed_;  // The same.
  uint64_t sequenced_bytes_ = 0;
  size_t unanswered_count_ = 0;
  Signal checkpoint_waiters_;
  Signal preparation_ended_;
  TaskGroup client_tasks_;
  TaskGroup tasks_;
};

}  // namespace fstore
