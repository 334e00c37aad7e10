#include "router/nodes/command_channel.h"

#include "server/resp/reply_writer.h"

namespace fstore::router {
namespace {

constexpr size_t kMaxReplyBytes = kMiB;

}  // namespace

Task<Status> CommandChannel::connect(StreamTransport& transport, std::string address, Duration timeout) {
  Result<std::unique_ptr<Stream>> stream = co_await transport.connect(std::move(address), get_current_time() + timeout);
  FSTORE_CO_RETURN_IF_ERROR(stream);
  stream_ = std::move(*stream);
  stream_->set_handler(*this);
  if (std::string login = transport.get_login_command(); !login.empty()) {
    FSTORE_CO_RETURN_IF_ERROR(co_await call_command(std::move(login), get_current_time() + timeout));
  }
  co_return Status();
}

void CommandChannel::send_command(std::string_view command) {
  if (!stream_) return;
  scanner_.start_reply(1);
  stream_->send_bytes(command);
}

Result<std::string> CommandChannel::take_reply() {
  if (failure_) return tl::unexpected(*failure_);
  if (!is_finished()) return make_error(ErrorCode::kUnavailable, "timeout");
  return std::exchange(reply_, {});
}

Task<Result<std::string>> CommandChannel::call_command(std::string command, TimePoint deadline) {
  send_command(command);
  while (!is_finished() && get_current_time() < deadline) co_await changed_.wait(deadline);
  Result<std::string> reply = take_reply();
  if (!reply || !is_error(*reply)) co_return reply;
  const bool is_denied = is_error(*reply, "WRONGPASS") || is_error(*reply, "NOAUTH") || is_error(*reply, "NOPERM");
  co_return make_error(is_denied ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable, "the node replied {}",
                       quote_text(reply->substr(1, reply->find('\r') - 1)));
}

void CommandChannel::receive_bytes(std::string_view bytes) {
  if (scanner_.scan_bytes(bytes) != bytes.size() || reply_.size() > kMaxReplyBytes) {
    const Error error{ErrorCode::kCorrupt, fmt::format("unexpected reply {}", quote_text(bytes))};
    return handle_end_of_stream(&error);
  }
  reply_ += bytes;
  if (scanner_.is_complete()) changed_.notify_all();
}

void CommandChannel::handle_end_of_stream(const Error* failure) {
  failure_ = failure != nullptr ? *failure : Error{ErrorCode::kUnavailable, "the node closed the connection"};
  stream_.reset();
  changed_.notify_all();
}

}  // namespace fstore::router
