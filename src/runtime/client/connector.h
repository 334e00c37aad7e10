#pragma once

#include <memory>
#include <string>

#include "runtime/base/address.h"
#include "runtime/net/socket.h"

namespace fstore::client {

struct ClientOptions {
  std::string user;           // Empty selects "default" if there is a password, and otherwise no authentication.
  std::string password_path;  // Empty selects the variable FSTORE_PASSWORD.
  bool uses_tls = false;
  std::string tls_ca_path;   // Implies uses_tls. Empty selects the system's certificates.
  std::string tls_groups{};  // The key exchange groups to offer, in OpenSSL's syntax. Empty selects the system's.
};

// The credentials and TLS settings of connections to nodes. Immutable and thread-safe. The default has neither.
class Connector {
 public:
  // Reads the password and the certificates.
  static Result<Connector> create(const ClientOptions& options);

  // Like start_connecting(). With TLS, the socket transfers nothing unless the certificate is valid for `address.host`.
  [[nodiscard]] Result<Socket> open_socket(const SocketAddress& address) const;
  // The same for a `descriptor` that is connected to `host`.
  [[nodiscard]] Socket create_socket(FileDescriptor descriptor, const std::string& host) const;
  // Appends the commands that a new connection sends first, and returns the number of their replies.
  size_t append_login(std::string& output) const;

 private:
  std::string user_;
  std::string password_;
  std::shared_ptr<const TlsContext> tls_context_;
};

}  // namespace fstore::client
