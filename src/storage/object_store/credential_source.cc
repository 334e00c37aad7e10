#include "storage/object_store/credential_source.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace fstore {
namespace {

// Also for credentials without an expiry time, whose file may change.
constexpr Duration kMaxRefreshDelay = 15min;
// The pause after a refresh doubles for as long as it gets no new credentials.
constexpr Duration kMinPause = 500ms;
constexpr Duration kMaxPause = 30s;

}  // namespace

CredentialSource::CredentialSource(std::optional<ExpiringCredentials> initial, Provider provider)
    : provider_(std::move(provider)), current_(std::move(initial)) {
  if (provider_) thread_ = std::jthread(std::bind_front(&CredentialSource::refresh_repeatedly, this));
}

std::optional<Credentials> CredentialSource::get_credentials() const {
  const MutexLock lock(mutex_);
  return current_ ? std::optional(current_->credentials) : std::nullopt;
}

void CredentialSource::record_rejection(TimePoint now) {
  const MutexLock lock(mutex_);
  if (rejection_start_time_.load() == kNoDeadline) rejection_start_time_ = now;
  last_rejection_time_ = now;
  if (!std::exchange(needs_refresh_, true)) refresh_requested_.notify_one();
}

Duration CredentialSource::get_rejection_duration() const {
  const MutexLock lock(mutex_);
  const TimePoint start_time = rejection_start_time_;
  return start_time < last_rejection_time_ ? last_rejection_time_ - start_time : 0s;
}

// A provider may return the same credentials until shortly before their expiry, so the delays halve toward it.
Duration CredentialSource::get_refresh_delay() const {
  if (!current_) return 0s;
  if (!current_->expiry_time) return kMaxRefreshDelay;
  return std::min<Duration>((*current_->expiry_time - std::chrono::system_clock::now()) / 2, kMaxRefreshDelay);
}

void CredentialSource::refresh_repeatedly(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "credentials");
  MutexLock lock(mutex_);
  for (Duration pause = kMinPause;;) {
    refresh_requested_.wait_for(lock, stop_token, pause, [] { return false; });
    refresh_requested_.wait_for(lock, stop_token, get_refresh_delay(),
                                [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return needs_refresh_; });
    if (stop_token.stop_requested()) return;
    const bool is_rejected = needs_refresh_;
    lock.unlock();
    Result<ExpiringCredentials> result = provider_(stop_token);
    if (!result && !stop_token.stop_requested()) spdlog::warn("{}; retrying", result.error().message);
    lock.lock();
    needs_refresh_ = false;
    const bool is_new = result && (!current_ || result->credentials != current_->credentials);
    pause = is_new || (result && !is_rejected && get_refresh_delay() > 0s) ? kMinPause : std::min(2 * pause, kMaxPause);
    if (result) current_ = std::move(*result);
    if (is_new) ++version_;
  }
}

}  // namespace fstore
