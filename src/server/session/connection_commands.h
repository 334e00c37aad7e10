// The commands that stock Redis clients and tools send when they connect.
#pragma once

#include <optional>
#include <string>

#include "cluster/node/node_api.h"
#include "server/resp/reply_writer.h"
#include "server/session/commands.h"

namespace fstore {

enum class ClientLibrary : uint8_t { kNone, kRedisPy, kOther };

struct ClientState {
  // The primary divides its memory and a table's write credits by this id, until the next checkpoint.
  [[nodiscard]] ClientId get_writer_id() const { return routed_id != 0 ? routed_id : id; }

  ClientId id = 0;
  ClientId routed_id = 0;  // Of the present client of a router's stream, or 0.
  Protocol protocol = Protocol::kResp2;
  ClientLibrary library = ClientLibrary::kNone;  // Set by CLIENT SETINFO.
  uint8_t database = 0;                          // Set by SELECT.
  bool is_python_client = false;                 // It expects kClosingNotice.
  std::string name;
  Term write_term = kAnyTerm;  // Set by CLIENT TERM.
};

// Follows the last reply of a stopping server, so that a write which crosses the close is known to have had no effect.
// Stock libraries would mistake it for the reply to a later request, or fail on a reply without a request.
inline constexpr std::string_view kClosingNotice = "-UNAVAILABLE the server has closed the connection\r\n";

// phpredis 5 leaves most of an error reply to SCAN unread, and then returns each reply for the next command. It sends
// no CLIENT SETINFO.
inline bool may_misparse_refusal(const Command& command, const ClientState& client) {
  return command.string_command == StringCommand::kScan && client.library == ClientLibrary::kNone;
}

// AUTH or HELLO.
struct LoginRequest {
  bool is_hello = false;
  std::optional<std::string> user;
  std::optional<std::string> password;
  ClientState client;  // As it is once the request has been accepted.
};

// Fails with kUnsupported for an unknown protocol version.
Result<LoginRequest> parse_login_request(const Command& command, Arguments arguments, const ClientState& client);
// Updates `client` and appends the reply. The caller has verified the password.
void accept_login_request(const LoginRequest& request, bool is_primary, ClientState& client, std::string& output);

// `command` is any other in CommandGroup::kConnection and accepts the number of `arguments`. On failure nothing is
// appended to `output`, and the caller replies with ERR.
Status execute_connection_command(const Command& command, Arguments arguments, ClientState& client,
                                  std::string& output);

}  // namespace fstore
