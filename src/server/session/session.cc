#include "server/session/session.h"
#include "server/session/authorization.h"

#include "server/session/get_batch.h"
#include "server/session/info_reply.h"

namespace fstore {
namespace {

// Work is measured in bytes copied.
constexpr size_t kRequestCostBytes = kKiB;
constexpr size_t kArgumentCostBytes = 128;
constexpr size_t kScanCostBytes = 8 * kKiB;
constexpr size_t kRefusalsPerRead = 8;  // In the same CPU time, at least.

constexpr size_t kMaxOutputBytes = 256 * kKiB;
// All that a client may send until it is authenticated.
constexpr size_t kMaxAnonymousInputBytes = 16 * kKiB;
constexpr const char* kDefaultUser = "default";
constexpr std::string_view kTlsHandshakePrefix = "\x16\x03";
// Larger scratch buffers are freed instead of being kept for the next batch.
constexpr size_t kMaxSpareOutputBytes = kMiB;
constexpr size_t kMaxSpareArgumentCount = 64 * kKiB;

}  // namespace

Session::Session(SessionWorker& worker, Callback on_change)
    : worker_(worker),
      login_(worker.context.options.authenticator),
      account_(worker.context.budget),
      client_{.id = worker.context.next_client_id++},
      reader_(worker),
      prefetcher_(worker),
      on_change_(std::move(on_change)) {
  ++worker_.context.session_count;
}

Session::~Session() { --worker_.context.session_count; }

void Session::add_gets(std::string_view bytes, GetBatch& gets) const {
  if (blocker_ == Blocker::kNone && input_.get_bytes().empty()) gets.add_requests(bytes, login_.get_permissions());
}

void Session::receive_bytes(std::string_view bytes) {
  if (final_state_ != State::kOpen || is_input_closed_) return;
  if (input_.get_stream_offset() == 0 && input_.get_bytes().empty() && bytes.starts_with(kTlsHandshakePrefix)) {
    final_state_ = State::kClosed;
    return reject_request("this port does not use TLS");
  }
  const TimePoint now = worker_.executor.get_time();
  input_.append_bytes(bytes, now);
  if (blocker_ == Blocker::kNone) {
    const size_t input_bytes = input_.get_bytes().size();
    blocker_ = execute_batch({.start_time = now, .max_work_bytes = worker_.turn_quota.get_short_turn_bytes()});
    if (blocker_ == Blocker::kNone) return;
    overload_.start_backlog(input_bytes, now);
    return tasks_.spawn(continue_execution());
  }
  overload_.record_arrival(input_.get_bytes().size(), now);
  input_.retain_bytes();
  update_account();
  if (blocker_ == Blocker::kSlowRead) prefetch_reads();
}

void Session::close_input() { is_input_closed_ = true; }

bool Session::can_receive() const {
  if (final_state_ != State::kOpen || is_input_closed_) return false;
  if (!login_.is_authenticated()) return blocker_ == Blocker::kNone;
  // Many client libraries send a whole pipeline before they read a reply, and would deadlock with a low limit.
  return blocker_ == Blocker::kNone ||
         input_.get_bytes().size() <
             (blocker_ == Blocker::kCapacity && is_output_full() ? kMaxRequestBytes : kMaxBacklogBytes);
}

void Session::consume_output(size_t byte_count) {
  if (!get_output().empty()) output_.consume_front(byte_count);
  if (std::string& tail = output_.get_tail(); tail.empty()) {
    std::string unused = std::exchange(tail, {});
    if (unused.capacity() > worker_.spare_output.capacity() && unused.capacity() <= kMaxSpareOutputBytes) {
      worker_.spare_output.swap(unused);
    }
  }
  update_account();
  if (blocker_ == Blocker::kCapacity && !is_at_capacity()) capacity_changed_.notify_all();
}

Session::State Session::get_state() const {
  if (blocker_ != Blocker::kNone || !writes_.is_empty()) return State::kOpen;
  return final_state_ == State::kOpen && is_input_closed_ ? State::kClosed : final_state_;
}

bool Session::is_output_full() const { return output_.get_size() >= kMaxOutputBytes; }

void Session::update_account() {
  account_.set_byte_count(input_.get_owned_bytes() + output_.get_size() +
                          (multi_ ? multi_->builder.get_memory_bytes() : 0));
}

Session::Blocker Session::execute_batch(Batch batch) {
  std::string& tail = output_.get_tail();
  const bool borrows_output = tail.empty() && tail.capacity() < worker_.spare_output.capacity();
  if (borrows_output) tail.swap(worker_.spare_output);
  refresh_login();
  const Blocker blocker = execute_requests(batch);
  if (borrows_output && tail.empty()) tail.swap(worker_.spare_output);

  if (final_state_ != State::kOpen) input_.consume_bytes(input_.get_bytes().size());
  input_.retain_bytes();
  if (worker_.arguments.capacity() > kMaxSpareArgumentCount) worker_.arguments = std::vector<std::string_view>();
  update_account();
  return blocker;
}

Session::Blocker Session::execute_requests(Batch& batch) {
  using Outcome = ParseResult::Outcome;
  GetBatch gets(worker_);  // Also the ReadSection of all these requests.
  while (!input_.get_bytes().empty() && final_state_ == State::kOpen) {
    if (is_at_capacity()) return Blocker::kCapacity;
    if (!batch.refuses_reads && should_refuse_reads(batch, gets)) {
      batch.refuses_reads = true;
      batch.max_work_bytes = batch.work_bytes + kRefusalsPerRead * kTurnBytes;
    }
    if (batch.work_bytes >= batch.max_work_bytes) return Blocker::kFairness;
    // A batch would not find the prefetched pages, and the next miss would discard it.
    if (prefetcher_.is_empty() && !batch.refuses_reads)
      gets.select_request(input_.get_bytes(), reader_.select_snapshot(), login_.get_permissions());
    const ParseResult parsed = parser_.parse_request(input_.get_bytes(), worker_.arguments);
    if (!login_.is_authenticated() && !check_anonymous_input(parsed)) break;
    if (parsed.outcome == Outcome::kIncomplete) break;
    Blocker blocker = Blocker::kNone;
    if (parsed.outcome == Outcome::kRequest) {
      batch.arrival_time = input_.get_arrival_time(parsed.byte_count);
      batch.end_offset = input_.get_stream_offset() + parsed.byte_count;
      batch.work_bytes += kRequestCostBytes + kArgumentCostBytes * worker_.arguments.size();
      blocker = execute_request(worker_.arguments, batch);
      if (blocker == Blocker::kEarlierWrites) return blocker;
    } else if (parsed.outcome != Outcome::kSkipped) {
      reject_request(parsed.error);
      if (parsed.outcome == Outcome::kMalformed) final_state_ = State::kClosed;
    }
    input_.consume_bytes(parsed.byte_count);
    if (blocker != Blocker::kNone) return blocker;
  }
  return Blocker::kNone;
}

// A get whose row has been looked up already costs little more to serve than to refuse.
bool Session::should_refuse_reads(const Batch& batch, const GetBatch& gets) const {
  return overload_.is_overloading(batch.start_time) && !gets.has_unused_rows() &&
         worker_.turn_quota.is_exhausted(batch.work_bytes, batch.start_time - input_.get_arrival_time(1));
}

void Session::refuse_read() {
  output_.get_tail().append("-UNAVAILABLE the node is overloaded\r\n");
  worker_.counters.refusals[static_cast<size_t>(Refusal::kUnavailable)].increment();
  worker_.counters.overload_refusals.increment();
}

Session::Blocker Session::execute_request(Arguments arguments, Batch& batch) {
  const Command* command = find_command(arguments.front());
  Status status;
  if (command == nullptr) {
    status = make_error(ErrorCode::kInvalidArgument, "unknown command {}", quote_text(arguments.front()));
    // A web page can make a browser send HTTP to this port. The lines of its body must not run as inline commands.
    if (is_keyword(arguments.front(), "POST") || is_keyword(arguments.front(), "HOST:")) final_state_ = State::kClosed;
  } else if (!command->accepts_argument_count(arguments.size())) {
    status = make_arity_error(command->name);
  } else if (!authorize_request(*command, arguments)) {
    return Blocker::kNone;
  } else if (command->group == CommandGroup::kWrite) {
    status = execute_write(*command, arguments);
  } else if (command->group == CommandGroup::kTransaction) {
    status = execute_transaction_command(*command);
  } else if (multi_ && command->id != CommandId::kQuit) {
    status = make_error(ErrorCode::kInvalidArgument, "{} is not allowed inside MULTI; only writes are", command->name);
  } else if (command->id == CommandId::kAuth || command->id == CommandId::kHello) {
    return execute_login(*command, arguments);
  } else if (command->group == CommandGroup::kConnection) {
    status = execute_connection_command(*command, arguments, client_, get_reply_buffer());
  } else if (!writes_.is_empty()) {
    return Blocker::kEarlierWrites;
  } else if (command->group == CommandGroup::kRead && batch.refuses_reads && command->id != CommandId::kSnapshotBegin) {
    refuse_read();
  } else if (command->group == CommandGroup::kRead) {
    return execute_read(*command, arguments, batch);
  } else {
    return execute_control_command(*command, arguments);
  }
  if (!status) reject_request(status.error().message);
  return Blocker::kNone;
}

bool Session::authorize_request(const Command& command, Arguments arguments) {
  if (worker_.context.options.authenticator == nullptr) return true;
  if (login_.is_authenticated()) {
    const Status status = check_permissions(command, arguments, login_.get_permissions());
    if (status) return true;
    reject_request(status.error().message, "NOPERM");
  } else {
    if (is_allowed_before_login(command.id)) return true;
    reject_request("Authentication required.", "NOAUTH");
  }
  worker_.counters.denied_requests.increment();
  return false;
}

bool Session::check_anonymous_input(const ParseResult& parsed) {
  using Outcome = ParseResult::Outcome;
  const size_t byte_count = parsed.outcome == Outcome::kIncomplete ? input_.get_bytes().size() : parsed.byte_count;
  if (parsed.outcome != Outcome::kOversized &&
      input_.get_stream_offset() + byte_count - anonymous_offset_ <= kMaxAnonymousInputBytes) {
    return true;
  }
  reject_request("Authentication required; the input before AUTH exceeds the limit of 16 KiB.", "NOAUTH");
  worker_.counters.denied_requests.increment();
  final_state_ = State::kClosed;
  return false;
}

bool Session::refresh_login() {
  if (!login_.refresh_user()) return false;
  anonymous_offset_ = input_.get_stream_offset();
  if (multi_ && login_.is_authenticated()) {
    *multi_ = {.is_aborted = true};  // Its queued commands were checked against the previous rights.
  } else if (multi_) {
    // After a new AUTH, the client could not tell whether its next writes still belong to the transaction.
    reject_request("Authentication required; the user changed during MULTI, and nothing was applied.", "NOAUTH");
    final_state_ = State::kClosed;
  }
  return true;
}

Session::Blocker Session::execute_login(const Command& command, Arguments arguments) {
  Result<LoginRequest> request = parse_login_request(command, arguments, client_);
  const bool has_users = worker_.context.options.authenticator != nullptr;
  if (!request) {
    reject_request(request.error().message, request.error().code == ErrorCode::kUnsupported ? "NOPROTO" : "ERR");
  } else if (has_users && request->password) {
    login_request_ = std::make_unique<LoginRequest>(std::move(*request));
    return Blocker::kLogin;
  } else if (!login_.is_authenticated()) {
    reject_request("Authentication required; send HELLO version AUTH user password, or AUTH first.", "NOAUTH");
  } else if (request->password && !request->user) {
    reject_request(
        "AUTH <password> called without any password configured for the default user. "
        "Are you sure your configuration is correct?");
  } else if (request->user.value_or(kDefaultUser) != kDefaultUser) {
    // As in Redis without a password, the default user accepts any password and no other user exists.
    reject_request("invalid username-password pair or user is disabled; this node has no --users-file.", "WRONGPASS");
  } else {
    accept_login_request(*request, worker_.context.node, client_, get_reply_buffer());
  }
  return Blocker::kNone;
}

Session::Blocker Session::execute_read(const Command& command, Arguments arguments, Batch& batch) {
  SessionReader::Read read{.arrival_time = batch.arrival_time, .protocol = client_.protocol};
  if (const Status status = parse_read_request(command.id, arguments, read.request); !status) {
    reject_request(status.error().message);
    return Blocker::kNone;
  }
  read.request.visible_tables = &login_.get_permissions().get_readable_tables();
  if (command.id == CommandId::kSnapshotBegin && reader_.is_in_snapshot() && reader_.select_snapshot() != nullptr) {
    reject_request("SNAPSHOT.BEGIN cannot be nested; send SNAPSHOT.END first");
    return Blocker::kNone;
  }
  std::string& output = output_.get_tail();
  const size_t previous_size = output.size();
  std::shared_ptr<ReadPrefetcher::Prefetch> prefetch = prefetcher_.take_prefetch(batch.end_offset);
  if (prefetch) read.prefetched_pages = &prefetch->pages;
  if (!reader_.try_read(read, batch.start_time, output)) {
    slow_read_.emplace(command.id, OwnedArguments(arguments), batch.arrival_time, std::move(prefetch));
    return Blocker::kSlowRead;
  }
  worker_.counters.fast_read_durations.record_event(batch.arrival_time, worker_.executor);
  batch.work_bytes += output.size() - previous_size + (command.id == CommandId::kRowScan ? kScanCostBytes : 0);
  return Blocker::kNone;
}

Session::Blocker Session::execute_identify(Arguments arguments) {
  if (arguments.size() == 1) {
    get_writer().write_integer(worker_.context.node.get_status().node_id);
    return Blocker::kNone;
  }
  const Result<uint64_t> object_id =
      arguments.size() == 2 ? parse_unsigned_integer("object", arguments[1]) : make_arity_error("IDENTIFY");
  if (!object_id) {
    reject_request(object_id.error().message);
    return Blocker::kNone;
  }
  challenge_response_ = worker_.context.node.answer_challenge({*object_id});
  return Blocker::kChallenge;
}

Session::Blocker Session::execute_control_command(const Command& command, Arguments arguments) {
  if (command.id == CommandId::kIdentify) return execute_identify(arguments);
  if (command.id == CommandId::kPromote) return Blocker::kPromotion;
  if (command.id == CommandId::kInfo) {
    info_ = produce_info(worker_, OwnedArguments(arguments.subspan(1)));
    return Blocker::kInfo;
  }
  if (command.id == CommandId::kSnapshotEnd) reader_.end_snapshot();
  if (command.id == CommandId::kQuit) final_state_ = State::kClosed;
  if (command.id == CommandId::kReplicate) final_state_ = State::kReplicating;
  get_writer().write_status("OK");
  return Blocker::kNone;
}

Status Session::execute_write(const Command& command, Arguments arguments) {
  if (reader_.is_in_snapshot()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not allowed inside a snapshot; send SNAPSHOT.END first",
                      command.name);
  }
  if (multi_ && command.id == CommandId::kLeaseBegin) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not allowed inside MULTI", command.name);
  }
  // An aborted transaction keeps nothing, but its commands are still validated.
  TransactionBuilder single_command;
  TransactionBuilder& builder = multi_ && !multi_->is_aborted ? multi_->builder : single_command;
  FSTORE_RETURN_IF_ERROR(builder.add_command(command, arguments));
  multi_ ? get_writer().write_status("QUEUED") : submit_write(builder, std::nullopt);
  return {};
}

