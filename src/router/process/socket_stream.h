#pragma once

#include "router/nodes/stream.h"
#include "runtime/base/event_loop.h"
#include "runtime/net/socket.h"

namespace fstore::router {

class SocketStream final : public Stream, private EventLoop::Watcher {
 public:
  // `socket` is connected, and past its TLS handshake.
  SocketStream(EventLoop& loop, Socket socket, size_t max_receive_bytes)
      : loop_(loop), socket_(std::move(socket)), max_receive_bytes_(max_receive_bytes) {}
  ~SocketStream() override { loop_.unwatch(socket_.get_descriptor()); }
  SocketStream(const SocketStream&) = delete;
  SocketStream& operator=(const SocketStream&) = delete;

  void set_handler(Handler& handler) override;
  void send_bytes(std::string_view bytes) override;
  [[nodiscard]] size_t get_unsent_bytes() const override { return unsent_.size() - sent_count_; }
  [[nodiscard]] size_t get_untransmitted_bytes() const override;
  [[nodiscard]] bool has_unacknowledged_bytes() const override;
  [[nodiscard]] bool has_unreceived_bytes() const override;
  void set_receiving(bool is_receiving) override;
  void close_output() override { socket_.close_output(); }
  [[nodiscard]] int get_descriptor() const override { return socket_.get_descriptor(); }

 private:
  // It calls the handler at most once, and last.
  void handle_events(uint32_t events) override;
  // Returns true if it has called the handler, like the next one.
  bool send_unsent_bytes();
  bool receive_bytes();
  void fail(const Error& error);
  void update_events();

  EventLoop& loop_;
  Socket socket_;
  const size_t max_receive_bytes_;
  Handler* handler_ = nullptr;
  std::optional<uint32_t> watched_events_;
  bool is_receiving_ = true;
  bool has_input_ended_ = false;
  bool prefers_input_ = false;
  size_t sent_count_ = 0;  // A prefix of unsent_.
  std::string unsent_;
};

}  // namespace fstore::router
