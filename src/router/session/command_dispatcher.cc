#include "router/session/command_dispatcher.h"

#include "router/session/read_encoding.h"
#include "router/session/request_tenants.h"
#include "router/session/router_info.h"
#include "router/session/string_calls.h"
#include "runtime/client/resp.h"
#include "server/auth/password_hash.h"
#include "server/auth/users_file.h"
#include "server/session/authorization.h"
#include "server/session/snapshot_name.h"

namespace fstore::router {

CommandDispatcher::CommandDispatcher(SessionState& session)
    : session_(session),
      pipeline_(session.pipeline),
      is_authenticated_(!session.context.options.requires_login),
      client_{.id = session.client_entry->get_id()},
      user_(is_authenticated_ ? "default" : "") {
  publish_names();
}

bool CommandDispatcher::try_start_request(const Request& request) {
  if (transaction_) return try_continue_transaction(request);
  if (request.command == nullptr) return try_execute_locally(request);
  const Command& command = *request.command;
  if (!is_authenticated_ && !is_allowed_before_login(command.id)) {
    pipeline_.add_local_reply(kNoAuthReply);
    return true;
  }
  if (command.is_string_command() && reads_.get_pinned_position()) return try_execute_locally(request);
  if (request.is_valid_read()) return try_start_read(request);
  if (command.group == CommandGroup::kWrite && !reads_.get_pinned_position()) return try_start_write(request);
  if (command.id == CommandId::kAuth || command.id == CommandId::kHello) return try_start_login(request);
  if (is_diagnostic_command(command, request.arguments)) return try_start_diagnostic_command(request);
  if (command.id == CommandId::kLogWait || command.id == CommandId::kLogRead) return try_start_log_command(request);
  return try_execute_locally(request);
}

void CommandDispatcher::set_tenant_of_input(std::string_view input) {
  constexpr size_t kMaxPrefixBytes = 2 * kMaxTableNameBytes;
  const Command* command = find_command(peek_argument(input, 0, kMaxPrefixBytes));
  if (command == nullptr || command->group != CommandGroup::kWrite) return;
  const std::string table = command->is_string_command() ? user_ : peek_argument(input, 1, kMaxPrefixBytes);
  set_tenant(hash_name(get_tenant_rule().get_tenant_name(table)));
}

// The router does not know a user's rights, so naming a table must not use up the share of other users.
void CommandDispatcher::set_tenant(uint64_t tenant_hash) {
  session_.tenant_hash = tenant_hash + (session_.account ? session_.account->id : 0);
}

void CommandDispatcher::reject_input(std::string_view reason, bool closes_connection) {
  held_rejection_ = std::make_unique<Request>(Error{ErrorCode::kInvalidArgument, std::string(reason)},
                                              closes_connection, TimePoint());
  if (try_start_request(*held_rejection_)) held_rejection_.reset();
}

RoutedRequest* CommandDispatcher::try_add_request(RequestType type, TimePoint arrival_time) {
  if (!pipeline_.is_empty() && type != type_) return nullptr;
  type_ = type;
  return &pipeline_.add_request(type, arrival_time);
}

bool CommandDispatcher::try_start_read(const Request& request) {
  const auto error = check_snapshot_name(request.read, client_, reads_.get_pinned_position());
  if ((error || reads_.is_snapshot_lost()) && !try_check_login(request.read.arrival_time)) return false;
  if (error) {
    reject_request(error->reason, error->code);
    return true;
  }
  const RequestType type = reads_.get_pinned_position()                       ? RequestType::kPinnedRead
                           : request.command->id == CommandId::kSnapshotBegin ? RequestType::kSnapshotBegin
                                                                              : RequestType::kRead;
  RoutedRequest* read = try_add_request(type, request.read.arrival_time);
  if (read == nullptr) return false;
  if (request.is_string_command()) {
    read->call_database = client_.database;
    read->closes_after_refusal = may_misparse_refusal(*request.command, client_);
    store_string_read(request, user_, session_.context.affinities, *read);
  } else {
    store_read(request, session_.context.affinities, *read);
    add_read_tenants(request.read, get_tenant_rule(), read->tenants);
  }
  forward_read(*read);
  return true;
}

void CommandDispatcher::forward_read(RoutedRequest& read) {
  set_tenant(read.affinity.tenant_hash);
  if (are_waits_shortened_) read.options.wait_timeout = std::min(read.options.wait_timeout, kDefaultWaitTimeout);
  reads_.forward_request(read);
}

bool CommandDispatcher::try_check_login(TimePoint arrival_time) {
  const RouterContext& context = session_.context;
  if (!context.options.requires_login || arrival_time <= login_check_time_) return true;
  is_login_confirmed_ = false;
  if (!context.balancer.has_usable_node()) return true;
  if (!pipeline_.is_empty()) return false;
  login_check_time_ = std::max(arrival_time, context.get_time());
  verify_login(user_, session_.account->password, arrival_time);
  return false;
}

bool CommandDispatcher::may_return_values(const Request& request) const {
  if (!transaction_) return returns_values(*request.command, request.arguments);
  return request.command->id == CommandId::kExec && transaction_->has_values();
}

// Also for EXEC.
bool CommandDispatcher::try_start_write(const Request& request) {
  RoutedRequest* write = try_add_request(RequestType::kWrite, request.read.arrival_time);
  if (write == nullptr) return false;
  const bool has_values = may_return_values(request);
  if (const std::unique_ptr<OpenTransaction> transaction = std::move(transaction_)) {
    transaction->fill_commit(*write, request.get_write_token());
  } else {
    append_write(*request.command, request.arguments, client_.database, write->bytes);
    if (request.is_string_command()) write->call_database = client_.database;
    add_write_tenants(*request.command, request.arguments, get_tenant_rule(), write->tenants);
  }
  if (has_values) value_end_sequence_ = pipeline_.get_end_sequence();
  pipeline_.update_memory(*write);
  session_.context.counters.writes.increment();
  return true;
}

bool CommandDispatcher::try_start_log_command(const Request& request) {
  const Result<LogCommand> parsed = parse_log_command(request);
  if (!parsed) {
    reject_request(parsed.error().message);
    return true;
  }
  RoutedRequest* command = try_add_request(parsed->type, request.read.arrival_time);
  if (command == nullptr) return false;
  store_log_command(*parsed, get_tenant_rule(), *command);
  forward_read(*command);
  return true;
}

bool CommandDispatcher::try_start_login(const Request& request) {
  if (!pipeline_.is_empty()) return false;
  Result<LoginRequest> login = parse_login_request(*request.command, request.arguments, client_);
  if (!login) {
    reject_request(login.error().message, login.error().code == ErrorCode::kUnsupported ? "NOPROTO" : "ERR");
  } else if (login->password) {
    // The account keeps both. A node treats all values beyond these limits alike.
    if (login->user) login->user = login->user->substr(0, kMaxUserNameBytes + 1);
    login->password = login->password->substr(0, kMaxPasswordBytes + 1);
    verify_login(login->user, *login->password, request.read.arrival_time);
    pending_login_ = std::make_unique<LoginRequest>(std::move(*login));
  } else if (!is_authenticated_) {
    reject_request("Authentication required; send HELLO version AUTH user password, or AUTH first.", "NOAUTH");
  } else {
    pipeline_.add_local_reply(accept_login(*login));
  }
  return true;
}

void CommandDispatcher::verify_login(const std::optional<std::string>& user, std::string_view password,
                                     TimePoint arrival_time) {
  RoutedRequest& verification = *try_add_request(RequestType::kLogin, arrival_time);
  user ? client::append_command(verification.bytes, {"AUTH", *user, password})
       : client::append_command(verification.bytes, {"AUTH", password});
  // A node remembers a password once it has hashed it.
  verification.affinity.hash = hash_name(user.value_or(""));
  reads_.forward_request(verification);
}

bool CommandDispatcher::try_start_diagnostic_command(const Request& request) {
  if (!try_check_login(request.read.arrival_time)) return false;
  if (!is_login_confirmed_) {
    reject_request("no node has confirmed the login", "UNAVAILABLE");
    return true;
  }
  RoutedRequest* diagnostic = try_add_request(RequestType::kDiagnostic, request.read.arrival_time);
  if (diagnostic == nullptr) return false;
  login_check_time_ = kDistantPast;  // Each one needs its own check.
  diagnostic->state = RequestState::kSent;
  RouterContext& context = session_.context;
  Executor* executor = context.process.diagnostic_executor;
  // The router does not know a user's rights, so it sees only its own connections and reads.
  DiagnosticCaller caller{client_, user_,
                          context.options.requires_login ? parse_rights(std::vector<std::string>{"read=*"}).value()
                                                         : Permissions::get_unrestricted()};
  Task<DiagnosticReply> reply = run_diagnostic_command(
      {context.process.clients, &context.process.slow_log, executor != nullptr ? *executor : context.executor},
      *request.command, request.arguments, std::move(caller));
  diagnostic_task_ = std::make_unique<TaskGroup>();
  diagnostic_task_->spawn(complete_diagnostic_command(*diagnostic, std::move(reply)));
  return true;
}

Task<> CommandDispatcher::complete_diagnostic_command(RoutedRequest& request, Task<DiagnosticReply> task) {
  const DiagnosticReply reply = co_await std::move(task);
  pipeline_.hold_reply(request, reply.bytes);
  is_closing_ = is_closing_ || reply.closes_connection;
  session_.schedule_advance();
}

bool CommandDispatcher::try_continue_transaction(const Request& request) {
  const Command* command = request.command;
  const bool is_write = command != nullptr && command->can_be_queued();
  const Status size = is_write ? transaction_->check_size(*command, request.arguments) : Status();
  if (is_write && size && !reads_.get_pinned_position()) {
    transaction_->add_command(*command, request.arguments, client_.database, get_tenant_rule());
    return true;
  }
  const bool is_exec = command != nullptr && command->id == CommandId::kExec;
  if (is_exec && !transaction_->is_aborted() && !transaction_->is_empty()) return try_start_write(request);
  if (transaction_->has_unanswered_commands()) {
    answer_queued_commands();
    return false;
  }
  if (!size) {
    reject_request(size.error().message);
  } else if (command == nullptr || is_write || command->id == CommandId::kQuit) {
    return try_execute_locally(request);
  } else if (command->id == CommandId::kMulti) {
    pipeline_.add_local_reply("-ERR MULTI calls can not be nested\r\n");
  } else if (command->group != CommandGroup::kTransaction) {
    reject_request(fmt::format("{} is not allowed inside MULTI; only writes are", command->name));
  } else {
    const bool is_aborted = std::exchange(transaction_, nullptr)->is_aborted();
    pipeline_.add_local_reply(!is_exec     ? "+OK\r\n"
                              : is_aborted ? "-EXECABORT Transaction discarded because of previous errors.\r\n"
                                           : "*0\r\n");
  }
  return true;
}

void CommandDispatcher::answer_queued_commands() {
  if (!transaction_ || !transaction_->has_unanswered_commands() || !pipeline_.is_empty()) return;
  RoutedRequest& validation = *try_add_request(RequestType::kValidation, session_.context.get_time());
  transaction_->fill_validation(validation);
  validation.affinity.hash = client_.id;
  reads_.forward_request(validation);
}

bool CommandDispatcher::try_execute_locally(const Request& request) {
  if (!request.status) {
    reject_request(request.status.error().message);
    is_closing_ = request.closes_connection;
    return true;
  }
  const Command& command = *request.command;
  const RouterContext& context = session_.context;
  std::string reply;
  ReplyWriter writer(reply, client_.protocol);
  if (command.id == CommandId::kPing && !context.balancer.has_usable_node()) {
    reject_request("the router reaches no node that serves reads", "LOADING");
  } else if (command.id == CommandId::kClient && is_keyword(request.arguments[1], "TERM")) {
    reject_request("CLIENT TERM applies to one node, and this is a router");
  } else if (command.group == CommandGroup::kConnection) {
    const Status status = execute_connection_command(command, request.arguments, client_, reply);
    if (!status) reject_request(status.error().message);
    if (command.id == CommandId::kClient) publish_names();
  } else if (command.group == CommandGroup::kWrite || command.is_string_command()) {
    reject_request(describe_snapshot_conflict(command));
  } else if (command.id == CommandId::kMulti) {
    transaction_ = std::make_unique<OpenTransaction>();
    writer.write_status("OK");
  } else if (command.group == CommandGroup::kTransaction) {
    reject_request(fmt::format("{} without MULTI", command.name));
  } else if (command.id == CommandId::kQuit) {
    is_closing_ = true;
    transaction_.reset();
    writer.write_status("OK");
  } else if (!pipeline_.is_empty()) {
    return false;
  } else if (command.id == CommandId::kSnapshotEnd) {
    reads_.end_snapshot();
    writer.write_status("OK");
  } else if (command.id == CommandId::kInfo) {
    exempt_python_client(request.arguments, client_);
    writer.write_text(format_router_info(context, request.arguments.subspan(1)));
  } else if (command.id == CommandId::kRole) {
    write_router_role(context, session_.position.get_highest(), writer);
  } else {
    reject_request(fmt::format("{} applies to one node, and this is a router; send it to that node", command.name));
  }
  if (!reply.empty()) pipeline_.add_local_reply(reply);
  return true;
}

void CommandDispatcher::reject_request(std::string_view reason, std::string_view code) {
  std::string reply;
  ReplyWriter(reply, client_.protocol).write_error(fmt::format("{} {}", code, reason));
  pipeline_.add_local_reply(reply);
  if (transaction_) transaction_->abort();
}

void CommandDispatcher::close_session(std::string_view error) {
  pipeline_.add_local_reply(fmt::format("-{}\r\n", error));
  is_closing_ = true;
}

void CommandDispatcher::add_closing_notice() {
  if (!is_closing() && std::exchange(client_.is_python_client, false)) pipeline_.append_output(kClosingNotice);
}

void CommandDispatcher::advance_requests() {
  if (session_.context.is_stopping) reads_.close_upstreams();
  if (type_ == RequestType::kWrite || writes_.get_upstream() != nullptr) writes_.forward_writes();
  reads_.forward_unsent_requests();
  while (!pipeline_.is_empty() && try_deliver_reply(*pipeline_.get_requests().front())) {
  }
  writes_.forward_incomplete_reply();
  reads_.release_upstreams();
  if (!held_rejection_ || !pipeline_.is_empty()) return;
  if (try_start_request(*held_rejection_)) held_rejection_.reset();
  advance_requests();
}

bool CommandDispatcher::try_deliver_reply(RoutedRequest& request) {
  if (request.state != RequestState::kAnswered) return false;
  if (request.type != RequestType::kLocal && is_error(request.reply, "NOAUTH")) {
    end_login();
    // After a new AUTH, the client could not tell whether its next writes still belong to the transaction.
    is_closing_ = is_closing_ || transaction_ != nullptr;
  }
  is_closing_ = is_closing_ || (request.closes_after_refusal && is_refusal(request.reply));
  switch (request.type) {
    case RequestType::kSnapshotBegin:
    case RequestType::kRead:
    case RequestType::kPinnedRead:
    case RequestType::kLogRead:
    case RequestType::kLogWait:
      return reads_.try_deliver_held_reply(request);
    case RequestType::kWrite:
      writes_.deliver_held_reply(request);
      return true;
    case RequestType::kLogin:
      finish_login(request);
      break;
    case RequestType::kValidation:
      pipeline_.append_output(transaction_->finish_validation(request));
      break;
    case RequestType::kDiagnostic:
    case RequestType::kLocal:
      pipeline_.append_output(request.reply);
  }
  pipeline_.remove_first_request();
  return true;
}

void CommandDispatcher::finish_login(RoutedRequest& request) {
  const std::unique_ptr<LoginRequest> login = std::move(pending_login_);
  if (!login) {  // It is that of try_check_login().
    is_login_confirmed_ = !is_error(request.reply);
    if (is_error(request.reply, "WRONGPASS")) end_login();
    return;
  }
  if (is_error(request.reply)) {
    session_.context.counters.failed_logins.increment();
    return pipeline_.append_output(request.reply);
  }
  is_authenticated_ = is_login_confirmed_ = true;
  pipeline_.append_output(accept_login(*login));
}

std::string CommandDispatcher::accept_login(const LoginRequest& login) {
  RouterContext& context = session_.context;
  if (login.password) user_ = login.user.value_or("default");
  const std::shared_ptr<Account> account = login.password && context.options.requires_login
                                               ? context.upstreams.get_account(user_, *login.password)
                                               : session_.account;
  reads_.record_login(account == session_.account && login.client.protocol == session_.protocol);
  session_.account = account;
  session_.protocol = login.client.protocol;
  std::string reply;
  accept_login_request(login, true, client_, reply);
  publish_names();
  return reply;
}

void CommandDispatcher::end_login() {
  is_authenticated_ = false;
  user_.clear();
  publish_names();
}

void CommandDispatcher::end_rejected_login() {
  if (session_.account && session_.account->is_rejected && pipeline_.is_empty() && !transaction_) end_login();
}

void CommandDispatcher::shorten_waits() {
  are_waits_shortened_ = true;
  reads_.shorten_waits();
}

void CommandDispatcher::close_upstreams() {
  reads_.close_upstreams();
  writes_.close_upstream();
}

}  // namespace fstore::router