Status Session::execute_transaction_command(const Command& command) {
  if (command.id == CommandId::kMulti) {
    if (multi_) {
      get_writer().write_error("ERR MULTI calls can not be nested");  // As in Redis, the transaction stays valid.
    } else {
      multi_ = std::make_unique<Multi>();
      get_writer().write_status("OK");
    }
    return {};
  }
  const std::unique_ptr<Multi> multi = std::move(multi_);
  if (!multi) return make_error(ErrorCode::kInvalidArgument, "{} without MULTI", command.name);
  if (command.id == CommandId::kDiscard) {
    get_writer().write_status("OK");
  } else if (multi->is_aborted) {
    get_writer().write_error("EXECABORT Transaction discarded because of previous errors.");
  } else if (multi->builder.get_command_count() == 0) {
    get_writer().write_array_header(0);
  } else {
    submit_write(multi->builder, multi->builder.get_command_count());
  }
  return {};
}

void Session::submit_write(TransactionBuilder& builder, std::optional<size_t> command_count) {
  const bool is_first = writes_.is_empty();
  worker_.counters.writes.increment();
  writes_.add_write(worker_.context.node.submit_write(client_.id, builder.take_transaction()), command_count,
                    builder.get_memory_bytes());
  if (is_first) tasks_.spawn(deliver_write_replies());
}

