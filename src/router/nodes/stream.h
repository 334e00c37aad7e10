// The router's byte streams: sockets in production, queues in the simulator.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"
#include "runtime/base/result.h"
#include "runtime/base/task.h"

namespace fstore::router {

// A stream to a node delivers up to this much per turn of the loop, since it carries the replies of many clients.
inline constexpr size_t kMaxNodeReceiveBytes = kMiB;

// Used on one executor. Destroying it closes it and discards the unsent bytes.
class Stream {
 public:
  // Never called from inside a method of the stream. Each call may destroy the stream.
  class Handler {
   public:
    virtual ~Handler() = default;
    // `bytes` is valid during the call, even if the stream is destroyed.
    virtual void receive_bytes(std::string_view bytes) = 0;
    // No more bytes arrive. With a `failure`, none can be sent either, and this call may follow one without.
    virtual void handle_end_of_stream(const Error* failure) = 0;
    // get_unsent_bytes() has decreased.
    virtual void handle_sent_bytes() {}
  };

  virtual ~Stream() = default;

  // Nothing is received before the first call.
  virtual void set_handler(Handler& handler) = 0;
  // Copies only the bytes that cannot be sent at once.
  virtual void send_bytes(std::string_view bytes) = 0;
  [[nodiscard]] virtual size_t get_unsent_bytes() const = 0;
  // The last unsent bytes, of which the peer cannot have received any.
  [[nodiscard]] virtual size_t get_untransmitted_bytes() const { return get_unsent_bytes(); }
  // True while the socket has sent bytes that the peer has not acknowledged.
  [[nodiscard]] virtual bool has_unacknowledged_bytes() const { return false; }
  // True while bytes of the peer wait in the socket.
  [[nodiscard]] virtual bool has_unreceived_bytes() const { return false; }
  // While `is_receiving` is false, bytes stay in the socket, and the peer's sends eventually block.
  virtual void set_receiving(bool is_receiving) = 0;
  // Sends the end of the stream. Requires that no bytes are unsent.
  virtual void close_output() = 0;
  // -1 without a socket.
  [[nodiscard]] virtual int get_descriptor() const { return -1; }
};

class StreamTransport {
 public:
  virtual ~StreamTransport() = default;

  // Connects to the --listen port of a node. Fails with kNotFound only if no process listens at `address`.
  virtual Task<Result<std::unique_ptr<Stream>>> connect(std::string address, TimePoint deadline) = 0;
  // The encoded AUTH command of the router's own user, or "".
  [[nodiscard]] virtual std::string get_login_command() const { return {}; }
};

}  // namespace fstore::router
