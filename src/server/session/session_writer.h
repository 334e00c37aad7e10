#pragma once

#include <memory>

#include "admission/memory_reservation.h"
#include "server/resp/reply_writer.h"
#include "server/session/connection_commands.h"
#include "server/session/pending_writes.h"
#include "server/session/reply_queue.h"
#include "server/session/session_context.h"
#include "server/session/transaction_builder.h"

namespace fstore {

// The open transaction of one session, its writes that await their replies, and the memory of both.
class SessionWriter {
 public:
  SessionWriter(SessionWorker& worker, const ClientState& client)
      : worker_(worker), client_(client), memory_(worker.reads.memory) {}

  // Precedes execute_write(). After a failure, wait_for_memory() lets the next call succeed, unless it times out.
  [[nodiscard]] bool try_reserve_memory(const Command& command, Arguments arguments, MemoryOwner owner);
  Task<bool> wait_for_memory(MemoryOwner owner, TimePoint arrival_time);
  // Until when the next request may wait for memory, if it is a write. All its waits count toward the write timeout.
  [[nodiscard]] TimePoint get_memory_deadline(TimePoint arrival_time) const;
  // The next request has waited for memory since `wait_start_time`, and is refused if `is_refused`.
  void record_memory_wait(TimePoint wait_start_time, TimePoint arrival_time, bool is_refused);
  // After each request of the session.
  void reset_memory_wait() { memory_wait_duration_ = {}; }
  // For CommandGroup::kWrite and kTransaction. On failure they write nothing, and the caller rejects the request.
  Status execute_write(const Request& request, ReplyWriter writer);
  Status execute_transaction_command(const Request& request, ReplyWriter writer);

  [[nodiscard]] bool is_in_transaction() const { return multi_ != nullptr; }
  // Makes the EXEC of an open transaction fail.
  void abort_transaction();
  // For an open transaction, whose queued commands were checked against the previous rights.
  void record_rights_change() { multi_->have_rights_changed = true; }
  // Precedes EXEC. Aborts an open transaction that has a command which `permissions` no longer allow.
  void authorize_transaction(const Permissions& permissions);

  PendingWrites& get_pending_writes() { return writes_; }
  [[nodiscard]] const PendingWrites& get_pending_writes() const { return writes_; }
  // Moves the replies of the writes that have finished, and their memory. Returns the highest position in them, or 0.
  Position move_replies(ReplyQueue& replies);
  // After the transaction or the pending writes have changed.
  void update_memory();
  void move_writes_to_output_share() {
    if (!is_in_transaction()) memory_.try_move_to_output_share();
  }
  [[nodiscard]] const MemoryUsage& get_memory_usage() const { return memory_.get_usage(); }
  // Before the session is destroyed. The node still holds the pending writes, so their memory stays reserved.
  void detach_writes();

 private:
  struct Multi {
    TransactionBuilder builder;
    bool is_aborted = false;
    bool have_rights_changed = false;
  };

  [[nodiscard]] size_t get_memory_bytes() const;
  [[nodiscard]] TimePoint get_start_time(TimePoint arrival_time) const {
    return writes_.get_start_time(arrival_time) - memory_wait_duration_;
  }
  void submit_write(TransactionBuilder& builder, TimePoint arrival_time, Position token = 0);

  SessionWorker& worker_;
  const ClientState& client_;
  PendingWrites writes_;
  std::unique_ptr<Multi> multi_;
  MemoryReservation memory_;
  size_t required_bytes_ = 0;                        // By the command that waits for memory.
  MemoryReservation granted_{worker_.reads.memory};  // For that command.
  Duration memory_wait_duration_{};                  // Of the next request.
};

}  // namespace fstore
