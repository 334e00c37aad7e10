#include "server/session/session_reader.h"

#include <fmt/compile.h>

#include <array>

#include "server/session/read_limits.h"
#include "server/session/string_replies.h"

namespace fstore {
namespace {

using Kind = ReadOutcome::Kind;
using Progress = ReadExecution::Progress;

// A larger result is reserved before it is written.
constexpr size_t kMaxUnreservedResultBytes = 256 * kKiB;
// Roughly what write_reply_prefix() writes.
constexpr size_t kReplyPrefixBytes = 24;

// The start of a read's reply in both protocols. Consecutive replies of a thread mostly have the same one.
std::string_view format_read_header(Position position, uint64_t checkpoint_id) {
  struct Header {
    Position position;
    uint64_t checkpoint_id;
    size_t byte_count;  // 0 before the first call.
    std::array<char, 56> bytes;
  };
  thread_local Header header{};
  if (header.position != position || header.checkpoint_id != checkpoint_id || header.byte_count == 0) {
    const char* end = fmt::format_to(header.bytes.data(), FMT_COMPILE("*3\r\n:{}\r\n:{}\r\n"), position, checkpoint_id);
    header.position = position;
    header.checkpoint_id = checkpoint_id;
    header.byte_count = static_cast<size_t>(end - header.bytes.data());
  }
  return {header.bytes.data(), header.byte_count};
}

// Everything before the result.
void write_reply_prefix(const Request& request, Position position, uint64_t checkpoint_id, Protocol protocol,
                        std::string& output) {
  if (request.call_database) write_call_header(position, request.read.table, {output, protocol});
  if (!request.is_string_command()) output.append(format_read_header(position, checkpoint_id));
}

// The part of the result before its elements. `number` is ReadOutcome::number.
void write_result_header(const Request& request, size_t element_count, int64_t number, ReplyWriter writer) {
  if (request.is_string_command())
    return write_string_result_header(request.command->string_command, element_count, number, writer);
  if (request.read.type == ReadRequest::Type::kBeginSnapshot) writer.write_status("OK");
  if (request.read.has_array_result()) writer.write_array_header(element_count);
  if (request.read.is_count()) writer.write_integer(element_count);
  if (request.read.row_result == ReadRequest::RowResult::kTimeToLive) writer.write_signed_integer(number);
}

}  // namespace

bool SessionReader::try_read(const Request& request, FirstLookup& lookup, TimePoint now) {
  const Snapshot* snapshot = session_.find_snapshot(request.read, now);
  if (snapshot == nullptr) return false;
  if (lookup.snapshot != snapshot) return try_execute(request, *snapshot, lookup, now);
  if (lookup.row == nullptr || lookup.row->value.value_or("").size() > kMaxUnreservedResultBytes ||
      !session_.try_serve_result(request.read, *snapshot, lookup.row->deadline_ms, lookup.row->value ? 0 : 1, now)) {
    return false;
  }
  ReplyWriter writer(replies_.get_tail(), protocol_);
  write_reply_prefix(request, snapshot->point.position, snapshot->checkpoint.id, protocol_, replies_.get_tail());
  writer.write_element(lookup.row->value);
  return true;
}

bool SessionReader::try_execute(const Request& request, const Snapshot& snapshot, FirstLookup& lookup, TimePoint now) {
  std::string& output = replies_.get_tail();
  ReplyWriter writer(output, protocol_);
  const size_t reply_offset = output.size();
  write_reply_prefix(request, snapshot.point.position, snapshot.checkpoint.id, protocol_, output);
  const size_t result_offset = output.size();
  FirstSlice& slice = worker_.first_slice;
  slice.loader.forget_missing_pages();
  slice.loader.release_pages();
  ReadExecution& execution = slice.execution.emplace(request.read, snapshot, worker_.reads.tables, slice.loader);
  const Progress progress = execution.run_slice([&](auto element) { writer.write_element(element); },
                                                [](size_t) { return kMaxUnreservedResultBytes; });
  work_bytes_ += execution.get_slice_bytes();
  const bool is_served = (progress == Progress::kFinished || progress == Progress::kNoTable) &&
                         session_.try_serve_result(request.read, snapshot, execution.get_min_deadline_ms(),
                                                   execution.get_absent_rows(), now);
  const bool can_continue = progress == Progress::kMissingPages || progress == Progress::kBudgetExhausted;
  if (can_continue) slice.encoded_elements.assign(output, result_offset);
  if (!is_served || progress == Progress::kNoTable) output.resize(reply_offset);
  if (!is_served) {
    lookup = {.snapshot = &snapshot, .slice = can_continue ? &slice : nullptr};
  } else if (progress == Progress::kNoTable) {
    write_missing_table_error(snapshot.point.position, execution.get_missing_table());
  } else {
    std::string header;
    const int64_t number = get_reply_number(request.read, execution.get_number(), execution.get_min_deadline_ms());
    write_result_header(request, execution.get_element_count(), number, {header, protocol_});
    output.insert(result_offset, header);
  }
  return is_served;
}

// The log time stands still without writes, so a time to live counts from the clock, except in a snapshot.
int64_t SessionReader::get_reply_number(const ReadRequest& request, int64_t number, uint64_t deadline_ms) const {
  if (request.row_result != ReadRequest::RowResult::kTimeToLive || number < 0 || session_.is_in_snapshot())
    return number;
  const uint64_t time_ms =
      worker_.reads.engine.get_expiry_clock().get_time_to_live_start_ms(worker_.executor.get_time());
  return std::min(number, static_cast<int64_t>(deadline_ms - std::min(deadline_ms, time_ms)));
}

bool SessionReader::try_read(const Request& request, DeferredRequest::Read& read, MemoryOwner owner, TimePoint now) {
  const std::optional<ReadOutcome> outcome = session_.try_complete_read(read.pending, owner, now);
  if (outcome) append_reply(request, *outcome, read);
  return outcome.has_value();
}

void SessionReader::start_read(DeferredRequest& deferred, const FirstLookup& lookup, RequestContext context) {
  deferred.is_examined = true;
  if (deferred.read) return;
  // Its page is then fetched while the proof is in progress.
  const ReadRequest& request = deferred.request.read;
  if (request.type == ReadRequest::Type::kGet && session_.needs_proof(request) && can_prefetch()) {
    return start_prefetch(deferred, lookup, std::move(context));
  }
  deferred.read.emplace(worker_.reads, deferred.request.read, std::move(context), protocol_);
  if (lookup.snapshot != nullptr) deferred.read->pending.start_execution(lookup);
}

void SessionReader::start_prefetch(DeferredRequest& deferred, FirstLookup lookup, RequestContext context) {
  if (lookup.snapshot == nullptr) lookup.snapshot = session_.select_snapshot();
  if (lookup.snapshot == nullptr) return;
  deferred.read.emplace(worker_.reads, deferred.request.read, std::move(context), protocol_)
      .pending.start_prefetch(lookup, prefetch_share_);
}

void SessionReader::finish_read(const ReadOutcome& outcome, DeferredRequest& deferred) {
  const PendingRead& pending = deferred.read->pending;
  Request& request = deferred.request;
  if (outcome.kind == Kind::kServed && request.verdict != Verdict::kUnchecked && request.read.reads_rows() &&
      !try_charge_read_bytes(worker_.tenants, request, kReplyPrefixBytes + pending.get_result_bytes(),
                             worker_.executor.get_time())) {
    replies_.borrow_spare_buffer();
    return refuse_unstarted_read(request);
  }
  append_reply(request, outcome, *deferred.read);
}

void SessionReader::append_reply(const Request& request, const ReadOutcome& outcome, DeferredRequest::Read& read) {
  replies_.borrow_spare_buffer();
  ReplyWriter writer(replies_.get_tail(), protocol_);
  if (outcome.kind == Kind::kRefused) {
    if (outcome.refusal != Refusal::kLoading) return refuse_read(outcome.refusal, outcome.detail, outcome.store_error);
    const NodeStatus status = worker_.context.node.get_status();
    return refuse_read(outcome.refusal, status.get_loading_reason(), status.last_store_error);
  }
  if (outcome.kind == Kind::kShed) return shed_read(request.read);
  if (outcome.kind == Kind::kTooLarge)
    return writer.write_error("ERR reply exceeds the limit of 64 MiB; request fewer rows");
  if (outcome.kind == Kind::kNoTable) return write_missing_table_error(outcome.position, outcome.detail);
  write_reply_prefix(request, outcome.position, outcome.checkpoint_id, protocol_, replies_.get_tail());
  write_result_header(request, outcome.element_count,
                      get_reply_number(request.read, outcome.number, outcome.min_deadline_ms), writer);
  replies_.append_buffer(read.elements.get_buffer());
  read.pending.transfer_memory(replies_.get_memory());
  replies_.release_unused_memory();
}

void SessionReader::refuse_unstarted_read(const Request& request) {
  if (request.verdict < Verdict::kOverReadLimit) return shed_read(request.read);
  const std::string_view tenant = worker_.tenants.get_tenant_name(request.read.get_table(request.limited_row_index));
  const TenantLimit limit = request.verdict == Verdict::kOverReadLimit ? TenantLimit::kReads : TenantLimit::kReadBytes;
  refuse_read(Refusal::kUnavailable,
              describe_exceeded_limit(tenant, limit, worker_.tenants.get_settings(get_tenant_id(tenant))));
}

void SessionReader::write_missing_table_error(Position position, std::string_view table) {
  session_.take_served_read();  // A read that fails does not count for its tenant.
  ReplyWriter(replies_.get_tail(), protocol_).write_error(format_missing_table_error(position, table));
}

void SessionReader::shed_read(const ReadRequest& request) {
  refuse_read(Refusal::kUnavailable, "the node is overloaded");
  worker_.counters.overload_refusals.increment();
  worker_.reads.shedder.record_refusal(request.arrival_time);
}

void SessionReader::refuse_read(Refusal refusal, std::string_view reason, std::string_view store_error) {
  const auto index = static_cast<size_t>(refusal);
  worker_.counters.refusals[index].increment();
  if (refusal == Refusal::kUnavailable && !is_exceeded_limit(reason)) worker_.counters.failed_reads.increment();
  refusal_ = refusal;
  std::string& output = replies_.get_tail().append("-").append(kRefusalCodes[index]).append(" ").append(reason);
  if (!store_error.empty() && login_.get_permissions().has_right(Right::kMonitor)) {
    output.append(": ").append(to_single_line(store_error));
  }
  output.append("\r\n");
}

}  // namespace fstore