void Session::reject_request(std::string_view reason, std::string_view code) {
  get_writer().write_error(fmt::format("{} {}", code, reason));
  if (multi_) *multi_ = {.is_aborted = true};
}

Task<> Session::continue_execution() {
  // A slow read can finish without suspending, so several batches could otherwise run without a yield.
  constexpr int kMaxBatchesPerYield = 8;
  for (int batch_count = 1; blocker_ != Blocker::kNone; ++batch_count) {
    if (blocker_ == Blocker::kFairness || batch_count % kMaxBatchesPerYield == 0) co_await yield_to_executor();
    while ((blocker_ == Blocker::kCapacity && is_at_capacity()) ||
           (blocker_ == Blocker::kEarlierWrites && !writes_.is_empty())) {
      co_await capacity_changed_.wait();
    }
    const uint32_t wait_count = reader_.get_wait_count();
    const bool is_cached_read = slow_read_ && !slow_read_->prefetch;
    if (blocker_ == Blocker::kSlowRead) co_await complete_slow_read();
    if (blocker_ == Blocker::kPromotion) co_await complete_promotion();
    if (blocker_ == Blocker::kLogin) co_await complete_login();
    if (blocker_ == Blocker::kInfo) co_await complete_info();
    if (blocker_ == Blocker::kChallenge) co_await complete_challenge();
    const bool has_needed_only_cpu = blocker_ == Blocker::kFairness ||
                                     (blocker_ == Blocker::kCapacity && writes_.is_empty()) ||
                                     (is_cached_read && reader_.get_wait_count() == wait_count);
    blocker_ = execute_batch(start_next_batch(has_needed_only_cpu));
    on_change_();
  }
}

