#include "runtime/base/address.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cerrno>
#include <charconv>
#include <cstring>

namespace fstore {
namespace {

FileDescriptor open_tcp_socket(const SocketAddress& address) {
  FileDescriptor descriptor(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return descriptor;
  const int enabled = 1;
  setsockopt(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  return descriptor;
}

uint32_t get_ipv4(const SocketAddress& address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(&address.storage)->sin_addr.s_addr);
}

const in6_addr* get_ipv6(const SocketAddress& address) {
  return &reinterpret_cast<const sockaddr_in6*>(&address.storage)->sin6_addr;
}

}  // namespace

bool SocketAddress::is_loopback() const {
  if (storage.ss_family == AF_INET) return get_ipv4(*this) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  return IN6_IS_ADDR_LOOPBACK(get_ipv6(*this));
}

bool SocketAddress::is_wildcard() const {
  if (storage.ss_family == AF_INET) return get_ipv4(*this) == INADDR_ANY;
  return IN6_IS_ADDR_UNSPECIFIED(get_ipv6(*this));
}

Result<SocketAddress> resolve_address(std::string_view address) {
  return resolve_all_addresses(address).map([](const auto& addresses) { return addresses.front(); });
}

Result<std::vector<SocketAddress>> resolve_all_addresses(std::string_view address) {
  const size_t colon = address.rfind(':');
  const std::string port(colon == std::string_view::npos ? "" : address.substr(colon + 1));
  uint16_t port_number = 0;
  const auto [end, parse_error] = std::from_chars(port.data(), port.data() + port.size(), port_number);
  if (colon == 0 || parse_error != std::errc() || end != port.data() + port.size()) {
    return make_error(ErrorCode::kInvalidArgument, "address '{}' is not HOST:PORT with a port up to 65535", address);
  }
  std::string host(address.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &entries); error != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve '{}': {}", address, gai_strerror(error));
  }
  std::vector<SocketAddress> result;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    result.push_back({.length = entry->ai_addrlen, .host = host});
    std::memcpy(&result.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return result;
}

Result<FileDescriptor> listen_on_address(std::string_view address) {
  const auto resolved = resolve_address(address);
  FSTORE_RETURN_IF_ERROR(resolved);
  FileDescriptor descriptor = open_tcp_socket(*resolved);
  if (!descriptor.is_open() || bind(descriptor.get(), resolved->get(), resolved->length) != 0 ||
      listen(descriptor.get(), SOMAXCONN) != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, describe_errno(errno));
  }
  return descriptor;
}

Result<FileDescriptor> start_connecting(const SocketAddress& address) {
  FileDescriptor descriptor = open_tcp_socket(address);
  if (!descriptor.is_open() ||
      (connect(descriptor.get(), address.get(), address.length) != 0 && errno != EINPROGRESS)) {
    return make_error(ErrorCode::kUnavailable, "cannot connect: {}", describe_errno(errno));
  }
  return descriptor;
}

std::string get_peer_address(int descriptor) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t length = sizeof(storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getpeername(descriptor, address, &length) != 0 ||
      getnameinfo(address, length, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

}  // namespace fstore
