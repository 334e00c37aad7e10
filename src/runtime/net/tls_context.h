#pragma once

#include <openssl/ssl.h>

#include <chrono>
#include <memory>
#include <string>

#include "runtime/base/result.h"

namespace fstore {

// The certificates and settings of one side of TLS connections. Immutable, cheap to copy and thread-safe.
class TlsContext {
 public:
  // `certificate_path` holds the PEM chain, leaf first, and `key_path` its unencrypted PEM key.
  static Result<TlsContext> create_for_server(const std::string& certificate_path, const std::string& key_path);
  // Trusts only the PEM certificates in `ca_path`, or the system's if it is empty. Errors name `setting_name`.
  static Result<TlsContext> create_for_client(const std::string& ca_path, std::string_view setting_name = "--tls-ca");

  // Of a server's own certificate.
  [[nodiscard]] std::chrono::sys_seconds get_expiry_time() const;
  [[nodiscard]] SSL_CTX* get_handle() const { return handle_.get(); }

 private:
  explicit TlsContext(const SSL_METHOD* method);

  std::shared_ptr<SSL_CTX> handle_;
};

// Describes the oldest error in this thread's OpenSSL error queue, and empties the queue.
std::string take_openssl_error();

}  // namespace fstore
