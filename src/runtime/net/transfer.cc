#include "runtime/net/transfer.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

namespace fstore {
namespace {

Duration get_socket_delay(const msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_TIMESTAMPNS) return {};
  timespec arrival{};
  std::memcpy(&arrival, CMSG_DATA(header), sizeof arrival);
  const Duration arrival_time = std::chrono::seconds(arrival.tv_sec) + Duration(arrival.tv_nsec);
  return std::max(Duration::zero(), std::chrono::system_clock::now().time_since_epoch() - arrival_time);
}

}  // namespace

void enable_arrival_times(int descriptor) {
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof is_enabled);
}

Transfer receive_from_descriptor(int descriptor, std::span<char> buffer) {
  iovec bytes{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &bytes, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t result = recvmsg(descriptor, &message, 0);
  if (result == 0) return {.is_end_of_stream = true};
  Transfer transfer = to_transfer(result);
  if (result > 0) transfer.socket_delay = get_socket_delay(message);
  return transfer;
}

// A non-blocking call never sleeps, and so never fails with EINTR.
Transfer to_transfer(ssize_t result) {
  if (result >= 0) return {.byte_count = static_cast<size_t>(result)};
  return {.error_number = errno == EAGAIN ? 0 : errno};
}

}  // namespace fstore
