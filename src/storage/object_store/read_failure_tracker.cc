#include "storage/object_store/read_failure_tracker.h"

#include <algorithm>

namespace fstore {
namespace {
// Attempts that are further apart may have met two outages.
constexpr Duration kMaxAttemptGap = 2500ms;
}  // namespace

void ReadFailureTracker::record_attempt(const GetRequest& request, TimePoint start_time, bool is_answered) {
  if (is_answered && !has_failures_) return;
  const std::string_view directory = get_top_directory(request.key);
  if (directory.empty()) return;
  const MutexLock lock(mutex_);
  if (!is_answered) {
    ReadFailure& failure = failures_[std::string(directory)];
    if (start_time - failure.end_time > kMaxAttemptGap) failure = {};
    failure = {request.key, request.range, std::min(failure.first_time, start_time),
               std::max(failure.last_time, start_time), get_current_time()};
  } else if (const auto entry = failures_.find(directory); entry != failures_.end()) {
    failures_.erase(entry);
  }
  has_failures_ = !failures_.empty();
}

std::vector<ReadFailure> ReadFailureTracker::list_failures() const {
  const MutexLock lock(mutex_);
  std::vector<ReadFailure> failures;
  failures.reserve(failures_.size());
  for (const auto& [directory, failure] : failures_) failures.push_back(failure);
  return failures;
}

}  // namespace fstore
