#pragma once

#include <sys/uio.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"
#include "runtime/net/transfer.h"

namespace fstore {

class TlsContext;
class TlsStream;

// A connected or connecting, non-blocking byte stream, with or without TLS. One thread uses it at a time.
class Socket {
 public:
  using Transfer = fstore::Transfer;

  explicit Socket(FileDescriptor descriptor);
  Socket(Socket&& other) noexcept;
  Socket& operator=(Socket&& other) noexcept;
  ~Socket();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  // Called before any transfer. A client passes the host name or IP address that the certificate must name.
  void enable_tls(const TlsContext& context, const std::optional<std::string>& server_host = std::nullopt);
  [[nodiscard]] bool uses_tls() const { return tls_ != nullptr; }
  // Returns whether the TLS handshake, if any, is complete. Transfers call it themselves.
  Result<bool> advance_handshake();
  // While this is true, a send makes progress only once the socket is readable.
  [[nodiscard]] bool is_handshake_waiting_for_input() const;

  // `buffer` is not empty. With at least 32 KiB, no deliverable byte stays behind in user space, as level-triggered
  // polling needs; with less, the caller repeats the call until it would block.
  Transfer receive_bytes(std::span<char> buffer);
  // The next send must start with all the bytes that this one was given and did not report as sent.
  Transfer send_bytes(std::string_view bytes);
  Transfer send_buffers(std::span<iovec> buffers);
  // Sends the end of the stream after the queued bytes.
  void close_output();

  // The cause of a failed `transfer`: kPermissionDenied if the peer is not the expected TLS server.
  [[nodiscard]] Error get_error(const Transfer& transfer) const;

 private:
  FileDescriptor descriptor_;
  std::unique_ptr<TlsStream> tls_;
};

}  // namespace fstore
