#include "server/session/command_executor.h"

#include "server/resp/link_frames.h"
#include "server/session/authorization.h"
#include "server/session/info_reply.h"
#include "server/session/log_read_command.h"
#include "server/session/purge_command.h"
#include "server/session/request_queue.h"
#include "server/session/snapshot_name.h"

namespace fstore {
namespace {

using Wait = CommandExecutor::Wait;

constexpr const char* kDefaultUser = "default";

bool is_redis_master(const ServerState& context, const LoginRequest& request) {
  if (!request.is_hello) return false;  // AUTH names no role, and the status takes the locks of many threads.
  const NodeStatus status = context.node.get_status();
  return status.is_primary && !status.may_be_replaced;
}

}  // namespace

CommandExecutor::CommandExecutor(SessionWorker& worker, ReplyQueue& replies, Callback on_change,
                                 const CommandExecutor* previous)
    : worker_(worker),
      replies_(replies),
      login_(previous != nullptr ? previous->login_ : Login(worker.context.options.authenticator)),
      client_(previous != nullptr ? previous->client_ : ClientState{.id = worker.context.next_client_id++}),
      client_entry_(previous != nullptr ? previous->client_entry_
                                        : worker.context.clients.add_client(client_.id, worker.executor.get_time())),
      reader_(worker, replies, client_.protocol, login_, [this] { on_change_(); }),
      writer_(worker, client_),
      on_change_(std::move(on_change)) {
  if (previous == nullptr) publish_names();
  if (previous != nullptr) reader_.get_session().continue_session(previous->reader_.get_session());
}

Wait CommandExecutor::try_execute(Request& request, FirstLookup& lookup, TimePoint now) {
  if (request.command == nullptr) {
    reject_if_failed(request.status);
    if (request.closes_connection) final_state_ = SessionState::kClosed;
    return Wait::kNone;
  }
  if ((is_restricted_ && !admit_restricted_request(request)) || !authorize_request(request)) return Wait::kNone;
  const Command& command = *request.command;
  if (subscriber_ && command.id != CommandId::kQuit && command.id != CommandId::kAuth)
    return execute_subscriber_command(request);
  if (command.group == CommandGroup::kWrite || command.group == CommandGroup::kTransaction ||
      (writer_.is_in_transaction() && command.can_be_queued())) {
    return execute_write(request);
  }
  if (writer_.is_in_transaction() && command.id != CommandId::kQuit) {
    reject_request(fmt::format("{} is not allowed inside MULTI; only writes are", command.name));
    return Wait::kNone;
  }
  // The reply to a large request may be large, and is then not held behind a write.
  if (has_pending_writes() &&
      (command.group != CommandGroup::kConnection || request.byte_count > kMaxSmallRequestBytes)) {
    return Wait::kEarlierWrites;
  }
  if (command.group == CommandGroup::kRead) return execute_read(request, lookup, now);
  if (is_diagnostic_command(command, request.arguments)) {
    if (has_pending_writes()) return Wait::kEarlierWrites;
    return start_operation(complete_diagnostic_command(run_diagnostic_command(
        {worker_.context.clients, &worker_.context.slow_log, *worker_.context.info.executor}, command,
        request.arguments, {client_, std::string(login_.get_user_name()), login_.get_permissions()})));
  }
  if (command.group == CommandGroup::kControl) return execute_control_command(request);
  if (command.id == CommandId::kAuth || command.id == CommandId::kHello) return execute_login(request);
  if (command.id == CommandId::kPing && worker_.reads.engine.get_readable_snapshot() == nullptr) {
    reject_request(worker_.context.node.get_status().get_loading_reason(), "LOADING");
    return Wait::kNone;
  }
  reject_if_failed(execute_connection_command(command, request.arguments, client_, get_reply_buffer()));
  if (command.id == CommandId::kClient) publish_names();
  writer_.update_memory();
  return Wait::kNone;
}

Wait CommandExecutor::try_execute(DeferredRequest& deferred, FirstLookup& lookup, TimePoint now) {
  pending_read_ = deferred.read ? &*deferred.read : nullptr;
  const Wait reason = try_execute(deferred.request, lookup, now);
  pending_read_ = nullptr;
  return reason;
}

Task<std::optional<size_t>> CommandExecutor::wait(Wait reason, DeferredRequest& deferred) {
  if (reason == Wait::kOperation) {
    co_await *std::exchange(operation_, std::nullopt);
    co_return 0;
  }
  if (reason == Wait::kWriteMemory) {
    if (co_await writer_.wait_for_memory(get_memory_owner(deferred.request.get_table()),
                                         deferred.request.read.arrival_time))
      co_return std::nullopt;
    reject_request(kMemoryTimeoutReason, "UNAVAILABLE");
    co_return 0;
  }
  if (reason == Wait::kEarlierWrites) {
    co_await delivery_task_.join();
    co_return std::nullopt;
  }
  const ReadRequest& request = deferred.request.read;
  PendingRead& pending = deferred.read->pending;
  const ReadOutcome outcome =
      co_await reader_.get_session().complete_read(pending, get_memory_owner(pending.get_context().tenant));
  // A read can wait for long, so it is checked and executed again if the user's rights have changed meanwhile.
  if (request.type != ReadRequest::Type::kBeginSnapshot && refresh_login()) {
    deferred.read.reset();
    reader_.get_session().take_served_read();
    co_return std::nullopt;
  }
  // No later read could be served, and a connection pool would keep the connection.
  if (outcome.refusal == Refusal::kDiverged && reader_.get_session().has_lost_position())
    final_state_ = SessionState::kClosed;
  const size_t previous_bytes = replies_.get_byte_count();
  reader_.finish_read(outcome, deferred);
  worker_.counters.slow_read_durations.record_duration(worker_.executor.get_time() - request.arrival_time);
  co_return replies_.get_byte_count() - previous_bytes;
}

MemoryOwner CommandExecutor::get_memory_owner(std::string_view table) const {
  const Permissions& permissions = login_.get_permissions();
  const bool has_tenant = !table.empty() && table.size() <= kMaxTableNameBytes &&
                          (permissions.can_write(table) || permissions.can_read(table));
  return get_memory_owner(has_tenant ? get_tenant_id(worker_.tenants.get_tenant_name(table)) : kNoTenant);
}

bool CommandExecutor::authorize_request(const Request& request) {
  if (worker_.context.options.authenticator == nullptr) return true;
  if (login_.is_authenticated()) {
    const Status status = check_permissions(request, login_.get_permissions());
    if (status) return true;
    reject_request(status.error().message, "NOPERM");
  } else {
    if (is_allowed_before_login(request.command->id)) return true;
    reject_request("Authentication required.", "NOAUTH");
  }
  worker_.counters.denied_requests.increment();
  return false;
}

bool CommandExecutor::admit_restricted_request(const Request& request) {
  const CommandId command = request.command->id;
  if (command == CommandId::kAuth) return true;
  const bool is_permitted = login_.is_authenticated() && may_exceed_client_limit(login_.get_permissions());
  // Tools start with it, but so do some client libraries.
  if (is_permitted && command == CommandId::kInfo && request.arguments.size() <= 2) return true;
  if (!is_permitted || !is_operator_request(request)) {
    reject_for_client_limit();
    return false;
  }
  is_restricted_ = false;
  client_entry_->exempt_from_client_limit();
  return true;
}

void CommandExecutor::reject_for_client_limit() {
  is_restricted_ = false;
  ++worker_.context.rejected_connection_count;
  close_session("max number of clients reached", "ERR");
}

bool CommandExecutor::needs_reconnection(const Request& request, Refusal refusal) const {
  if (request.call_database) return false;
  if (request.is_string_command() && may_misparse_refusal(*request.command, client_)) return true;
  // A Sentinel client searches for the primary only after READONLY or a disconnection.
  if (refusal != Refusal::kStale) return false;
  const NodeStatus status = worker_.context.node.get_status();
  if (!status.is_primary || !status.may_be_replaced) return false;
  // In an outage of the store, a client of rows could not pass the first-read barrier on a new connection.
  return request.is_string_command() ||
         (status.is_replaced && !reader_.get_session().is_in_snapshot() && !client_entry_->is_stream());
}

bool CommandExecutor::refresh_login() {
  if (!login_.refresh_user()) return false;
  if (!writer_.is_in_transaction()) return true;
  if (login_.is_authenticated()) {
    writer_.record_rights_change();
  } else {
    // After a new AUTH, the client could not tell whether its next writes still belong to the transaction.
    close_session("Authentication required; the user changed during MULTI, and nothing was applied.", "NOAUTH");
  }
  return true;
}

bool CommandExecutor::try_rebind(const Login& login, Protocol protocol, ClientId routed_id) {
  if (final_state_ != SessionState::kOpen || writer_.is_in_transaction() || has_pending_writes() ||
      reader_.get_session().is_in_snapshot() || subscriber_) {
    return false;
  }
  client_.routed_id = routed_id;
  client_entry_->set_routed_id(routed_id);
  client_.protocol = protocol;
  client_.write_term = kAnyTerm;
  client_.database = 0;
  // Each version of a user has its own permissions.
  if (&login.get_permissions() == &login_.get_permissions()) return true;
  login_ = login;
  login_.refresh_user();
  publish_names();
  return true;
}

Wait CommandExecutor::execute_read(Request& request, FirstLookup& lookup, TimePoint now) {
  ReadRequest& read = request.read;
  const bool begins_snapshot = request.command->id == CommandId::kSnapshotBegin;
  if (request.is_refused()) {
    reader_.refuse_unstarted_read(request);
    return Wait::kNone;
  }
  if (!request.status) {
    reject_if_failed(request.status);
    return Wait::kNone;
  }
  if (const ReadSession& session = reader_.get_session();
      begins_snapshot && session.is_in_snapshot() && session.select_snapshot() != nullptr) {
    reject_request("SNAPSHOT.BEGIN cannot be nested; send SNAPSHOT.END first");
    return Wait::kNone;
  }
  if (request.is_string_command() && reader_.get_session().is_in_snapshot()) {
    reject_request(describe_snapshot_conflict(*request.command));
    return Wait::kNone;
  }
  if (const auto error = check_snapshot_name(read, client_, reader_.get_session().get_pinned_position())) {
    reject_request(error->reason, error->code);
    return Wait::kNone;
  }
  read.visible_prefixes = login_.get_permissions().get_readable_tables().get_prefixes();
  const bool is_answered = pending_read_ != nullptr
                               ? reader_.try_read(request, *pending_read_,
                                                  get_memory_owner(pending_read_->pending.get_context().tenant), now)
                               : reader_.try_read(request, lookup, now);
  if (!is_answered) return Wait::kRead;
  worker_.counters.fast_read_durations.record_event(reader_.get_session().get_latency_start_time(read),
                                                    worker_.executor);
  return Wait::kNone;
}

Wait CommandExecutor::execute_write(const Request& request) {
  const Command& command = *request.command;
  if (command.group == CommandGroup::kTransaction) {
    if (command.id == CommandId::kExec) writer_.authorize_transaction(login_.get_permissions());
    reject_if_failed(writer_.execute_transaction_command(request, get_reply_writer()));
  } else if (reader_.get_session().is_in_snapshot()) {
    reject_request(describe_snapshot_conflict(command));
  } else if (writer_.try_reserve_memory(command, request.arguments, get_memory_owner(request.get_table()))) {
    reject_if_failed(writer_.execute_write(request, get_reply_writer()));
  } else {
    return Wait::kWriteMemory;
  }
  writer_.update_memory();
  if (has_pending_writes() && delivery_task_.get_task_count() == 0) delivery_task_.spawn(deliver_write_replies());
  return Wait::kNone;
}

Wait CommandExecutor::execute_login(const Request& request) {
  Result<LoginRequest> login = parse_login_request(*request.command, request.arguments, client_);
  const bool has_users = worker_.context.options.authenticator != nullptr;
  if (!login) {
    reject_request(login.error().message, login.error().code == ErrorCode::kUnsupported ? "NOPROTO" : "ERR");
  } else if (has_users && login->password) {
    return start_operation(complete_login(std::move(*login)));
  } else if (!login_.is_authenticated()) {
    reject_request("Authentication required; send HELLO version AUTH user password, or AUTH first.", "NOAUTH");
  } else if (login->password && !login->user) {
    reject_request(
        "AUTH <password> called without any password configured for the default user. "
        "Are you sure your configuration is correct?");
  } else if (login->user.value_or(kDefaultUser) != kDefaultUser) {
    // As in Redis without a password, the default user accepts any password and no other user exists.
    reject_request("invalid username-password pair or user is disabled; this node has no --users-file.", "WRONGPASS");
  } else {
    accept_login_request(*login, is_redis_master(worker_.context, *login), client_, get_reply_buffer());
    publish_names();
  }
  return Wait::kNone;
}

Wait CommandExecutor::execute_control_command(const Request& request) {
  const CommandId command = request.command->id;
  if (command == CommandId::kIdentify) return execute_identify(request.arguments);
  if (command == CommandId::kReplicate) return execute_replicate(request.arguments);
  if (command == CommandId::kLink) return execute_link(request.arguments);
  if (command == CommandId::kSentinel) return execute_sentinel(request.arguments);
  if (command == CommandId::kSubscribe || command == CommandId::kUnsubscribe)
    return execute_subscriber_command(request);
  if (command == CommandId::kPurge) return start_operation(complete_purge(parse_purge_command(request.arguments)));
  if (command == CommandId::kLogWait)
    return start_operation(complete_log_wait(parse_log_wait_command(request.arguments), request.read.arrival_time));
  if (command == CommandId::kLogRead) return execute_log_read(request.arguments);
  if (command == CommandId::kPromote) return start_operation(complete_promotion());
  if (command == CommandId::kRole || command == CommandId::kTopology)
    return start_operation(complete_topology(command));
  if (command == CommandId::kInfo) {
    exempt_python_client(request.arguments, client_);
    return start_operation(complete_info(produce_info(worker_, login_, request.arguments.subspan(1))));
  }
  if (command == CommandId::kSnapshotEnd) reader_.get_session().end_snapshot();
  if (command == CommandId::kQuit) final_state_ = SessionState::kClosed;
  get_reply_writer().write_status("OK");
  return Wait::kNone;
}

Wait CommandExecutor::execute_replicate(Arguments arguments) {
  const auto has_option = [&](std::string_view keyword) {
    return arguments.size() == 2 && is_keyword(arguments[1], keyword);
  };
  if (has_option("READS")) {
    channel_kind_ = ChannelKind::kClientReads;
  } else if (has_option("BACKGROUND")) {
    channel_kind_ = ChannelKind::kBackgroundReads;
  } else if (arguments.size() > 1) {
    reject_request("REPLICATE takes no argument, READS or BACKGROUND");
    return Wait::kNone;
  }
  final_state_ = SessionState::kReplicating;
  get_reply_writer().write_status("OK");
  return Wait::kNone;
}

Wait CommandExecutor::execute_link(Arguments arguments) {
  const Result<uint64_t> node_id = parse_unsigned_integer("node id", arguments[1]);
  const Result<uint64_t> reader_index = parse_unsigned_integer("reader", arguments[2]);
  const Result<uint64_t> window_bytes = parse_unsigned_integer("window", arguments[3]);
  if (const auto& first = !node_id ? node_id : !reader_index ? reader_index : window_bytes; !first) {
    reject_request(first.error().message);
  } else if (*node_id != worker_.context.node.get_status().node_id) {
    reject_request(fmt::format("this node does not have the id {}", *node_id));
  } else {
    link_request_ =
        std::make_unique<LinkRequest>(*reader_index, std::min<uint64_t>(*window_bytes, kMaxWindowBytes), client_entry_);
    final_state_ = SessionState::kLinking;
    get_reply_writer().write_status("OK");
  }
  return Wait::kNone;
}

Wait CommandExecutor::execute_identify(Arguments arguments) {
  if (arguments.size() == 1) {
    get_reply_writer().write_integer(worker_.context.node.get_status().node_id);
    return Wait::kNone;
  }
  const Result<uint64_t> object_id =
      arguments.size() == 2 ? parse_unsigned_integer("object", arguments[1]) : make_arity_error("IDENTIFY");
  if (object_id) return start_operation(complete_challenge({*object_id}));
  reject_request(object_id.error().message);
  return Wait::kNone;
}

Wait CommandExecutor::execute_log_read(Arguments arguments) {
  Result<LogReadRequest> request = parse_log_read_command(arguments);
  if (request) {
    return start_operation(
        complete_log_read({worker_, reader_, replies_, login_, client_.id, client_.protocol}, std::move(*request)));
  }
  reject_request(request.error().message);
  return Wait::kNone;
}

Wait CommandExecutor::execute_sentinel(Arguments arguments) {
  const Result<SentinelQuery> query = parse_sentinel_query(arguments);
  if (query) return start_operation(complete_sentinel_query(*query));
  reject_request(query.error().message);
  return Wait::kNone;
}

// No such command waits, so a message never interrupts a reply.
Wait CommandExecutor::execute_subscriber_command(const Request& request) {
  if (!subscriber_) {
    worker_.context.primary_watch.observe_status(worker_.context.node.get_status());
    subscriber_ = std::make_unique<SentinelSubscriber>(worker_.context.primary_watch, client_.protocol,
                                                       [this](std::string_view bytes) { deliver_messages(bytes); });
  }
  reject_if_failed(subscriber_->execute_command(*request.command, request.arguments, get_reply_buffer()));
  if (subscriber_->get_subscription_count() == 0) subscriber_.reset();
  return Wait::kNone;
}

void CommandExecutor::deliver_messages(std::string_view bytes) {
  refresh_login();
  // After a new AUTH, the client would not know that it has missed a message.
  if (!login_.is_authenticated()) final_state_ = SessionState::kClosed;
  if (final_state_ == SessionState::kOpen) get_reply_buffer().append(bytes);
  on_change_();
}

Wait CommandExecutor::start_operation(Task<> operation) {
  operation_ = std::move(operation);
  return Wait::kOperation;
}

void CommandExecutor::reject_request(std::string_view reason, std::string_view code) {
  get_reply_writer().write_error(fmt::format("{} {}", code, reason));
  writer_.abort_transaction();
  writer_.update_memory();
}

void CommandExecutor::reject_if_failed(const Status& status) {
  if (!status)
    reject_request(status.error().message, status.error().code == ErrorCode::kUnavailable ? "UNAVAILABLE" : "ERR");
}

void CommandExecutor::close_session(std::string_view reason, std::string_view code) {
  reject_request(reason, code);
  final_state_ = SessionState::kClosed;
}

Task<> CommandExecutor::complete_login(LoginRequest request) {
  const std::string name = std::move(request.user).value_or(kDefaultUser);
  const std::string address = client_entry_->get_identity().address;
  Result<UserPointer> user = co_await worker_.context.options.authenticator->authenticate_user(
      split_address(address).first, name, *request.password);
  if (user && is_restricted_ && !may_exceed_client_limit((*user)->permissions)) co_return reject_for_client_limit();
  if (user) {
    login_.set_user(std::move(*user));
    client_entry_->set_login(login_);
    accept_login_request(request, is_redis_master(worker_.context, request), client_, get_reply_buffer());
    co_return publish_names();
  }
  worker_.counters.failed_logins.increment();
  reject_request(user.error().message, user.error().code == ErrorCode::kUnavailable ? "UNAVAILABLE" : "WRONGPASS");
}

Task<> CommandExecutor::complete_diagnostic_command(Task<DiagnosticReply> command) {
  const DiagnosticReply reply = co_await command;
  get_reply_buffer().append(reply.bytes);
  if (reply.closes_connection) final_state_ = SessionState::kClosed;
}

Task<> CommandExecutor::complete_log_wait(Result<LogWaitRequest> request, TimePoint arrival_time) {
  if (!request) co_return reject_request(request.error().message);
  const auto position = co_await log_waiter_.wait_for_position(*request, arrival_time);
  position ? get_reply_writer().write_integer(*position) : get_reply_writer().write_error(position.error());
}

Task<> CommandExecutor::complete_promotion() {
  const Status status = co_await worker_.context.node.promote();
  status ? get_reply_writer().write_status("OK") : reject_if_failed(status);
}

Task<> CommandExecutor::complete_purge(Result<PurgeRequest> request) {
  if (!request) co_return reject_request(request.error().message);
  // Its entries have keys and table names.
  if (request->step == PurgeStep::kCache) worker_.context.slow_log.remove_entries([](const SlowRead&) { return true; });
  const PurgeReply reply = co_await run_purge_step(worker_.context.node, std::move(*request));
  reject_if_failed(
      reply.map([&](const std::vector<bool>& is_finished) { write_purge_reply(is_finished, get_reply_writer()); }));
}

Task<> CommandExecutor::complete_challenge(Challenge challenge) {
  const ChallengeResponse response = co_await worker_.context.node.answer_challenge(challenge);
  ReplyWriter writer = get_reply_writer();
  writer.write_array_header(2);
  writer.write_integer(fmt::underlying(response.outcome));
  writer.write_integer(response.object_id);
}

Task<> CommandExecutor::complete_info(Task<std::string> info) {
  const std::string text = co_await info;
  get_reply_writer().write_text(login_.get_permissions().has_right(Right::kMonitor) ? text
                                                                                    : remove_restricted_info(text));
}

Task<Topology> CommandExecutor::collect_visible_topology() {
  Topology topology = co_await collect_topology(worker_);
  const Permissions& permissions = login_.get_permissions();
  if (!permissions.has_right(Right::kMonitor) && !permissions.has_right(Right::kReplicate)) topology.followers.clear();
  co_return topology;
}

Task<> CommandExecutor::complete_topology(CommandId command) {
  const Topology topology = co_await collect_visible_topology();
  (command == CommandId::kRole ? write_role_reply : write_topology_reply)(topology, get_reply_writer());
}

Task<> CommandExecutor::complete_sentinel_query(SentinelQuery query) {
  const Topology topology = co_await collect_visible_topology();
  write_sentinel_reply(query, topology, get_reply_writer());
}

Task<> CommandExecutor::deliver_write_replies() {
  co_await yield_to_executor();  // Leaves the turn that spawned this task, even if the result is ready at once.
  for (PendingWrites& writes = writer_.get_pending_writes(); !writes.is_empty();) {
    co_await writes.get_oldest_result().wait_until_ready(kNoDeadline);
    // A pool behind a TCP proxy reaches the successor only on a new connection.
    if (worker_.context.disconnects_writers) should_disconnect_writer_ = true;
    reader_.get_session().advance_position(writer_.move_replies(replies_));
    reader_.get_session().record_write_reply(worker_.executor.get_time());
    on_change_();
  }
}

}  // namespace fstore
