#include "server/socket.h"

#include <sys/socket.h>

#include <cerrno>

namespace fstore {
namespace {

// A non-blocking call never sleeps, and so never fails with EINTR.
Socket::Transfer to_transfer(ssize_t result) {
  if (result >= 0) return {.byte_count = static_cast<size_t>(result)};
  return {.error_number = errno == EAGAIN ? 0 : errno};
}

}  // namespace

// NOLINTBEGIN(readability-make-member-function-const): these change the stream.
Socket::Transfer Socket::receive_bytes(std::span<char> buffer) {
  const ssize_t result = recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  return result == 0 ? Transfer{.is_end_of_stream = true} : to_transfer(result);
}

Socket::Transfer Socket::send_bytes(std::string_view bytes) {
  return to_transfer(send(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

Socket::Transfer Socket::send_buffers(std::span<iovec> buffers) {
  const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
  return to_transfer(sendmsg(descriptor_.get(), &message, MSG_NOSIGNAL));
}

void Socket::close_output() { shutdown(descriptor_.get(), SHUT_WR); }
// NOLINTEND(readability-make-member-function-const)

}  // namespace fstore
