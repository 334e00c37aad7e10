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
// Bounds the replies that pile up in a session whose client does not read them.
constexpr size_t kMaxValueCount = 256;

}  // namespace

void PendingWrites::add_write(Future<WriteResult> result, ReplyFormat format, size_t byte_count, std::string tenant,
                              TimePoint start_time) {
  if (!is_empty()) {
    writes_.back().byte_count += get_following_replies().size();
    byte_count_ += get_following_replies().size();
  }
  value_count_ += format.value_count;
  writes_.push_back({std::move(result), std::move(format), byte_count, std::move(tenant), start_time, {}});
  byte_count_ += byte_count;
}

TimePoint PendingWrites::get_start_time(TimePoint arrival_time) const {
  return get_current_time() -
         std::max(Duration::zero(), failure_end_time_ - std::max(arrival_time, failure_start_time_));
}

bool PendingWrites::is_full() const {
  return !is_empty() &&
         (writes_.size() >= kMaxWriteCount || value_count_ >= kMaxValueCount || get_memory_bytes() >= kMaxWriteBytes ||
          writes_.back().following_replies.size() >= kMaxFollowingReplyBytes);
}

Position PendingWrites::move_oldest_reply(ReplyQueue& replies, SessionWorker& worker) {
  std::string& output = replies.get_tail();
  WorkerCounters& counters = worker.counters;
  Write& write = writes_.front();
  const WriteResult result = write.result.take_value();
  const size_t reply_offset = output.size();
  if (result.outcome == Outcome::kCommitted) {
    const ReadUsage reads = write_commit_reply(result, write.format, output);
    if (reads.read_count > 0) worker.tenant_counter.count_read(write.tenant, reads.byte_count, reads.read_count);
  } else {
    const std::string error = describe_write_failure(result);
    ReplyWriter(output, write.format.protocol).write_error(error);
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
  const size_t reply_bytes = output.size() - reply_offset;
  if (result.old_value_memory && write.format.value_count > 0)
    replies.take_old_value_memory(*result.old_value_memory, reply_bytes);
  replies.get_tail().append(write.following_replies);
  remove_oldest_write(result, worker);
  return result.outcome <= Outcome::kConflict ? result.position : 0;
}

void PendingWrites::discard_oldest_reply(SessionWorker& worker) {
  remove_oldest_write(writes_.front().result.take_value(), worker);
}

void PendingWrites::remove_oldest_write(const WriteResult& result, SessionWorker& worker) {
  if (result.outcome == Outcome::kCommitted && result.written_row_count > 0)
    worker.tenant_counter.count_write(writes_.front().tenant, result.written_row_count, result.written_bytes);
  byte_count_ -= writes_.front().byte_count;
  value_count_ -= writes_.front().format.value_count;
  writes_.pop_front();
}

}  // namespace fstore
