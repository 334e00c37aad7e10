#include "runtime/client/blocking_client.h"

#include <absl/strings/str_split.h>
#include <poll.h>

#include "runtime/net/connect.h"

namespace fstore::client {
namespace {

// Classifies an error reply. A retry does not help against kPermissionDenied.
ErrorCode classify_refusal(Reply reply) {
  const std::string_view code = get_error_code(reply);
  return code == "WRONGPASS" || code == "NOAUTH" || code == "NOPERM" ? ErrorCode::kPermissionDenied
                                                                     : ErrorCode::kUnavailable;
}

}  // namespace

Result<BlockingClient> BlockingClient::connect(std::string_view address, Duration timeout, const Connector& connector) {
  Result<Socket> socket = resolve_reachable_address(address, timeout).and_then([&](const SocketAddress& resolved) {
    return connector.open_socket(resolved);
  });
  if (!socket) return make_error(socket.error().code, "{}: {}", address, socket.error().message);
  BlockingClient client(address, timeout, std::move(*socket));
  client.login_reply_count_ = connector.append_login(client.connection_.get_output());
  return client;
}

Status BlockingClient::complete_login() {
  Status login;
  FSTORE_RETURN_IF_ERROR(exchange_messages(std::exchange(login_reply_count_, 0), [&](Reply reply) {
    if (reply[0].type != ReplyType::kError) return;
    login = make_error(classify_refusal(reply), "{}: AUTH failed: {}", address_, reply[0].text);
  }));
  return login;
}

Status BlockingClient::wait_for_socket() {
  pollfd request{connection_.get_descriptor(), POLLIN, 0};
  if (connection_.needs_writable()) request.events |= POLLOUT;
  if (poll(&request, 1, static_cast<int>(to_milliseconds(timeout_))) != 0) return {};
  return make_error(ErrorCode::kUnavailable, "no reply within {} ms", to_milliseconds(timeout_));
}

Status BlockingClient::execute_commands(std::string_view commands, size_t reply_count,
                                        absl::FunctionRef<void(Reply)> handle_reply) {
  FSTORE_RETURN_IF_ERROR(complete_login());
  connection_.get_output().append(commands);
  return exchange_messages(reply_count, handle_reply);
}

Status BlockingClient::exchange_messages(size_t reply_count, absl::FunctionRef<void(Reply)> handle_reply) {
  size_t received_count = 0;
  const auto count_reply = [&](Reply reply) {
    if (++received_count <= reply_count) handle_reply(reply);
  };
  while (received_count < reply_count) {
    Status status = connection_.flush_output();
    if (status) status = wait_for_socket();
    if (status) status = connection_.receive_replies(count_reply);
    if (!status) return make_error(status.error().code, "{}: {}", address_, status.error().message);
  }
  if (received_count == reply_count) return {};
  return make_error(ErrorCode::kCorrupt, "{}: {} replies to {} commands", address_, received_count, reply_count);
}

Status BlockingClient::execute_command(std::initializer_list<std::string_view> arguments,
                                       absl::FunctionRef<void(Reply)> handle_reply) {
  std::string command;
  append_command(command, arguments);
  return execute_commands(command, 1, handle_reply);
}

Result<InfoFields> BlockingClient::fetch_info_section(std::string_view section) {
  std::string text;
  ReplyType type = ReplyType::kNil;
  ErrorCode error_code = ErrorCode::kUnavailable;
  const auto store_reply = [&](Reply reply) {
    type = reply[0].type;
    text = reply[0].text;
    error_code = classify_refusal(reply);
  };
  FSTORE_RETURN_IF_ERROR(section.empty() ? execute_command({"INFO"}, store_reply)
                                         : execute_command({"INFO", section}, store_reply));
  if (type != ReplyType::kString) return make_error(error_code, "{}: INFO failed: {}", address_, text);
  InfoFields fields;
  for (const absl::string_view line : absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    if (line[0] != '#')
      fields.insert(std::pair<std::string, std::string>(absl::StrSplit(line, absl::MaxSplits(':', 1))));
  }
  return fields;
}

}  // namespace fstore::client
