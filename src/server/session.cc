#include "server/session.h"

#include "server/get_batch.h"
#include "server/info.h"

namespace fstore {
namespace {

// The work of one batch, in bytes copied: about 100 µs, after which the thread serves its other sessions.
constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kRequestCostBytes = kKiB;
constexpr size_t kArgumentCostBytes = 128;
constexpr size_t kScanCostBytes = 8 * kKiB;
constexpr size_t kInfoCostBytes = 64 * kKiB;

constexpr size_t kMaxOutputBytes = 256 * kKiB;
constexpr size_t kMaxBlockedInputBytes = 64 * kKiB;
// Larger scratch buffers are freed instead of being kept for the next batch.
constexpr size_t kMaxSpareOutputBytes = kMiB;
constexpr size_t kMaxSpareArgumentCount = 64 * kKiB;

}  // namespace

Session::Session(SessionWorker& worker, Callback on_change)
    : worker_(worker),
      account_(worker.context.budget),
      client_{.id = worker.context.next_client_id++},
      reader_(worker),
      prefetcher_(worker),
      on_change_(std::move(on_change)) {
  ++worker_.context.session_count;
}

Session::~Session() { --worker_.context.session_count; }

void Session::receive_bytes(std::string_view bytes) {
  if (final_state_ != State::kOpen || is_input_closed_) return;
  const TimePoint now = worker_.executor.get_time();
  input_.append_bytes(bytes, now);
  if (blocker_ == Blocker::kNone) {
    blocker_ = execute_batch(now);
    if (blocker_ != Blocker::kNone) tasks_.spawn(continue_execution());
    return;
  }
  input_.retain_bytes();
  update_account();
  if (blocker_ == Blocker::kSlowRead) prefetch_reads();
}

void Session::close_input() { is_input_closed_ = true; }

bool Session::can_receive() const {
  if (final_state_ != State::kOpen || is_input_closed_) return false;
  // Many client libraries send a whole pipeline before they read a reply, and would deadlock with a low limit.
  return blocker_ == Blocker::kNone ||
         input_.get_bytes().size() <
             (blocker_ == Blocker::kCapacity && is_output_full() ? kMaxRequestBytes : kMaxBlockedInputBytes);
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

Session::Blocker Session::execute_batch(TimePoint now) {
  std::string& tail = output_.get_tail();
  const bool borrows_output = tail.empty() && tail.capacity() < worker_.spare_output.capacity();
  if (borrows_output) tail.swap(worker_.spare_output);
  Batch batch{.start_time = now};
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
    if (batch.work_bytes >= kBatchBytes) return Blocker::kFairness;
    gets.select_request(input_.get_bytes(), reader_.select_snapshot());
    const ParseResult parsed = parser_.parse_request(input_.get_bytes(), worker_.arguments);
    if (parsed.outcome == Outcome::kIncomplete) break;
    Blocker blocker = Blocker::kNone;
    if (parsed.outcome == Outcome::kRequest) {
      batch.arrival_time = input_.get_arrival_time(parsed.byte_count);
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

Session::Blocker Session::execute_request(Arguments arguments, Batch& batch) {
  const Command* command = find_command(arguments.front());
  Status status;
  if (command == nullptr) {
    status = make_error(ErrorCode::kInvalidArgument, "unknown command {}", quote_text(arguments.front()));
    // A web page can make a browser send HTTP to this port. The lines of its body must not run as inline commands.
    if (is_keyword(arguments.front(), "POST") || is_keyword(arguments.front(), "HOST:")) final_state_ = State::kClosed;
  } else if (!command->accepts_argument_count(arguments.size())) {
    status = make_arity_error(command->name);
  } else if (command->group == CommandGroup::kWrite) {
    status = execute_write(*command, arguments);
  } else if (command->group == CommandGroup::kTransaction) {
    status = execute_transaction_command(*command);
  } else if (multi_ && command->id != CommandId::kQuit) {
    status = make_error(ErrorCode::kInvalidArgument, "{} is not allowed inside MULTI; only writes are", command->name);
  } else if (command->group == CommandGroup::kConnection) {
    status = execute_connection_command(*command, arguments, worker_.context.node, client_, get_reply_buffer());
  } else if (!writes_.is_empty()) {
    return Blocker::kEarlierWrites;
  } else if (command->group == CommandGroup::kRead) {
    return execute_read(*command, arguments, batch);
  } else {
    if (command->id == CommandId::kInfo) batch.work_bytes += kInfoCostBytes;
    return execute_control_command(*command, arguments);
  }
  if (!status) reject_request(status.error().message);
  return Blocker::kNone;
}

Session::Blocker Session::execute_read(const Command& command, Arguments arguments, Batch& batch) {
  SessionReader::Read read{.arrival_time = batch.arrival_time, .protocol = client_.protocol};
  if (const Status status = parse_read_request(command.id, arguments, read.request); !status) {
    reject_request(status.error().message);
    return Blocker::kNone;
  }
  if (command.id == CommandId::kSnapshotBegin && reader_.is_in_snapshot() && reader_.select_snapshot() != nullptr) {
    reject_request("SNAPSHOT.BEGIN cannot be nested; send SNAPSHOT.END first");
    return Blocker::kNone;
  }
  std::string& output = output_.get_tail();
  const size_t previous_size = output.size();
  if (!reader_.try_read(read, batch.start_time, output)) {
    slow_read_.emplace(command.id, OwnedArguments(arguments), batch.arrival_time);
    return Blocker::kSlowRead;
  }
  batch.work_bytes += output.size() - previous_size + (command.id == CommandId::kRowScan ? kScanCostBytes : 0);
  return Blocker::kNone;
}

Session::Blocker Session::execute_control_command(const Command& command, Arguments arguments) {
  if (command.id == CommandId::kPromote) return Blocker::kPromotion;
  if (command.id == CommandId::kInfo) {
    get_writer().write_text(format_info(collect_info(worker_), arguments.subspan(1)));
    return Blocker::kNone;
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

void Session::reject_request(std::string_view reason) {
  get_writer().write_error(fmt::format("ERR {}", reason));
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
    if (blocker_ == Blocker::kSlowRead) co_await complete_slow_read();
    if (blocker_ == Blocker::kPromotion) co_await complete_promotion();
    blocker_ = execute_batch(worker_.executor.get_time());
    on_change_();
  }
}

Task<> Session::complete_slow_read() {
  SessionReader::Read read{.arrival_time = slow_read_->arrival_time, .protocol = client_.protocol};
  FSTORE_CHECK(parse_read_request(slow_read_->command, slow_read_->arguments.get_arguments(), read.request));
  const bool is_miss_counted = prefetcher_.has_examined(input_.get_stream_offset());
  prefetch_reads();
  co_await reader_.complete_read(read, is_miss_counted, output_);
  slow_read_.reset();
}

Task<> Session::complete_promotion() {
  const Status status = co_await worker_.context.node.promote();
  if (status) co_return get_writer().write_status("OK");
  const bool is_transient = status.error().code == ErrorCode::kUnavailable;
  get_writer().write_error(fmt::format("{} {}", is_transient ? "UNAVAILABLE" : "ERR", status.error().message));
}

Task<> Session::deliver_write_replies() {
  co_await yield_to_executor();  // Leaves the batch that spawned this task, even if the result is ready at once.
  while (!writes_.is_empty()) {
    co_await writes_.get_oldest_result().wait_until_ready(kNoDeadline);
    while (!writes_.is_empty() && writes_.get_oldest_result().is_ready()) {
      reader_.advance_position(writes_.move_oldest_reply(output_.get_tail()));
    }
    capacity_changed_.notify_all();
    on_change_();
  }
}

void Session::prefetch_reads() {
  const ReadSection section(worker_.reader);
  if (const Snapshot* snapshot = reader_.select_snapshot()) prefetcher_.prefetch_reads(input_, *snapshot);
}

}  // namespace fstore
