#include "cluster/replication/stream_applier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr size_t kMinCapacityBytes = 32 * kMiB;
constexpr size_t kSegmentOverheadBytes = 128;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kWarningInterval = 10s;

}  // namespace

void StreamApplier::add_segment(SharedBytes bytes, Term term) {
  term_ = term;
  byte_count_ += bytes->size() + kSegmentOverheadBytes;
  segments_.push_back(std::move(bytes));
  if (!std::exchange(is_running_, true)) tasks_.spawn(apply_segments());
}

void StreamApplier::reset_queue() {
  tasks_.cancel_all();
  segments_.clear();
  byte_count_ = 0;
  is_running_ = is_blocked_ = false;
  status_ = {};
}

bool StreamApplier::is_full() const {
  return byte_count_ > kMinCapacityBytes && segments_.size() > 1 &&
         byte_count_ > kMinCapacityBytes + replica_.adopter.get_free_overlay_bytes();
}

Task<> StreamApplier::wait_for_capacity() {
  while (is_full() && status_) {
    if (is_blocked_) {
      drop_oldest_segment();
    } else {
      co_await sleep_for(kPollInterval);
    }
  }
}

void StreamApplier::drop_oldest_segment() {
  byte_count_ -= segments_.front()->size() + kSegmentOverheadBytes;
  segments_.pop_front();
}

Task<> StreamApplier::apply_segments() {
  for (TimePoint warning_time = kNoDeadline; !segments_.empty();) {
    const std::optional<AppliedEnd> end = find_applied_end();
    if (!end || !log_.has_reached_term(term_)) {
      is_blocked_ = true;
      co_await sleep_for(kPollInterval);
      continue;
    }
    is_blocked_ = false;
    const Status status = co_await apply_committed_segment(replica_, segments_.front());
    if (status) {
      drop_oldest_segment();
      warning_time = kNoDeadline;
      continue;
    }
    if (status.error().code != ErrorCode::kPreconditionFailed && status.error().code != ErrorCode::kUnavailable) {
      status_ = status;
      co_return;
    }
    is_blocked_ = true;
    warning_time = std::min(warning_time, get_current_time() + kWarningInterval);
    co_await wait_for_retry(status.error().code, *end, warning_time);
    if (get_current_time() < warning_time) continue;
    warning_time = kNoDeadline;
    spdlog::warn("the replication stream waits for the store: {}", status.error().message);
  }
  is_running_ = false;
}

std::optional<StreamApplier::AppliedEnd> StreamApplier::find_applied_end() const {
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  if (!snapshot) return std::nullopt;
  return AppliedEnd{snapshot->point.next_slot.sequence, snapshot->point.position};
}

// Each attempt decodes the segment, which may be large.
Task<> StreamApplier::wait_for_retry(ErrorCode code, AppliedEnd end, TimePoint deadline) const {
  if (code == ErrorCode::kPreconditionFailed) {
    record_rare_branch("gap in the replication stream");
    while (find_applied_end() == end && get_current_time() < deadline) co_await sleep_for(kPollInterval);
    co_return;
  }
  do {
    co_await sleep_for(kRetryDelay);
  } while (!replica_.adopter.check_overlay_capacity() && get_current_time() < deadline);
}

}  // namespace fstore
