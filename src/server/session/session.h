#pragma once

#include <memory>
#include <optional>

#include "runtime/base/task_group.h"
#include "server/auth/login.h"
#include "server/resp/input_buffer.h"
#include "server/resp/output_buffer.h"
#include "server/session/connection_commands.h"
#include "server/session/pending_writes.h"
#include "server/session/read_prefetcher.h"
#include "server/session/session_reader.h"
#include "server/session/transaction_builder.h"

namespace fstore {

// The protocol state of one client: request bytes in, reply bytes out. It has no socket and no thread, and all its
// methods are called on the worker's executor.
//
// Requests execute strictly in order. Normally they do so inside receive_bytes(), in place; when one cannot finish, it
// and its successors stay in the input buffer and a coroutine continues. Only writes overlap: a write is submitted
// without waiting for earlier ones, and a read waits for all of them.
class Session {
 public:
  enum class State : uint8_t {
    kOpen,
    kClosed,       // The owner sends the remaining output and closes the connection.
    kReplicating,  // The owner sends the remaining output and passes the connection to the node.
  };

  // `on_change` is called when the output, the state or can_receive() may have changed. The owner also checks them
  // after each of its own calls. The callback may call consume_output(), but must not destroy the session.
  Session(SessionWorker& worker, Callback on_change);
  ~Session();

  // Adds the gets that receive_bytes() would execute first, if it were given `bytes` now.
  void add_gets(std::string_view bytes, GetBatch& gets) const;
  void receive_bytes(std::string_view bytes);
  // No more bytes will arrive. The complete requests are still answered.
  void close_input();
  // False while the owner should leave bytes in the socket.
  [[nodiscard]] bool can_receive() const;

  // The next contiguous reply bytes; empty if there are none.
  [[nodiscard]] std::string_view get_output() const { return output_.get_front(); }
  // `byte_count` is at most get_output().size(). The owner calls it after each send, also with 0.
  void consume_output(size_t byte_count);
  // The socket took fewer bytes than it was offered.
  void record_blocked_send() { overload_.record_blocked_send(input_.get_bytes().size()); }

  [[nodiscard]] State get_state() const;
  [[nodiscard]] const Login& get_login() const { return login_; }
  // This session's share of the BufferBudget.
  [[nodiscard]] size_t get_buffered_bytes() const { return account_.get_byte_count(); }

 private:
  // What the first unexecuted request waits for.
  enum class Blocker : uint8_t {
    kNone,
    kFairness,       // The batch has used its share of the thread.
    kCapacity,       // The output or the pending writes are at their limit.
    kEarlierWrites,  // This and the two above leave the request in the input buffer.
    kSlowRead,
    kPromotion,
    kLogin,
    kInfo,
    kChallenge,
  };
  struct Batch {
    TimePoint start_time;
    TimePoint arrival_time;   // Of the current request.
    uint64_t end_offset = 0;  // Of the current request in the input stream.
    size_t max_work_bytes = 0;
    size_t work_bytes = 0;
    bool refuses_reads = false;
  };
  struct SlowRead {
    CommandId command;
    OwnedArguments arguments;
    TimePoint arrival_time;
    std::shared_ptr<ReadPrefetcher::Prefetch> prefetch;  // May be null.
  };
  struct Multi {
    TransactionBuilder builder;
    bool is_aborted = false;
  };

  Blocker execute_batch(Batch batch);
  Blocker execute_requests(Batch& batch);
  [[nodiscard]] bool should_refuse_reads(const Batch& batch, const GetBatch& gets) const;
  void refuse_read();
  Blocker execute_request(Arguments arguments, Batch& batch);
  // These two reply with a refusal if they return false.
  bool authorize_request(const Command& command, Arguments arguments);
  bool check_anonymous_input(const ParseResult& parsed);
  // Applies a change of the user's entry, and returns whether there was one.
  bool refresh_login();
  Blocker execute_login(const Command& command, Arguments arguments);
  Blocker execute_read(const Command& command, Arguments arguments, Batch& batch);
  Blocker execute_identify(Arguments arguments);
  Blocker execute_control_command(const Command& command, Arguments arguments);
  Status execute_write(const Command& command, Arguments arguments);
  Status execute_transaction_command(const Command& command);
  void submit_write(TransactionBuilder& builder, std::optional<size_t> command_count);
  // Replies with an error, and aborts an open transaction.
  void reject_request(std::string_view reason, std::string_view code = "ERR");

  Task<> continue_execution();
  Batch start_next_batch(bool has_needed_only_cpu);
  Task<> complete_slow_read();
  Task<> complete_promotion();
  Task<> complete_info();
  Task<> complete_challenge();
  Task<> complete_login();
  Task<> deliver_write_replies();
  void prefetch_reads();

  [[nodiscard]] bool is_output_full() const;
  [[nodiscard]] bool is_at_capacity() const { return is_output_full() || writes_.is_full(); }
  // Where the next reply goes.
  std::string& get_reply_buffer() { return writes_.is_empty() ? output_.get_tail() : writes_.get_following_replies(); }
  ReplyWriter get_writer() { return {get_reply_buffer(), client_.protocol}; }
  void update_account();

  SessionWorker& worker_;
  Blocker blocker_ = Blocker::kNone;
  State final_state_ = State::kOpen;  // Takes effect once the earlier requests are answered.
  bool is_input_closed_ = false;
  OverloadDetector overload_;
  Login login_;
  InputBuffer input_;
  RequestParser parser_;
  OutputBuffer output_;
  PendingWrites writes_;
  std::unique_ptr<Multi> multi_;
  BufferBudget::Account account_;
  ClientState client_;
  std::unique_ptr<LoginRequest> login_request_;
  uint64_t anonymous_offset_ = 0;  // The stream offset at which the session became unauthenticated.
  SessionReader reader_;
  std::optional<SlowRead> slow_read_;
  std::optional<Task<std::string>> info_;
  std::optional<Future<ChallengeResponse>> challenge_response_;
  ReadPrefetcher prefetcher_;
  Callback on_change_;
  Signal capacity_changed_;
  TaskGroup tasks_;
};

}  // namespace fstore
