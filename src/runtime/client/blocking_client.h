#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "runtime/base/executor.h"
#include "runtime/client/connection.h"
#include "runtime/client/connector.h"

namespace fstore::client {

using InfoFields = std::map<std::string, std::string, std::less<>>;

// A synchronous client for tools. An error reply is a reply; after a returned error, the client can only be destroyed.
class BlockingClient {
 public:
  // Starts to connect; a refused connection may be reported only by the first call, and so are a rejected certificate
  // or password, as kPermissionDenied. `timeout` limits each period without I/O.
  static Result<BlockingClient> connect(std::string_view address, Duration timeout, const Connector& connector = {});

  // Sends encoded `commands` as one pipeline and passes each of the `reply_count` replies to `handle_reply`.
  Status execute_commands(std::string_view commands, size_t reply_count, absl::FunctionRef<void(Reply)> handle_reply);
  Status execute_command(std::initializer_list<std::string_view> arguments,
                         absl::FunctionRef<void(Reply)> handle_reply);

  Result<InfoFields> fetch_info() { return fetch_info_section({}); }
  // An empty `section` selects the default ones.
  Result<InfoFields> fetch_info_section(std::string_view section);
  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  BlockingClient(std::string_view address, Duration timeout, Socket socket)
      : address_(address), timeout_(timeout), connection_(std::move(socket)) {}

  Status complete_login();
  // Sends the output and receives `reply_count` replies.
  Status exchange_messages(size_t reply_count, absl::FunctionRef<void(Reply)> handle_reply);
  Status wait_for_socket();

  std::string address_;
  Duration timeout_;
  Connection connection_;
  size_t login_reply_count_ = 0;  // Those that are still expected.
};

}  // namespace fstore::client
