#include "runtime/net/socket.h"

#include <sys/socket.h>

#include <cerrno>

#include "runtime/net/tls_stream.h"

namespace fstore {
namespace {

// A non-blocking call never sleeps, and so never fails with EINTR.
Transfer to_transfer(ssize_t result) {
  if (result >= 0) return {.byte_count = static_cast<size_t>(result)};
  return {.error_number = errno == EAGAIN ? 0 : errno};
}

}  // namespace

Socket::Socket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}
Socket::Socket(Socket&& other) noexcept = default;

// The TLS stream sends its last message when it is destroyed, so it must not outlive its descriptor.
Socket& Socket::operator=(Socket&& other) noexcept {
  tls_ = std::move(other.tls_);
  descriptor_ = std::move(other.descriptor_);
  return *this;
}

Socket::~Socket() = default;

void Socket::enable_tls(const TlsContext& context, const std::optional<std::string>& server_host) {
  tls_ = std::make_unique<TlsStream>(descriptor_.get(), context, server_host);
}

Result<bool> Socket::advance_handshake() {
  if (!tls_ || tls_->advance_handshake()) return true;
  if (tls_->get_failure()) return tl::unexpected(*tls_->get_failure());
  return false;
}

bool Socket::is_handshake_waiting_for_input() const { return tls_ && tls_->is_handshake_waiting_for_input(); }

Transfer Socket::receive_bytes(std::span<char> buffer) {
  if (tls_) return tls_->receive_bytes(buffer);
  const ssize_t result = recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  return result == 0 ? Transfer{.is_end_of_stream = true} : to_transfer(result);
}

Transfer Socket::send_bytes(std::string_view bytes) {
  if (tls_) return tls_->send_bytes(bytes);
  return to_transfer(send(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

Transfer Socket::send_buffers(std::span<iovec> buffers) {
  if (tls_) return tls_->send_buffers(buffers);
  const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
  return to_transfer(sendmsg(descriptor_.get(), &message, MSG_NOSIGNAL));
}

void Socket::close_output() {
  if (tls_) tls_->send_close_notification();
  shutdown(descriptor_.get(), SHUT_WR);
}

Error Socket::get_error(const Transfer& transfer) const {
  if (tls_ && tls_->get_failure()) return *tls_->get_failure();
  return {ErrorCode::kUnavailable, describe_errno(transfer.error_number)};
}

}  // namespace fstore
