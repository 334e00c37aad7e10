#pragma once

#include <optional>

#include "runtime/base/address.h"
#include "runtime/base/executor.h"
#include "runtime/client/connection.h"
#include "tools/history/event.h"
#include "tools/load_generator/protocol.h"

namespace fstore::bench {

// An epoll instance with nanosecond timeouts, which EventLoop lacks. One thread uses it.
class Poller {
 public:
  static constexpr int kMaxEventCount = 256;

  // Few events per call keep a burst of replies from delaying the requests that become due.
  Poller() : Poller(16) {}
  explicit Poller(int event_count);

  // Handles the events of this poller's channels, and waits for one until `deadline`.
  // Returns the number of events.
  int poll_channels(TimePoint deadline);
  // Makes each signal of the eventfd `descriptor` an event without a handler.
  void watch_wakeups(int descriptor);

 private:
  friend class Channel;
  FileDescriptor epoll_;
  int event_count_;
};

// A connection that can be reopened after a failure.
class Channel {
 public:
  // Without a `protocol`, the channel receives RESP and sends no handshake.
  explicit Channel(Poller& poller, const Protocol* protocol = nullptr) : poller_(poller), protocol_(protocol) {}
  virtual ~Channel() = default;
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  // Starts to connect, unless the channel is open or has failed within the reconnect delay. Returns whether it is open.
  // Requires a protocol.
  bool open_connection(const SocketAddress& address, ChannelRole role, TimePoint now);
  // Takes over an accepted socket.
  void attach_socket(FileDescriptor socket) { attach_socket(Socket(std::move(socket))); }
  void close_connection() { connection_.reset(); }
  // Closes it with a TCP reset, which leaves no ephemeral port in TIME_WAIT. Requires is_open().
  void reset_connection();
  // Closes the connection and calls handle_failure().
  void fail_connection(history::Outcome outcome);

  [[nodiscard]] bool is_open() const { return connection_.has_value(); }
  [[nodiscard]] bool is_established() const { return is_open() && is_established_; }
  [[nodiscard]] bool is_handshake_pending() const { return handshake_reply_count_ > 0; }
  [[nodiscard]] TimePoint get_connect_time() const { return connect_time_; }

  // These require is_open().
  std::string& get_output() { return get_connection().get_output(); }
  void flush_output();

 protected:
  // Returns false if no reply was expected, which fails the connection.
  virtual bool handle_reply(client::Reply reply, TimePoint receive_time) = 0;
  // Called after the replies of one receive, while the channel is open.
  virtual void finish_replies() {}
  virtual void handle_failure(history::Outcome outcome) = 0;

 private:
  friend class Poller;

  void attach_socket(Socket socket);
  client::Connection& get_connection();
  void handle_events(uint32_t events);
  void watch_socket(int operation, bool needs_writable);

  Poller& poller_;
  const Protocol* protocol_;
  std::optional<client::Connection> connection_;
  std::string input_;                 // For Protocol::receive_replies().
  size_t handshake_reply_count_ = 0;  // Those that are still expected.
  bool is_established_ = false;
  bool is_watching_writable_ = false;
  TimePoint connect_time_;
  TimePoint reconnect_time_;
};

}  // namespace fstore::bench
