#include "server/connection/socket_transport.h"

#include "server/connection/socket_channel.h"

namespace fstore {

Task<Result<std::unique_ptr<Channel>>> SocketTransport::connect(std::string address, ChannelKind kind,
                                                                TimePoint deadline) {
  Result<TcpConnection> connection = co_await tcp_connector_.connect(address, deadline);
  if (!connection) co_return make_error(connection.error().code, "{}: {}", address, connection.error().message);

  const client::Connector connector = security_ != nullptr ? security_->get_connector() : client::Connector();
  auto channel = std::make_unique<SocketChannel>(
      dynamic_cast<EventLoop&>(Executor::get_current()),
      connector.create_socket(std::move(connection->descriptor), connection->host),
      kind == ChannelKind::kLog ? SocketChannel::kMaxPrimaryMessageBytes : SocketChannel::kMaxPeerMessageBytes);
  if (const Status status = co_await channel->perform_handshake(connector, kind, deadline); !status) {
    co_return make_error(status.error().code, "cannot connect to {}: {}", address, status.error().message);
  }
  co_return std::move(channel);
}

}  // namespace fstore