Session::Batch Session::start_next_batch(bool has_needed_only_cpu) {
  const TimePoint now = worker_.executor.get_time();
  if (!has_needed_only_cpu) {
    overload_.record_wait();
  } else if (worker_.turn_quota.is_saturated()) {
    overload_.record_turn(input_.get_bytes().size(), now - input_.get_arrival_time(1), now);
  }
  // A read of several slices has used up the quota.
  const size_t work_bytes = has_needed_only_cpu && blocker_ == Blocker::kSlowRead ? kTurnBytes : 0;
  const size_t turn_bytes = overload_.is_open_loop() ? worker_.turn_quota.get_short_turn_bytes() : kTurnBytes;
  return {.start_time = now, .max_work_bytes = work_bytes + turn_bytes, .work_bytes = work_bytes};
}

Task<> Session::complete_slow_read() {
  SessionReader::Read read{.arrival_time = slow_read_->arrival_time, .protocol = client_.protocol};
  FSTORE_CHECK(parse_read_request(slow_read_->command, slow_read_->arguments.get_arguments(), read.request));
  const bool is_miss_counted = prefetcher_.has_examined(input_.get_stream_offset());
  prefetch_reads();
  if (slow_read_->prefetch) {
    co_await slow_read_->prefetch->wait_until_finished();
    read.prefetched_pages = &slow_read_->prefetch->pages;
  }
  // A read can wait for long, so it is checked and executed again if the user's rights have changed meanwhile.
  const Arguments arguments = slow_read_->arguments.get_arguments();
  do {
    read.request.visible_tables = &login_.get_permissions().get_readable_tables();
    OutputBuffer reply;
    co_await reader_.complete_read(read, is_miss_counted, reply);
    if (slow_read_->command == CommandId::kSnapshotBegin || !refresh_login()) {
      output_.append_buffer(reply);
      break;
    }
  } while (authorize_request(*find_command(arguments.front()), arguments));
  worker_.counters.slow_read_durations.record_duration(worker_.executor.get_time() - read.arrival_time);
  slow_read_.reset();
}

