#pragma once

#include <sys/socket.h>

#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"

namespace fstore {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = 0;
  std::string host;  // As given to resolve_address(), without brackets.

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] bool is_wildcard() const;
};

// Resolves HOST:PORT or [IPV6]:PORT. Blocks while a host name is looked up.
Result<SocketAddress> resolve_address(std::string_view address);
// The same, but returns every address, the preferred one first. The result is not empty.
Result<std::vector<SocketAddress>> resolve_all_addresses(std::string_view address);

// Returns a non-blocking listening socket with SO_REUSEADDR and TCP_NODELAY, which accepted sockets inherit.
Result<FileDescriptor> listen_on_address(std::string_view address);

// Returns a non-blocking socket with TCP_NODELAY. It becomes writable when the attempt ends; SO_ERROR has the outcome.
Result<FileDescriptor> start_connecting(const SocketAddress& address);

// Returns HOST:PORT or [IPV6]:PORT of a connected socket, or an empty string.
std::string get_peer_address(int descriptor);

}  // namespace fstore
