#include "quorum/process/login_handshake.h"

#include "server/connection/socket_channel.h"
#include "server/resp/request_parser.h"
#include "server/session/client_registry.h"
#include "server/session/commands.h"

namespace fstore::quorum {
namespace {

constexpr size_t kMaxHandshakeBytes = 16 * kKiB;

// The requests and replies before a connection becomes a channel.
class Handshake final : private EventLoop::Watcher {
 public:
  Handshake(EventLoop& loop, Socket& socket, Authenticator* authenticator, InfoFormatter format_info)
      : loop_(loop),
        socket_(socket),
        authenticator_(authenticator),
        format_info_(std::move(format_info)),
        login_(authenticator) {
    loop_.watch(socket_.get_descriptor(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
  }
  ~Handshake() override { loop_.unwatch(socket_.get_descriptor()); }

  Task<std::optional<Login>> answer_requests(TimePoint deadline) {
    std::string buffer(kMaxHandshakeBytes, '\0');
    std::vector<std::string_view> arguments;
    RequestParser parser;
    for (size_t parsed_bytes = 0, received_bytes = 0; !is_replicating_;) {
      const std::string_view input = std::string_view(buffer).substr(parsed_bytes, received_bytes - parsed_bytes);
      const ParseResult result = input.empty() ? ParseResult() : parser.parse_request(input, arguments);
      if (result.outcome == ParseResult::Outcome::kIncomplete) {
        if (received_bytes == buffer.size() || get_current_time() >= deadline) co_return std::nullopt;
        const Transfer transfer = socket_.receive_bytes(std::span(buffer).subspan(received_bytes));
        if (transfer.is_failed() || transfer.is_end_of_stream) co_return std::nullopt;
        if (transfer.byte_count == 0) co_await ready_.wait(deadline);
        received_bytes += transfer.byte_count;
        continue;
      }
      parsed_bytes += result.byte_count;
      if (result.outcome == ParseResult::Outcome::kSkipped) continue;
      if (result.outcome != ParseResult::Outcome::kRequest) co_return std::nullopt;
      const std::string reply = co_await execute_request(arguments) + "\r\n";
      for (std::string_view rest = reply; !rest.empty();) {
        const Transfer transfer = socket_.send_bytes(rest);
        if (transfer.is_failed() || get_current_time() >= deadline) co_return std::nullopt;
        if (transfer.byte_count == 0) co_await ready_.wait(deadline);
        rest.remove_prefix(transfer.byte_count);
      }
    }
    co_return login_;
  }

 private:
  void handle_events(uint32_t /*events*/) override { ready_.notify_all(); }

  Task<std::string> execute_request(Arguments arguments) {
    if (is_keyword(arguments[0], "AUTH") && (arguments.size() == 2 || arguments.size() == 3)) {
      co_return co_await log_in(arguments.size() == 3 ? arguments[1] : "default", arguments.back());
    }
    login_.refresh_user();
    if (!login_.is_authenticated()) co_return "-NOAUTH authentication required";
    if (is_keyword(arguments[0], "PING")) co_return "+PONG";
    if (is_keyword(arguments[0], "INFO")) co_return answer_info();
    if (!is_keyword(arguments[0], "REPLICATE") || arguments.size() > 1) {
      co_return "-ERR this is a log node; connect to a router, the primary or a follower";
    }
    is_replicating_ = login_.get_permissions().has_right(Right::kReplicate);
    co_return is_replicating_ ? "+OK" : "-NOPERM REPLICATE requires the right 'replicate'";
  }

  // A purge has to see that the rows are erased.
  [[nodiscard]] std::string answer_info() const {
    const auto has_right = [this](Right right) { return login_.get_permissions().has_right(right); };
    if (std::ranges::none_of(std::array{Right::kMonitor, Right::kReplicate, Right::kPurge}, has_right)) {
      return "-NOPERM INFO requires the right 'monitor'";
    }
    const std::string text = format_info_();
    return fmt::format("${}\r\n{}", text.size(), text);
  }

  Task<std::string> log_in(std::string_view name, std::string_view password) {
    if (authenticator_ == nullptr) co_return "-ERR this log node has no --users-file";
    const std::string address = get_peer_address(socket_.get_descriptor());
    const std::string_view host = std::string_view(address).substr(0, address.rfind(':'));
    const Result<UserPointer> user = co_await authenticator_->authenticate_user(host, name, password);
    if (!user) {
      const bool is_denied = user.error().code == ErrorCode::kPermissionDenied;
      co_return fmt::format("-{} {}", is_denied ? "WRONGPASS" : "UNAVAILABLE", user.error().message);
    }
    login_.set_user(*user);
    co_return "+OK";
  }

  EventLoop& loop_;
  Socket& socket_;
  Authenticator* authenticator_;
  InfoFormatter format_info_;
  Login login_;
  bool is_replicating_ = false;
  Signal ready_;
};

}  // namespace

Task<std::unique_ptr<Channel>> accept_channel(EventLoop& loop, Socket socket, Authenticator* authenticator,
                                              AnonymousConnections& anonymous_connections, InfoFormatter format_info,
                                              TimePoint deadline) {
  std::optional<Login> login;
  {
    const AnonymousConnections::Entry entry(anonymous_connections, socket.get_descriptor(), get_current_time());
    Handshake handshake(loop, socket, authenticator, std::move(format_info));
    login = co_await handshake.answer_requests(deadline);
  }
  if (!login) co_return nullptr;
  co_return std::make_unique<SocketChannel>(loop, std::move(socket), SocketChannel::kMaxPrimaryMessageBytes, *login);
}

}  // namespace fstore::quorum
