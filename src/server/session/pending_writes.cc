#include "server/session/pending_writes.h"

#include "admission/tenant_policy.h"
#include "server/resp/reply_writer.h"
#include "server/session/commands.h"

namespace fstore {
namespace {

using Outcome = WriteResult::Outcome;

constexpr size_t kMaxWriteCount = 8192;
constexpr size_t kMaxWriteBytes = 16 * kMiB;
// These are not reserved in advance.
constexpr size_t kMaxFollowingReplyBytes = 256 * kKiB;

std::string describe_failure(const WriteResult& result) {
  switch (result.outcome) {
    case Outcome::kNoTable:
      return format_missing_table_error(result.position, result.detail);
    case Outcome::kTableExists:
      return fmt::format("EXISTS position={} table {} exists already", result.position, quote_text(result.detail));
    case Outcome::kLeaseConflict:
      return fmt::format("CONFLICT position={} {}", result.position, result.detail);
    case Outcome::kConflict:
      return fmt::format("CONFLICT position={} the condition on row {} of table {} does not hold", result.position,
                         quote_text(result.key), quote_text(result.detail));
    case Outcome::kOutOfBounds:
      return fmt::format("CONFLICT position={} the incremented value of row {} of table {} is out of bounds",
                         result.position, quote_text(result.key), quote_text(result.detail));
    case Outcome::kNotInteger:
      return fmt::format("ERR position={} the value of row {} of table {} is not an integer or out of range",
                         result.position, quote_text(result.key), quote_text(result.detail));
    case Outcome::kTooLarge:
      return fmt::format("ERR position={} the values that the transaction reads exceed the limit of {} bytes",
                         result.position, kMaxCopiedValueBytes);
    case Outcome::kReadOnly:
      return fmt::format("READONLY primary={} this node is not the primary",
                         result.detail.empty() ? "unknown" : result.detail);
    case Outcome::kLoading:
      return "LOADING " + (result.detail.empty() ? "the node is recovering" : result.detail);
    case Outcome::kUnavailable:
      return "UNAVAILABLE " + result.detail;
    default:
      return "INDETERMINATE " + result.detail;
  }
}

void write_command_results(const WriteResult& result, size_t command_count, ReplyWriter writer) {
  auto increment = result.incremented_values.begin();
  for (size_t index = 0; index < command_count; ++index) {
    const bool is_increment = increment != result.incremented_values.end() && increment->command_index == index;
    if (is_increment) writer.write_array_header(2);
    writer.write_integer(result.position);
    if (is_increment) writer.write_signed_integer(increment++->value);
  }
}

}  // namespace

void PendingWrites::add_write(Future<WriteResult> result, std::optional<size_t> command_count, size_t byte_count,
                              std::string tenant, TimePoint start_time) {
  if (!is_empty()) {
    writes_.back().byte_count += get_following_replies().size();
    byte_count_ += get_following_replies().size();
  }
  writes_.push_back({std::move(result), command_count, byte_count, std::move(tenant), start_time, {}});
  byte_count_ += byte_count;
}

TimePoint PendingWrites::get_start_time(TimePoint arrival_time) const {
  return get_current_time() -
         std::max(Duration::zero(), failure_end_time_ - std::max(arrival_time, failure_start_time_));
}

bool PendingWrites::is_full() const {
  return !is_empty() && (writes_.size() >= kMaxWriteCount || get_memory_bytes() >= kMaxWriteBytes ||
                         writes_.back().following_replies.size() >= kMaxFollowingReplyBytes);
}

Position PendingWrites::move_oldest_reply(std::string& output, SessionWorker& worker) {
  WorkerCounters& counters = worker.counters;
  Write& write = writes_.front();
  const WriteResult result = write.result.take_value();
  ReplyWriter writer(output, Protocol::kResp2);  // These replies are the same in both versions.
  if (result.new_lease != 0) {
    writer.write_array_header(2);
    writer.write_integer(result.position);
    writer.write_integer(result.new_lease);
  } else if (result.outcome == Outcome::kCommitted) {
    if (write.command_count) writer.write_array_header(*write.command_count);
    write_command_results(result, write.command_count.value_or(1), writer);
  } else {
    const std::string error = describe_failure(result);
    writer.write_error(error);
    if (result.outcome >= Outcome::kUnavailable && !is_exceeded_limit(result.detail))
      counters.failed_writes.increment();
    if (result.outcome == Outcome::kUnavailable && !write.tenant.empty() &&
        worker.usage.should_sample(write.byte_count))
      worker.usage.add_sample(TenantUsage{write.tenant, TenantUsage::kOneRefusal}, write.byte_count);
    for (size_t index = 0; index < kWriteErrorCodes.size(); ++index) {
      if (error.starts_with(kWriteErrorCodes[index])) counters.write_errors[index].increment();
    }
  }
  counters.write_durations.record_duration(get_current_time() - write.submit_time);
  failure_end_time_ = kDistantPast;
  if (result.outcome >= Outcome::kReadOnly && !is_exceeded_limit(result.detail)) record_failure(write.start_time);
  output.append(write.following_replies);
  discard_oldest_write();
  return result.outcome <= Outcome::kConflict ? result.position : 0;
}

void PendingWrites::discard_oldest_write() {
  byte_count_ -= writes_.front().byte_count;
  writes_.pop_front();
}

}  // namespace fstore
