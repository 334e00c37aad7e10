#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <utility>

#include "runtime/base/result.h"
#include "runtime/client/resp.h"
#include "runtime/net/socket.h"

namespace fstore::client {

// A non-blocking socket with its output buffer and reply parser. The caller polls it, and bounds its output.
// After an error it can only be destroyed.
class Connection {
 public:
  // `socket` may still be connecting, as after start_connecting().
  explicit Connection(Socket socket) : socket_(std::move(socket)) {}
  explicit Connection(FileDescriptor socket) : socket_(std::move(socket)) {}

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }

  // Append encoded commands to this buffer, then call flush_output().
  std::string& get_output() { return output_; }
  [[nodiscard]] size_t get_unsent_size() const { return output_.size() - sent_size_; }
  // Whether to poll for writability. A receive can change it, since TLS handshakes have several round trips.
  [[nodiscard]] bool needs_writable() const {
    return get_unsent_size() > 0 && !socket_.is_handshake_waiting_for_input();
  }
  // Sends as much as the socket accepts.
  Status flush_output();

  // Reads the socket once and passes each complete reply to `handle_reply`, which must not destroy this connection
  // or receive on another. A reply is valid during that call. Malformed input is kCorrupt.
  Status receive_replies(absl::FunctionRef<void(Reply)> handle_reply);

 private:
  Socket socket_;
  std::string output_;
  size_t sent_size_ = 0;
  std::string incomplete_reply_;
  ReplyParser parser_;
};

}  // namespace fstore::client
