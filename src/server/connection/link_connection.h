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
  void send_output();
  void close();

  EventLoop& loop_;
  Socket socket_;
  std::shared_ptr<ClientEntry> client_;
  Callback on_close_;
  uint32_t watched_events_ = EPOLLIN;
  bool is_closed_ = false;
  LinkSession session_;
};

}  // namespace fstore
