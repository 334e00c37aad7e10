#include "runtime/http/server.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <cerrno>
#include <csignal>

namespace fstore {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
// A connection has this long for a request, however many others arrive.
constexpr Duration kMinEvictionAge = 100ms;
// This fraction of the connections is evicted at once, since that takes a round of the loop, in which all may be
// served.
constexpr size_t kEvictionDivisor = 4;

// sendfile() has no equivalent of MSG_NOSIGNAL.
void block_sigpipe() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

HttpServer::HttpServer(FileDescriptor listener, HttpServerOptions options, HttpHandler handler)
    : listener_(std::move(listener)), options_(std::move(options)), handler_(std::move(handler)) {
  FSTORE_CHECK(options_.thread_count > 0 && (options_.thread_count == 1 || !options_.evicts_connections));
  workers_.resize(options_.thread_count);
  for (auto& worker : workers_) {
    worker = std::make_unique<Worker>();
    worker->loop.enable_precise_timers();
    worker->loop.post(block_sigpipe);
  }
  Worker& acceptor = *workers_.front();
  acceptor.loop.watch(listener_.get(), EPOLLIN | EPOLLET, *this);
  acceptor.loop.post([this, &acceptor] { acceptor.tasks.spawn(accept_connections()); });
  for (const auto& worker : workers_) worker->loop.start_thread(options_.thread_name);
}

HttpServer::~HttpServer() { stop(); }

uint16_t HttpServer::get_port() const {
  sockaddr_in6 address{};  // IPv4 keeps the port at the same offset.
  socklen_t length = sizeof address;
  FSTORE_CHECK(getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &length) == 0);
  return ntohs(address.sin6_port);
}

void HttpServer::stop() {
  for (const auto& worker : workers_) worker->loop.stop();
}

Task<> HttpServer::accept_connections() {
  size_t accepted_count = 0;
  while (true) {
    if (options_.evicts_connections) {
      while (connection_count_ > options_.max_connection_count) co_await evict_oldest_connections(*workers_.front());
    } else {
      while (connection_count_ >= options_.max_connection_count) co_await sleep_for(kAcceptRetryDelay);
    }
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      ++connection_count_;
      Worker& worker = *workers_[accepted_count++ % workers_.size()];
      worker.loop.post([this, &worker, accepted = std::move(socket)]() mutable {
        worker.tasks.spawn(serve_connection(worker, std::move(accepted)));
      });
    } else if (errno == EAGAIN) {
      co_await listener_ready_.wait();
    } else if (errno != ECONNABORTED) {
      spdlog::warn("cannot accept an HTTP connection: {}", describe_errno(errno));
      co_await sleep_for(kAcceptRetryDelay);
    }
  }
}

Task<> HttpServer::evict_oldest_connections(Worker& worker) const {
  const TimePoint now = worker.loop.get_time();
  size_t remaining_count = std::max<size_t>(options_.max_connection_count / kEvictionDivisor, 1);
  for (const auto& [connection, accept_time] : worker.connections) {
    if (remaining_count-- == 0 || now - accept_time < kMinEvictionAge) break;
    connection->shut_down_socket();
  }
  co_await worker.connection_closed.wait(now + kMinEvictionAge / 10);
}

Task<> HttpServer::serve_connection(Worker& worker, FileDescriptor socket) {
  HttpServerConnection connection(worker.loop, std::move(socket));
  const auto entry = worker.connections.insert(worker.connections.end(), {&connection, worker.loop.get_time()});
  while (true) {
    const auto head = co_await connection.read_head();
    if (head) {
      co_await handler_(*head, connection);
    } else {
      co_await connection.send_response(
          {.status = 400, .headers = {{"content-type", "text/plain"}}, .body = head.error().message + '\n'});
    }
    if (!connection.is_reusable()) break;
  }
  co_await connection.close_gracefully();
  worker.connections.erase(entry);
  --connection_count_;
  worker.connection_closed.notify_all();
}

}  // namespace fstore
