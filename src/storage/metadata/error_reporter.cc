#include "storage/metadata/error_reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "storage/format/object_keys.h"

namespace fstore {
namespace {
constexpr Duration kLogInterval = 1s;
constexpr Duration kRecentErrorAge = 30s;
}  // namespace

ErrorReporter::PendingUpload::PendingUpload(ErrorReporter& errors, std::string_view key, size_t byte_count)
    : errors_(errors), byte_count_(byte_count), is_pack_(parse_pack_key(key).has_value()) {
  const MutexLock lock(errors_.mutex_);
  entry_ = errors_.pending_uploads_.insert(errors_.pending_uploads_.end(), this);
}

ErrorReporter::PendingUpload::~PendingUpload() {
  const MutexLock lock(errors_.mutex_);
  errors_.pending_uploads_.erase(entry_);
}

void ErrorReporter::PendingUpload::record_success() {
  const MutexLock lock(errors_.mutex_);
  errors_.last_upload_time_ = get_current_time();
}

std::optional<UploadStall> ErrorReporter::find_upload_stall() const {
  const MutexLock lock(mutex_);
  if (pending_uploads_.empty()) return std::nullopt;
  const PendingUpload& upload = *pending_uploads_.front();
  const TimePoint start_time = std::max({upload.start_time_, last_upload_time_, last_store_full_time_.load()});
  return UploadStall{get_current_time() - start_time, upload.byte_count_, upload.is_pack_};
}

void ErrorReporter::report_error(std::string_view activity, const Error& error) {
  const std::string message =
      key_namespace_.load().qualify_keys_in_text(fmt::format("{}: {}", activity, error.message));
  const TimePoint now = get_current_time();
  MutexLock lock(mutex_);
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

void ErrorReporter::report_permanent_error(std::string message) {
  message = key_namespace_.load().qualify_keys_in_text(std::move(message));
  spdlog::error("{}", message);
  const MutexLock lock(mutex_);
  permanent_error_ = std::move(message);
  last_error_time_ = kDistantPast;
}

void ErrorReporter::report_fatal_error(Error error) {
  error.message = key_namespace_.load().qualify_keys_in_text(std::move(error.message));
  const MutexLock lock(mutex_);
  if (!fatal_error_.get_future().is_ready()) fatal_error_.set_value(std::move(error));
}

void ErrorReporter::mark_started() {
  const MutexLock lock(mutex_);
  has_started_ = true;
}

std::string ErrorReporter::get_recent_error(TimePoint now) const {
  const MutexLock lock(mutex_);
  return now - last_error_time_ < kRecentErrorAge ? last_error_ : permanent_error_;
}

}  // namespace fstore