Task<> Session::complete_promotion() {
  const Status status = co_await worker_.context.node.promote();
  if (status) co_return get_writer().write_status("OK");
  const bool is_transient = status.error().code == ErrorCode::kUnavailable;
  get_writer().write_error(fmt::format("{} {}", is_transient ? "UNAVAILABLE" : "ERR", status.error().message));
}

Task<> Session::complete_login() {
  const std::unique_ptr<LoginRequest> request = std::move(login_request_);
  const std::string name = request->user.value_or(kDefaultUser);
  Result<UserPointer> user =
      co_await worker_.context.options.authenticator->authenticate_user(name, *request->password);
  if (user) {
    login_.set_user(std::move(*user));
    co_return accept_login_request(*request, worker_.context.node, client_, get_reply_buffer());
  }
  worker_.counters.failed_logins.increment();
  reject_request(user.error().message, user.error().code == ErrorCode::kUnavailable ? "UNAVAILABLE" : "WRONGPASS");
}

Task<> Session::complete_info() {
  const std::string text = co_await *std::exchange(info_, std::nullopt);
  get_writer().write_text(login_.get_permissions().has_right(Right::kMonitor) ? text : remove_restricted_info(text));
}

Task<> Session::complete_challenge() {
  const ChallengeResponse response = co_await *std::exchange(challenge_response_, std::nullopt);
  get_writer().write_array_header(2);
  get_writer().write_integer(fmt::underlying(response.outcome));
  get_writer().write_integer(response.object_id);
}

Task<> Session::deliver_write_replies() {
  co_await yield_to_executor();  // Leaves the batch that spawned this task, even if the result is ready at once.
  while (!writes_.is_empty()) {
    co_await writes_.get_oldest_result().wait_until_ready(kNoDeadline);
    while (!writes_.is_empty() && writes_.get_oldest_result().is_ready()) {
      reader_.advance_position(writes_.move_oldest_reply(output_.get_tail(), worker_.counters));
    }
    capacity_changed_.notify_all();
    on_change_();
  }
}

void Session::prefetch_reads() {
  if (overload_.is_overloading(worker_.executor.get_time())) return;  // These reads will probably be refused.
  const ReadSection section(worker_.reader);
  if (const Snapshot* snapshot = reader_.select_snapshot()) {
    prefetcher_.prefetch_reads(input_, *snapshot, login_.get_permissions());
  }
}

}  // namespace fstore
