#include "router/process/node_connector.h"

#include "router/process/socket_stream.h"

namespace fstore::router {
namespace {

class SocketWatcher final : private EventLoop::Watcher {
 public:
  SocketWatcher(EventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {
    loop_.watch(descriptor_, EPOLLIN | EPOLLOUT | EPOLLET, *this);
  }
  ~SocketWatcher() override { loop_.unwatch(descriptor_); }
  SocketWatcher(const SocketWatcher&) = delete;
  SocketWatcher& operator=(const SocketWatcher&) = delete;

  Signal::Awaiter wait_for_event(TimePoint deadline) { return changed_.wait(deadline); }

 private:
  void handle_events(uint32_t /*events*/) override { changed_.notify_all(); }

  EventLoop& loop_;
  int descriptor_;
  Signal changed_;
};

}  // namespace

NodeConnector::NodeConnector(const NodeSecurity& security) : security_(security) {
  connect_loop_.enable_time_slicing();
  connect_loop_.start_thread("connect");
}

void NodeConnector::stop() { connect_loop_.stop(); }

Task<Result<std::unique_ptr<Stream>>> NodeConnector::connect(std::string address, TimePoint deadline) {
  const Promise<Result<Socket>> promise;
  connect_loop_.post([this, address, deadline, promise] { tasks_.spawn(deliver_socket(address, deadline, promise)); });
  Result<Socket> socket = co_await promise.get_future();
  FSTORE_CO_RETURN_IF_ERROR(socket);
  co_return std::make_unique<SocketStream>(dynamic_cast<EventLoop&>(Executor::get_current()), std::move(*socket),
                                           kMaxNodeReceiveBytes);
}

std::string NodeConnector::get_login_command() const {
  std::string command;
  security_.get_connector().append_login(command);
  return command;
}

Task<> NodeConnector::deliver_socket(std::string address, TimePoint deadline, Promise<Result<Socket>> promise) {
  promise.set_value(co_await open_socket(address, deadline));
}

Task<Result<Socket>> NodeConnector::open_socket(const std::string& address, TimePoint deadline) {
  Result<TcpConnection> connection = co_await tcp_connector_.connect(address, deadline, ErrorCode::kNotFound);
  FSTORE_CO_RETURN_IF_ERROR(connection);

  Socket socket = security_.get_connector().create_socket(std::move(connection->descriptor), connection->host);
  for (SocketWatcher watcher(connect_loop_, socket.get_descriptor()); get_current_time() < deadline;) {
    const Result<bool> is_established = socket.advance_handshake();
    FSTORE_CO_RETURN_IF_ERROR(is_established);
    if (*is_established) co_return socket;
    co_await watcher.wait_for_event(deadline);
  }
  co_return make_error(ErrorCode::kUnavailable, "timeout while connecting");
}

}  // namespace fstore::router
