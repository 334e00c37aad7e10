#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>

#include "runtime/base/event_loop.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"
#include "runtime/client/connector.h"
#include "runtime/net/socket.h"
#include "runtime/net/transport.h"
#include "server/auth/login.h"

namespace fstore {

// A channel on a socket. Each message is a little-endian 32-bit length followed by that many bytes.
class SocketChannel final : public Channel, private EventLoop::Watcher {
 public:
  static constexpr size_t kMaxPrimaryMessageBytes = 256 * kMiB;
  static constexpr size_t kMaxPeerMessageBytes = kMiB;
  static constexpr size_t kMaxSubscriberMessageBytes = 64 * kKiB;

  // Called on `loop`. An incoming message above `max_message_bytes` breaks the channel, and so does any message
  // after `peer` has lost Right::kReplicate.
  SocketChannel(EventLoop& loop, Socket socket, size_t max_message_bytes, Login peer = Login(nullptr));
  ~SocketChannel() override;

  // From now on, the calling thread's channels without TLS leave large sends to `executor`, which outlives the thread.
  // See journal/write-throughput.md.
  static void set_send_executor(Executor& executor);

  // The connecting side's first call: waits for the connection, authenticates and sends REPLICATE. Fails with
  // kPermissionDenied if the peer answers, but one side does not accept the other.
  Task<Status> perform_handshake(const client::Connector& connector, ChannelKind kind, TimePoint deadline);

  void send_message(SharedBytes message) override;
  [[nodiscard]] size_t get_unsent_bytes() const override { return unsent_bytes_; }
  Task<Result<SharedBytes>> receive_message(Duration idle_timeout) override;
  [[nodiscard]] size_t get_partial_message_bytes() const override { return body_.size(); }

 private:
  class InputAwaiter;

  void handle_events(uint32_t events) override;
  void check_peer_right();
  void send_queued_buffers();
  [[nodiscard]] bool can_offload_send();
  Task<> offload_send();
  void finish_send(const Transfer& transfer);
  // Appends to `buffer` until it has `size` bytes.
  Task<Status> fill_buffer(std::string& buffer, size_t size, Duration idle_timeout);
  // Appends what is available, until `buffer` has `size` bytes.
  Transfer receive_available_bytes(std::string& buffer, size_t size);
  Task<Result<std::string>> receive_reply_line(TimePoint deadline);
  tl::unexpected<Error> fail_channel(std::string reason, ErrorCode code = ErrorCode::kUnavailable);
  tl::unexpected<Error> fail_transfer(const Transfer& transfer);

  EventLoop& loop_;
  Socket socket_;
  const size_t max_message_bytes_;
  Login peer_;
  std::optional<Error> failure_;

  std::deque<SharedBytes> unsent_;
  size_t sent_offset_ = 0;  // In the first buffer.
  size_t unsent_bytes_ = 0;
  bool is_writable_ = true;
  bool is_send_offloaded_ = false;
  // A duplicate of `socket_`, because an offloaded send can outlast the channel.
  std::shared_ptr<Socket> offload_socket_;

  // A partly received message survives the cancellation of receive_message().
  std::string header_;
  std::string body_;
  std::string read_ahead_;  // Received with an earlier message.
  size_t read_ahead_offset_ = 0;
  bool is_drained_ = false;  // No byte can be received before the next event.
  bool has_peer_shut_down_ = false;
  size_t bytes_since_yield_ = 0;
  InputAwaiter* awaiter_ = nullptr;  // While a receiver is suspended.
  TaskGroup tasks_;
};

}  // namespace fstore
