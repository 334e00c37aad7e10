#include "server/connection/socket_transport.h"

#include "runtime/base/address.h"
#include "runtime/base/future.h"
#include "server/connection/socket_channel.h"

namespace fstore {

SocketTransport::SocketTransport(const NodeSecurity* security) : security_(security) {
  for (Resolver& resolver : resolvers_) resolver.loop.start_thread("resolver");
}

Future<Result<SocketAddress>> SocketTransport::start_lookup(const std::string& address, TimePoint deadline) {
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

Task<Result<std::unique_ptr<Channel>>> SocketTransport::connect(std::string address, ChannelKind kind,
                                                                TimePoint deadline) {
  Future<Result<SocketAddress>> lookup = start_lookup(address, deadline);
  co_await lookup.wait_until_ready(deadline);
  if (!lookup.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while resolving '{}'", address);
  const Result<SocketAddress> resolved = lookup.take_value();
  FSTORE_CO_RETURN_IF_ERROR(resolved);

  const client::Connector connector = security_ != nullptr ? security_->get_connector() : client::Connector();
  Result<Socket> socket = connector.open_socket(*resolved);
  FSTORE_CO_RETURN_IF_ERROR(socket);
  auto channel = std::make_unique<SocketChannel>(
      dynamic_cast<EventLoop&>(Executor::get_current()), std::move(*socket),
      kind == ChannelKind::kLog ? SocketChannel::kMaxPrimaryMessageBytes : SocketChannel::kMaxPeerMessageBytes);
  if (const Status status = co_await channel->perform_handshake(connector, kind, deadline); !status) {
    co_return make_error(status.error().code, "cannot connect to {}: {}", address, status.error().message);
  }
  co_return std::move(channel);
}

}  // namespace fstore
