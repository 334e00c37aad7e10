#include "metadata/error_reporter.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace fstore {
namespace {
constexpr Duration kLogInterval = 1s;
constexpr Duration kRecentErrorAge = 30s;
}  // namespace

void ErrorReporter::report_error(std::string_view activity, const Error& error) {
  const std::string message = fmt::format("{}: {}", activity, error.message);
  const TimePoint now = get_current_time();
  std::unique_lock lock(mutex_);
  last_error_ = message;
  last_error_time_ = now;
  if (error.code == ErrorCode::kStoreFull) last_store_full_time_ = now;
  const bool is_misconfigured = error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kInvalidArgument;
  if (error.code == ErrorCode::kUnsupported || (is_misconfigured && !has_started_)) {
    lock.unlock();
    report_fatal_error({error.code, message});
  } else if (now - last_log_time_ >= kLogInterval) {
    last_log_time_ = now;
    lock.unlock();
    spdlog::warn("{}; retrying", message);
  }
}

void ErrorReporter::report_fatal_error(Error error) {
  const std::lock_guard lock(mutex_);
  if (!fatal_error_.get_future().is_ready()) fatal_error_.set_value(std::move(error));
}

void ErrorReporter::mark_started() {
  const std::lock_guard lock(mutex_);
  has_started_ = true;
}

std::string ErrorReporter::get_recent_error(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now - last_error_time_ < kRecentErrorAge ? last_error_ : "";
}

}  // namespace fstore
