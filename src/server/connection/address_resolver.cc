#include "server/connection/address_resolver.h"

#include <arpa/inet.h>

namespace fstore {
namespace {

bool has_numeric_host(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  in6_addr bytes{};
  return host.starts_with('[') ? inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), &bytes) == 1
                               : inet_pton(AF_INET, host.c_str(), &bytes) == 1;
}

}  // namespace

AddressResolver::AddressResolver() {
  for (Resolver& resolver : resolvers_) resolver.loop.start_thread("resolver");
}

Task<Result<SocketAddress>> AddressResolver::look_up_address(std::string address, TimePoint deadline) {
  if (has_numeric_host(address)) co_return resolve_address(address);
  Future<Result<SocketAddress>> lookup = start_lookup(address, deadline);
  co_await lookup.wait_until_ready(deadline);
  if (!lookup.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while resolving '{}'", address);
  co_return lookup.take_value();
}

Future<Result<SocketAddress>> AddressResolver::start_lookup(const std::string& address, TimePoint deadline) {
  const MutexLock lock(mutex_);
  Resolver* entry = std::ranges::find(resolvers_, address, &Resolver::address);
  if (entry == resolvers_.end()) {
    entry =
        std::ranges::min_element(resolvers_, {}, [](const Resolver& resolver) { return resolver.lookup_count.load(); });
  }
  entry->address = address;
  ++entry->lookup_count;
  Promise<Result<SocketAddress>> promise;
  entry->loop.post([&resolver = *entry, promise, address, deadline]() mutable {
    if (get_current_time() < deadline) promise.set_value(resolve_address(address));
    --resolver.lookup_count;
  });
  return promise.get_future();
}

}  // namespace fstore
