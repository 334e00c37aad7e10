#pragma once

#include "router/session/open_transaction.h"
#include "router/session/read_forwarder.h"
#include "router/session/write_forwarder.h"
#include "server/session/connection_commands.h"
#include "server/session/request.h"

namespace fstore::router {

// Answers the commands of one session or passes them to a forwarder, and delivers their replies in order.
//
// Invariant: the pipeline holds reads or writes, never both. A write starts once the earlier reads are delivered, or a
// repeated one could see it. A read starts once the earlier writes are, so that its AFTER covers them.
class CommandDispatcher {
 public:
  explicit CommandDispatcher(SessionState& session);

  // Returns false if `request` is to be passed again once the pipeline is empty.
  [[nodiscard]] bool try_start_request(const Request& request);
  // Charges the session's buffers to the tenant of the request that starts `input`, which may be incomplete.
  void set_tenant_of_input(std::string_view input);
  // For input that is no request. `reason` is a literal.
  void reject_input(std::string_view reason, bool closes_connection);
  // The client has sent nothing further, so it may be waiting for the replies to the commands of a transaction.
  void answer_queued_commands();
  // Forwards what can be forwarded, and delivers what is next in order.
  void advance_requests();

  // False while the requests in progress determine how or where the next one is executed.
  [[nodiscard]] bool can_start_request() {
    if (held_rejection_) return false;
    if (pipeline_.is_empty()) return true;
    return type_ == RequestType::kRead ? reads_.can_start_read() : type_ < RequestType::kSnapshotBegin;
  }
  [[nodiscard]] bool has_writes() const { return !pipeline_.is_empty() && type_ == RequestType::kWrite; }
  // True if a write in progress can have a reply of any size, like a read.
  [[nodiscard]] bool expects_written_values() const { return value_end_sequence_ > pipeline_.get_first_sequence(); }
  // The same for `request`, which is a write or belongs to a transaction, if it starts next.
  [[nodiscard]] bool may_return_values(const Request& request) const;
  [[nodiscard]] bool is_authenticated() const { return is_authenticated_; }
  [[nodiscard]] bool is_in_transaction() const { return transaction_ != nullptr; }
  // True if the session closes after the replies to the started requests.
  [[nodiscard]] bool is_closing() const { return is_closing_ || writes_.is_order_lost() || session_.has_lost_position; }
  [[nodiscard]] size_t get_memory_bytes() const { return transaction_ ? transaction_->get_memory_bytes() : 0; }

  // Replies with `error`, which starts with its code.
  void close_session(std::string_view error);
  // The session starts no further request, and has answered all others.
  void add_closing_notice();
  void shorten_waits();
  void cancel_hedges() { reads_.cancel_hedges(); }
  void end_rejected_login();
  void close_upstreams();

  template <typename Visitor>
  void visit_upstreams(const Visitor& visit) const {
    for (Upstream* upstream : reads_.get_upstreams()) visit(*upstream);
    if (writes_.get_upstream() != nullptr) visit(*writes_.get_upstream());
  }

 private:
  [[nodiscard]] const TenantRule& get_tenant_rule() const { return session_.context.options.routing.tenant_rule; }
  void set_tenant(uint64_t tenant_hash);
  // Null if requests of another type are in progress.
  RoutedRequest* try_add_request(RequestType type, TimePoint arrival_time);
  bool try_start_read(const Request& request);
  bool try_start_write(const Request& request);
  bool try_start_log_command(const Request& request);
  void forward_read(RoutedRequest& read);
  bool try_start_login(const Request& request);
  // Requires an empty pipeline.
  void verify_login(const std::optional<std::string>& user, std::string_view password, TimePoint arrival_time);
  void end_login();
  // For a request that the router answers itself, although only a node knows whether the password has been revoked.
  // Returns false if the request has to wait for the check. If no node answers, the login stays valid.
  bool try_check_login(TimePoint arrival_time);
  bool try_start_diagnostic_command(const Request& request);
  Task<> complete_diagnostic_command(RoutedRequest& request, Task<DiagnosticReply> task);
  void publish_names() { session_.client_entry->set_names(client_.name, user_); }
  bool try_continue_transaction(const Request& request);
  bool try_execute_locally(const Request& request);
  void reject_request(std::string_view reason, std::string_view code = "ERR");

  bool try_deliver_reply(RoutedRequest& request);
  void finish_login(RoutedRequest& request);
  // Returns the reply.
  std::string accept_login(const LoginRequest& login);

  SessionState& session_;
  Pipeline& pipeline_;
  RequestType type_ = RequestType::kRead;  // Of the requests in the pipeline that are not local.
  uint64_t value_end_sequence_ = 0;        // Follows that of the last write that returns values.
  bool is_authenticated_;
  bool is_closing_ = false;
  bool are_waits_shortened_ = false;
  TimePoint login_check_time_ = kDistantPast;  // The last check covers the requests that had arrived by then.
  bool is_login_confirmed_ = true;             // By that check, or by a later login.
  ReadForwarder reads_{session_};
  WriteForwarder writes_{session_};
  std::unique_ptr<OpenTransaction> transaction_;
  std::unique_ptr<LoginRequest> pending_login_;
  std::unique_ptr<Request> held_rejection_;  // It follows commands of a transaction that have no reply yet.
  ClientState client_;
  std::string user_;
  std::unique_ptr<TaskGroup> diagnostic_task_;
};

}  // namespace fstore::router
