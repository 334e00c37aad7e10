#pragma once

#include <optional>

#include "server/auth/login.h"
#include "server/session/connection_commands.h"
#include "server/session/diagnostic_commands.h"
#include "server/session/log_wait_command.h"
#include "server/session/sentinel_reply.h"
#include "server/session/sentinel_subscriber.h"
#include "server/session/session_reader.h"
#include "server/session/session_writer.h"

namespace fstore {

enum class SessionState : uint8_t {
  kOpen,
  kClosed,       // The owner sends the remaining output and closes the connection.
  kReplicating,  // The owner sends the remaining output and passes the connection to the node.
  kLinking,      // The owner sends the remaining output and passes the connection to a LinkSession.
};

// The arguments of LINK.
struct LinkRequest {
  size_t reader_index = 0;  // Modulo the number of readers.
  size_t max_window_bytes = 0;
  std::shared_ptr<ClientEntry> client;
};

// Authorizes and executes the requests of one session, and appends their replies in order. Only writes overlap: a write
// is submitted without waiting for earlier ones, and a read waits for all of them.
class CommandExecutor {
 public:
  // What a request that could not finish waits for.
  enum class Wait : uint8_t { kNone, kEarlierWrites, kWriteMemory, kRead, kOperation };

  // `on_change` is called after replies to writes were appended, and periodically during a long wait of a read.
  // It continues `previous`, which is_movable(), unless that is null.
  CommandExecutor(SessionWorker& worker, ReplyQueue& replies, Callback on_change, const CommandExecutor* previous);

  // Gives a string command the table of the session's user and database, and what else its read needs. Every earlier
  // AUTH and SELECT has executed.
  void resolve_table(Request& request) const {
    if (!request.is_string_command()) return;
    request.read.table = login_.get_permissions().get_string_tables()[request.call_database.value_or(client_.database)];
    request.read.cursors = &worker_.context.scan_cursors;
  }
  // These two need an open ReadSection. `now` is a clock reading from the start of the turn. After a result other than
  // kNone, the caller defers the request, passes a read and `lookup` to SessionReader::start_read(), and calls wait().
  Wait try_execute(Request& request, FirstLookup& lookup, TimePoint now);
  Wait try_execute(DeferredRequest& deferred, FirstLookup& lookup, TimePoint now);
  // Returns nothing if the request is to be executed again. Otherwise it has its reply, and the result is the size of
  // that if it is a read's.
  Task<std::optional<size_t>> wait(Wait reason, DeferredRequest& deferred);

  // Replies with an error, and aborts an open transaction.
  void reject_request(std::string_view reason, std::string_view code = "ERR");
  // Replies with an error, after which the session closes.
  void close_session(std::string_view reason, std::string_view code);
  // True if the client's library recovers from the `refusal` of `request` only on a new connection.
  [[nodiscard]] bool needs_reconnection(const Request& request, Refusal refusal) const;
  // Applies a change of the user's entry, and returns whether there was one.
  bool refresh_login();
  // Continues as `login` with `protocol`. Fails unless the earlier requests have left nothing open.
  [[nodiscard]] bool try_rebind(const Login& login, Protocol protocol, ClientId routed_id);

  // The connection exceeds --max-clients. It is closed unless is_operator_request() holds for its first request, apart
  // from AUTH and INFO. It then no longer counts toward that limit.
  void restrict_to_operators() { is_restricted_ = true; }
  [[nodiscard]] bool is_restricted() const { return is_restricted_; }
  // True if the client would keep sending its writes to a stopping node, until that exits.
  [[nodiscard]] bool should_disconnect_writer() const { return should_disconnect_writer_; }
  [[nodiscard]] bool expects_closing_notice() const { return client_.is_python_client; }

