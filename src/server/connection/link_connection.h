#pragma once

#include "runtime/base/event_loop.h"
#include "runtime/net/socket.h"
#include "server/session/link_session.h"

namespace fstore {

// Moves bytes between a router's socket and its LinkSession. It stays on its loop.
class LinkConnection final : private EventLoop::Watcher {
 public:
  // `on_close` is called once. The owner then destroys the connection, but not inside that call.
  LinkConnection(EventLoop& loop, SessionWorker& worker, Socket socket, const LinkRequest& request, Callback on_close);
  ~LinkConnection() override;
  LinkConnection(const LinkConnection&) = delete;
  LinkConnection& operator=(const LinkConnection&) = delete;

  LinkSession& get_session() { return session_; }

 private:
  void handle_events(uint32_t events) override;
  void measure_saturation();
  void send_output();
  void close();

  EventLoop& loop_;
  Socket socket_;
  std::shared_ptr<ClientEntry> client_;
  Callback on_close_;
  uint32_t watched_events_ = EPOLLIN;
  TimePoint sample_time_ = loop_.get_time();
  Duration sample_wait_time_ = loop_.get_wait_time(sample_time_);  // Of the loop, at `sample_time_`.
  bool was_output_empty_ = true;                                   // At any time since `sample_time_`.
  bool is_closed_ = false;
  LinkSession session_;
};

}  // namespace fstore
