#include "server/connection/socket_transport.h"

#include "server/connection/socket_channel.h"

namespace fstore {

Task<Result<std::unique_ptr<Channel>>> SocketTransport::connect(std::string address, ChannelKind kind,
                                                                TimePoint deadline) {
  const Result<SocketAddress> resolved = co_await resolver_.look_up_address(address, deadline);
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