  // Takes effect once the earlier requests are answered.
  [[nodiscard]] SessionState get_final_state() const { return final_state_; }
  [[nodiscard]] ChannelKind get_channel_kind() const { return channel_kind_; }
  [[nodiscard]] const LinkRequest& get_link_request() const { return *link_request_; }
  [[nodiscard]] const Login& get_login() const { return login_; }
  ClientEntry& get_client_entry() { return *client_entry_; }
  SessionReader& get_reader() { return reader_; }
  [[nodiscard]] const SessionReader& get_reader() const { return reader_; }
  SessionWriter& get_writer() { return writer_; }
  [[nodiscard]] const SessionWriter& get_writer() const { return writer_; }
  [[nodiscard]] bool is_movable() const {
    return final_state_ == SessionState::kOpen && login_.is_authenticated() && !writer_.is_in_transaction() &&
           !has_pending_writes() && !reader_.get_session().is_in_snapshot() && !subscriber_;
  }
  [[nodiscard]] bool has_pending_writes() const { return !writer_.get_pending_writes().is_empty(); }

  [[nodiscard]] MemoryOwner get_memory_owner(TenantId tenant = kNoTenant) const { return {client_.id, tenant}; }
  // For a request whose first argument is `table`.
  [[nodiscard]] MemoryOwner get_memory_owner(std::string_view table) const;

 private:
  // Returns false after it has rejected the request.
  bool authorize_request(const Request& request);
  bool admit_restricted_request(const Request& request);
  void reject_for_client_limit();
  Wait execute_read(Request& request, FirstLookup& lookup, TimePoint now);
  Wait execute_write(const Request& request);
  Wait execute_login(const Request& request);
  Wait execute_control_command(const Request& request);
  Wait execute_replicate(Arguments arguments);
  Wait execute_link(Arguments arguments);
  Wait execute_identify(Arguments arguments);
  Wait execute_log_read(Arguments arguments);
  Wait execute_sentinel(Arguments arguments);
  Wait execute_subscriber_command(const Request& request);
  void deliver_messages(std::string_view bytes);
  Wait start_operation(Task<> operation);
  void publish_names() { client_entry_->set_names(client_.name, login_.get_user_name()); }
  void reject_if_failed(const Status& status);

  Task<> complete_login(LoginRequest request);
  Task<> complete_diagnostic_command(Task<DiagnosticReply> command);
  Task<> complete_log_wait(Result<LogWaitRequest> request, TimePoint arrival_time);
  Task<> complete_promotion();
  Task<> complete_purge(Result<PurgeRequest> request);
  Task<> complete_challenge(Challenge challenge);
  Task<> complete_info(Task<std::string> info);
  Task<Topology> collect_visible_topology();
  Task<> complete_topology(CommandId command);
  Task<> complete_sentinel_query(SentinelQuery query);
  Task<> deliver_write_replies();

  // Where the next reply goes.
  std::string& get_reply_buffer() {
    return has_pending_writes() ? writer_.get_pending_writes().get_following_replies() : replies_.get_tail();
  }
  ReplyWriter get_reply_writer() { return {get_reply_buffer(), client_.protocol}; }

  SessionWorker& worker_;
  ReplyQueue& replies_;
  SessionState final_state_ = SessionState::kOpen;
  bool is_restricted_ = false;
  bool should_disconnect_writer_ = false;
  ChannelKind channel_kind_ = ChannelKind::kLog;
  std::unique_ptr<LinkRequest> link_request_;
  Login login_;
  ClientState client_;
  std::shared_ptr<ClientEntry> client_entry_;
  SessionReader reader_;
  SessionWriter writer_;
  LogWaiter log_waiter_{worker_, reader_.get_session()};
  DeferredRequest::Read* pending_read_ = nullptr;  // Of the request that is being executed, if it has one.
  std::optional<Task<>> operation_;                // For Wait::kOperation.
  Callback on_change_;
  std::unique_ptr<SentinelSubscriber> subscriber_;  // Null without subscriptions.
  TaskGroup delivery_task_;
};

}  // namespace fstore
