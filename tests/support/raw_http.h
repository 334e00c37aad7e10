// Blocking HTTP over a plain socket, for requests that a real client would refuse to send.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <string>
#include <string_view>

#include "runtime/base/address.h"

namespace fstore {

// Sends `request` to a loopback port, and returns what arrives until the server closes the connection.
inline std::string exchange_bytes(uint16_t port, std::string_view request) {
  const auto socket = start_connecting(*resolve_address(fmt::format("127.0.0.1:{}", port)));
  FSTORE_CHECK(socket);
  const auto wait_for_socket = [&](short events) {
    pollfd entry{.fd = socket->get(), .events = events};
    FSTORE_CHECK(poll(&entry, 1, 60'000) == 1);
  };
  while (!request.empty()) {
    wait_for_socket(POLLOUT);
    const ssize_t size = send(socket->get(), request.data(), request.size(), MSG_NOSIGNAL);
    if (size < 0) break;
    request.remove_prefix(static_cast<size_t>(size));
  }
  std::string response;
  std::array<char, 16384> buffer{};
  while (true) {
    wait_for_socket(POLLIN);
    const ssize_t size = recv(socket->get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) return response;
    response.append(buffer.data(), static_cast<size_t>(size));
  }
}

// `request_line` is METHOD TARGET, and each of `header_lines` ends in CRLF. Returns the whole response.
inline std::string send_raw_request(uint16_t port, std::string_view request_line, std::string_view body = "",
                                    std::string_view header_lines = "") {
  return exchange_bytes(port, fmt::format("{} HTTP/1.1\r\nConnection: close\r\nContent-Length: {}\r\n{}\r\n{}",
                                          request_line, body.size(), header_lines, body));
}

inline std::string get_response_body(const std::string& response) {
  return response.substr(response.find("\r\n\r\n") + 4);
}

}  // namespace fstore
