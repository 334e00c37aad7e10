#pragma once

#include <optional>

#include "router/nodes/reply_scanner.h"
#include "router/nodes/stream.h"
#include "runtime/base/signal.h"

namespace fstore::router {

// A connection on which a coroutine sends the router's own commands, one at a time.
class CommandChannel final : private Stream::Handler {
 public:
  // `changed` is notified when is_finished() becomes true.
  explicit CommandChannel(Signal& changed) : changed_(changed) {}

  // Connects, and logs in as the router's own user. `timeout` applies to each of the two. Precedes the other calls.
  Task<Status> connect(StreamTransport& transport, std::string address, Duration timeout);
  // `command` is encoded.
  void send_command(std::string_view command);
  // True once the reply is complete or the connection has failed.
  [[nodiscard]] bool is_finished() const { return failure_ || (scanner_.is_complete() && !reply_.empty()); }
  // Fails with a timeout unless is_finished().
  Result<std::string> take_reply();

  // Fails for an error reply too, with kPermissionDenied if the node has rejected the credentials.
  Task<Result<std::string>> call_command(std::string command, TimePoint deadline);
  // The caller sets another handler without suspending.
  std::unique_ptr<Stream> release_stream() { return std::move(stream_); }

 private:
  void receive_bytes(std::string_view bytes) override;
  void handle_end_of_stream(const Error* failure) override;

  std::unique_ptr<Stream> stream_;  // Null after a failure.
  Signal& changed_;
  ReplyScanner scanner_;
  std::string reply_;
  std::optional<Error> failure_;
};

}  // namespace fstore::router
