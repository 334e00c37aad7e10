#include "router/process/socket_stream.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <array>

#include "server/resp/input_buffer.h"

namespace fstore::router {
namespace {

// The loop serves its other streams after sending this much to one.
constexpr size_t kSendSliceBytes = 256 * kKiB;

}  // namespace

void SocketStream::set_handler(Handler& handler) {
  handler_ = &handler;
  update_events();
}

void SocketStream::send_bytes(std::string_view bytes) {
  // A failure is reported by the next attempt.
  if (unsent_.empty()) bytes.remove_prefix(socket_.send_bytes(bytes.substr(0, kSendSliceBytes)).byte_count);
  if (bytes.empty()) return;
  if (sent_count_ >= get_unsent_bytes()) unsent_.erase(0, std::exchange(sent_count_, 0));
  unsent_ += bytes;
  update_events();
}

// With TLS, a part of the last slice can have been transmitted without being reported as sent.
size_t SocketStream::get_untransmitted_bytes() const {
  return get_unsent_bytes() - (socket_.uses_tls() ? std::min(get_unsent_bytes(), kSendSliceBytes) : 0);
}

bool SocketStream::has_unacknowledged_bytes() const {
  int byte_count = 0;
  return ioctl(socket_.get_descriptor(), SIOCOUTQ, &byte_count) == 0 && byte_count > 0;
}

bool SocketStream::has_unreceived_bytes() const {
  int byte_count = 0;
  return ioctl(socket_.get_descriptor(), SIOCINQ, &byte_count) == 0 && byte_count > 0;
}

void SocketStream::set_receiving(bool is_receiving) {
  if (std::exchange(is_receiving_, is_receiving) != is_receiving) update_events();
}

void SocketStream::handle_events(uint32_t events) {
  const bool can_receive = is_receiving_ && !has_input_ended_ && (events & ~uint32_t{EPOLLOUT}) != 0;
  prefers_input_ = !prefers_input_;
  if (can_receive && prefers_input_ && receive_bytes()) return;
  if (!unsent_.empty() && (events & ~uint32_t{EPOLLIN}) != 0 && send_unsent_bytes()) return;
  if (can_receive && !prefers_input_ && receive_bytes()) return;
  if (!can_receive && (events & (EPOLLERR | EPOLLHUP)) != 0)
    fail({ErrorCode::kUnavailable, "the connection was reset"});
}

bool SocketStream::send_unsent_bytes() {
  const Transfer transfer = socket_.send_bytes(std::string_view(unsent_).substr(sent_count_, kSendSliceBytes));
  if (transfer.is_failed()) {
    fail(socket_.get_error(transfer));
    return true;
  }
  if (transfer.byte_count == 0) return false;
  sent_count_ += transfer.byte_count;
  if (get_unsent_bytes() == 0) {
    std::string().swap(unsent_);
    sent_count_ = 0;
    update_events();
  }
  handler_->handle_sent_bytes();
  return true;
}

bool SocketStream::receive_bytes() {
  thread_local const auto kBuffer = std::make_unique<std::array<char, kMaxNodeReceiveBytes>>();
  const std::span<char> buffer(kBuffer->data(), max_receive_bytes_);
  Transfer transfer = socket_.receive_bytes(buffer);
  // TLS returns a few records at a time. The next event reports a failure again.
  for (size_t byte_count = transfer.byte_count;
       socket_.uses_tls() && byte_count >= kReceiveBytes / 4 && transfer.byte_count + kReceiveBytes <= buffer.size();) {
    byte_count = socket_.receive_bytes(buffer.subspan(transfer.byte_count)).byte_count;
    transfer.byte_count += byte_count;
  }
  if (transfer.is_failed()) {
    fail(socket_.get_error(transfer));
  } else if (transfer.is_end_of_stream) {
    has_input_ended_ = true;
    update_events();
    handler_->handle_end_of_stream(nullptr);
  } else if (transfer.byte_count > 0) {
    handler_->receive_bytes({kBuffer->data(), transfer.byte_count});
  } else {
    return false;
  }
  return true;
}

void SocketStream::fail(const Error& error) {
  loop_.unwatch(socket_.get_descriptor());
  handler_->handle_end_of_stream(&error);
}

void SocketStream::update_events() {
  const uint32_t events =
      (is_receiving_ && !has_input_ended_ ? uint32_t{EPOLLIN} : 0) | (unsent_.empty() ? 0 : uint32_t{EPOLLOUT});
  if (std::exchange(watched_events_, events) != events) loop_.watch(socket_.get_descriptor(), events, *this);
}

}  // namespace fstore::router
