#include "runtime/net/host_resolver.h"

#include <arpa/inet.h>
#include <pthread.h>

#include <system_error>
#include <thread>

#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"

namespace fstore {
namespace {

// A restarted node may have a new address, and Amazon S3's records name different servers each time.
constexpr Duration kLookupInterval = 1s;
// How long an earlier result waits for its replacement. It does not wait if the previous lookup took longer.
constexpr Duration kRefreshTimeout = 100ms;

bool has_numeric_host(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  in6_addr bytes{};
  return host.starts_with('[') ? inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), &bytes) == 1
                               : inet_pton(AF_INET, host.c_str(), &bytes) == 1;
}

}  // namespace

class HostResolver::State : public std::enable_shared_from_this<State> {
 public:
  explicit State(std::string address)
      : address_(std::move(address)), is_numeric_(has_numeric_host(address_)), result_(make_timeout_error()) {
    if (is_numeric_) look_up_addresses();
  }

  // Starts a lookup if one is due. Returns the time until which the caller should wait for the next notification.
  TimePoint refresh_result(TimePoint now) {
    const MutexLock lock(mutex_);
    if (!is_numeric_ && !is_looking_up_ && (!result_ || now >= start_time_ + kLookupInterval)) {
      start_time_ = now;
      start_lookup();
    }
    if (!is_looking_up_) return kDistantPast;
    if (!result_) return kNoDeadline;
    return was_lookup_slow_ ? kDistantPast : start_time_ + kRefreshTimeout;
  }

  // `generation` is that of the signal before the caller's wait.
  Result<Addresses> get_result(uint64_t generation) {
    const MutexLock lock(mutex_);
    if (!result_ && is_looking_up_ && lookup_finished_.get_generation() == generation) return make_timeout_error();
    return result_;
  }
  Signal& get_lookup_signal() { return lookup_finished_; }

 private:
  [[nodiscard]] tl::unexpected<Error> make_timeout_error() const {
    return make_error(ErrorCode::kUnavailable, "timeout while resolving '{}'", address_);
  }

  void start_lookup() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    try {
      std::thread([state = shared_from_this()] {
        pthread_setname_np(pthread_self(), "resolver");
        state->look_up_addresses();
      }).detach();
      is_looking_up_ = true;
    } catch (const std::system_error& error) {
      if (!result_) result_ = make_error(ErrorCode::kUnavailable, "cannot resolve '{}': {}", address_, error.what());
    }
  }

  void look_up_addresses() {
    const auto start_time = std::chrono::steady_clock::now();
    Result<std::vector<SocketAddress>> addresses = resolve_all_addresses(address_);
    {
      const MutexLock lock(mutex_);
      if (addresses) result_ = std::make_shared<const std::vector<SocketAddress>>(std::move(*addresses));
      if (!result_) result_ = tl::unexpected(addresses.error());
      was_lookup_slow_ = std::chrono::steady_clock::now() - start_time > kRefreshTimeout;
      is_looking_up_ = false;
    }
    lookup_finished_.notify_all();
  }

  const std::string address_;
  const bool is_numeric_;
  Mutex mutex_;
  Result<Addresses> result_ ABSL_GUARDED_BY(mutex_);
  TimePoint start_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;  // Of the last lookup.
  bool is_looking_up_ ABSL_GUARDED_BY(mutex_) = false;
  bool was_lookup_slow_ ABSL_GUARDED_BY(mutex_) = false;
  Signal lookup_finished_;
};

HostResolver::HostResolver(std::string address) : state_(std::make_shared<State>(std::move(address))) {}

Task<Result<HostResolver::Addresses>> HostResolver::get_addresses(TimePoint deadline) const {
  const std::shared_ptr<State> state = state_;
  Signal& lookup_finished = state->get_lookup_signal();
  const uint64_t generation = lookup_finished.get_generation();
  const TimePoint now = get_current_time();
  deadline = std::min(deadline, state->refresh_result(now));
  if (deadline > now) co_await lookup_finished.wait_for_change(generation, deadline);
  co_return state->get_result(generation);
}

}  // namespace fstore
