#include "runtime/http/host_resolver.h"

namespace fstore {
namespace {

// The time to live of Amazon S3's records, which name different servers each time.
constexpr Duration kLookupInterval = 5s;

}  // namespace

HostResolver::HostResolver(std::string address)
    : address_(std::move(address)), result_(make_error(ErrorCode::kUnavailable, "'{}' is not resolved yet", address_)) {
  loop_.start_thread("s3-resolver");
}

Task<Result<HostResolver::Addresses>> HostResolver::get_addresses() {
  const uint64_t generation = lookup_finished_.get_generation();
  if (Result<Addresses> result = get_current_result(/*can_start_lookup=*/true)) co_return result;
  co_await lookup_finished_.wait_for_change(generation);
  co_return get_current_result(/*can_start_lookup=*/false);
}

Result<HostResolver::Addresses> HostResolver::get_current_result(bool can_start_lookup) {
  const MutexLock lock(mutex_);
  if (can_start_lookup && loop_.get_time() >= next_lookup_time_) {
    next_lookup_time_ = kNoDeadline;
    loop_.post([this] { look_up_addresses(); });
  }
  return result_;
}

void HostResolver::look_up_addresses() {
  Result<std::vector<SocketAddress>> addresses = resolve_all_addresses(address_);
  {
    const MutexLock lock(mutex_);
    if (addresses) result_ = std::make_shared<const std::vector<SocketAddress>>(std::move(*addresses));
    if (!result_) result_ = tl::unexpected(addresses.error());
    next_lookup_time_ = result_ ? loop_.get_time() + kLookupInterval : kDistantPast;
  }
  lookup_finished_.notify_all();
}

}  // namespace fstore
