#include "server/session/session_writer.h"

namespace fstore {
namespace {

Task<> hold_until_answered(SessionWorker& worker, PendingWrites writes, MemoryReservation memory) {
  while (!writes.is_empty()) {
    memory.set_byte_count(writes.get_memory_bytes());
    co_await writes.get_oldest_result().wait_until_ready(kNoDeadline);
    writes.discard_oldest_reply(worker);
  }
}

}  // namespace

bool SessionWriter::try_reserve_memory(const Command& command, Arguments arguments, MemoryOwner owner) {
  required_bytes_ = TransactionBuilder::estimate_memory_bytes(command, arguments);
  memory_.merge(granted_);
  return memory_.try_grow(get_memory_bytes() + required_bytes_, owner);
}

Task<bool> SessionWriter::wait_for_memory(MemoryOwner owner, TimePoint arrival_time) {
  const TimePoint wait_start_time = get_current_time();
  const bool is_granted =
      co_await granted_.wait_to_grow(required_bytes_, owner, arrival_time, get_memory_deadline(arrival_time));
  record_memory_wait(wait_start_time, arrival_time, !is_granted);
  co_return is_granted;
}

// The last quarter of the timeout is left for the commit, so that a late grant does not make the write indeterminate.
TimePoint SessionWriter::get_memory_deadline(TimePoint arrival_time) const {
  return get_start_time(arrival_time) + std::min(kMemoryTimeout, worker_.context.options.write_timeout / 4 * 3);
}

void SessionWriter::record_memory_wait(TimePoint wait_start_time, TimePoint arrival_time, bool is_refused) {
  memory_wait_duration_ += get_current_time() - wait_start_time;
  if (is_refused) writes_.record_failure(get_start_time(arrival_time));
}

Status SessionWriter::execute_write(const Request& request, ReplyWriter writer) {
  const Command& command = *request.command;
  if (multi_ && command.id == CommandId::kLeaseBegin) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not allowed inside MULTI", command.name);
  }
  // An aborted transaction keeps nothing, but its commands are still validated.
  TransactionBuilder single_command;
  TransactionBuilder& builder = multi_ && !multi_->is_aborted ? multi_->builder : single_command;
  FSTORE_RETURN_IF_ERROR(
      command.is_string_command()
          ? builder.add_string_command(command, request.arguments, request.read.table, is_in_transaction())
          : builder.add_command(command, request.arguments));
  if (request.call_database) builder.get_reply_format().call_table = request.read.table;
  multi_ ? writer.write_status("QUEUED") : submit_write(builder, request.read.arrival_time);
  return {};
}

Status SessionWriter::execute_transaction_command(const Request& request, ReplyWriter writer) {
  const Command& command = *request.command;
  if (command.id == CommandId::kMulti) {
    if (multi_) {
      writer.write_error("ERR MULTI calls can not be nested");  // As in Redis, the transaction stays valid.
    } else {
      multi_ = std::make_unique<Multi>();
      writer.write_status("OK");
    }
    return {};
  }
  const std::unique_ptr<Multi> multi = std::move(multi_);
  if (!multi) return make_error(ErrorCode::kInvalidArgument, "{} without MULTI", command.name);
  if (command.id == CommandId::kDiscard) {
    writer.write_status("OK");
  } else if (multi->is_aborted) {
    writer.write_error("EXECABORT Transaction discarded because of previous errors.");
  } else if (multi->builder.get_command_count() == 0) {
    writer.write_array_header(0);
  } else {
    multi->builder.get_reply_format().is_exec = true;
    submit_write(multi->builder, request.read.arrival_time, request.get_write_token());
  }
  return {};
}

void SessionWriter::abort_transaction() {
  if (multi_) *multi_ = {.is_aborted = true};
}

void SessionWriter::authorize_transaction(const Permissions& permissions) {
  if (multi_ && multi_->have_rights_changed && !multi_->builder.is_permitted(permissions)) abort_transaction();
}

void SessionWriter::submit_write(TransactionBuilder& builder, TimePoint arrival_time, Position token) {
  worker_.counters.writes.increment();
  Transaction transaction = builder.take_transaction();
  std::string tenant(transaction.empty() ? "" : worker_.tenants.get_tenant_name(transaction.front().table));
  const TimePoint start_time = get_start_time(arrival_time);
  builder.get_reply_format().protocol = client_.protocol;
  writes_.add_write(worker_.context.node.submit_write(client_.get_writer_id(), std::move(transaction),
                                                      client_.write_term, start_time, token),
                    std::move(builder.get_reply_format()), builder.get_memory_bytes(), std::move(tenant), start_time);
}

size_t SessionWriter::get_memory_bytes() const {
  return writes_.get_memory_bytes() + (multi_ ? multi_->builder.get_memory_bytes() : 0);
}

Position SessionWriter::move_replies(ReplyQueue& replies) {
  const size_t previous_bytes = replies.get_byte_count();
  Position position = 0;
  while (!writes_.is_empty() && writes_.get_oldest_result().is_ready()) {
    position = std::max(position, writes_.move_oldest_reply(replies, worker_));
  }
  memory_.transfer_bytes(replies.get_memory(), replies.get_byte_count() - previous_bytes);
  update_memory();
  return position;
}

void SessionWriter::update_memory() {
  memory_.merge(granted_);
  memory_.set_byte_count(get_memory_bytes());
}

void SessionWriter::detach_writes() {
  if (!writes_.is_empty())
    worker_.detached_writes.spawn(hold_until_answered(worker_, std::exchange(writes_, {}), std::move(memory_)));
}

}  // namespace fstore
