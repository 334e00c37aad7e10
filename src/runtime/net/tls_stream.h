#pragma once

#include <sys/uio.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/net/tls_context.h"
#include "runtime/net/transfer.h"

namespace fstore {

// The TLS state of a Socket, whose methods document the contracts.
class TlsStream {
 public:
  // `descriptor` outlives the stream. A client passes the `server_host` that the certificate must name.
  TlsStream(int descriptor, const TlsContext& context, const std::optional<std::string>& server_host);
  ~TlsStream();
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  bool advance_handshake();
  [[nodiscard]] bool is_handshake_waiting_for_input() const { return !is_established_ && SSL_want_read(handle_.get()); }
  Transfer receive_bytes(std::span<char> buffer);
  Transfer send_bytes(std::string_view bytes);
  Transfer send_buffers(std::span<const iovec> buffers);
  void send_close_notification();
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_socket(BIO* bio, char* buffer, int size);
  static int write_socket(BIO* bio, const char* bytes, int size);

  // Classifies the `result` of an OpenSSL call that made no progress.
  void record_outcome(int result);
  [[nodiscard]] Transfer get_idle_transfer() const;

  std::unique_ptr<SSL, decltype(&SSL_free)> handle_;
  const int descriptor_;
  int socket_error_number_ = 0;
  bool is_established_ = false;
  int allowed_read_count_ = 0;  // At 0, OpenSSL sees an empty socket without a system call.
  bool was_read_short_ = false;
  bool is_input_ended_ = false;
  std::optional<Error> failure_;
};

}  // namespace fstore
