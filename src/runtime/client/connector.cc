#include "runtime/client/connector.h"

#include <cerrno>
#include <cstdlib>
#include <fstream>

#include "runtime/client/resp.h"
#include "runtime/net/tls_context.h"

namespace fstore::client {
namespace {

Result<std::string> read_password(const std::string& path) {
  if (path.empty()) {
    const char* value = std::getenv("FSTORE_PASSWORD");  // NOLINT(concurrency-mt-unsafe): nothing calls setenv.
    return value != nullptr ? value : "";
  }
  std::ifstream file(path);
  // The message omits the path, which may be a password that was passed by mistake.
  if (!file) return make_error(ErrorCode::kInvalidArgument, "cannot open --password-file: {}", describe_errno(errno));
  std::string password;
  std::getline(file, password);
  if (password.ends_with('\r')) password.pop_back();
  if (password.empty()) return make_error(ErrorCode::kInvalidArgument, "the first line of {} is empty", path);
  return password;
}

}  // namespace

Result<Connector> Connector::create(const ClientOptions& options) {
  Result<std::string> password = read_password(options.password_path);
  FSTORE_RETURN_IF_ERROR(password);
  if (password->empty() && !options.user.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--user needs --password-file or the variable FSTORE_PASSWORD");
  }
  Connector connector;
  connector.user_ = options.user.empty() ? "default" : options.user;
  connector.password_ = std::move(*password);
  if (options.uses_tls || !options.tls_ca_path.empty()) {
    const Result<TlsContext> context = TlsContext::create_for_client(options.tls_ca_path);
    FSTORE_RETURN_IF_ERROR(context);
    if (!options.tls_groups.empty() &&
        SSL_CTX_set1_groups_list(context->get_handle(), options.tls_groups.c_str()) != 1) {
      return make_error(ErrorCode::kInvalidArgument, "invalid --tls-groups {}: {}", options.tls_groups,
                        take_openssl_error());
    }
    connector.tls_context_ = std::make_shared<TlsContext>(*context);
  }
  return connector;
}

Result<Socket> Connector::open_socket(const SocketAddress& address) const {
  Result<FileDescriptor> descriptor = start_connecting(address);
  FSTORE_RETURN_IF_ERROR(descriptor);
  return create_socket(std::move(*descriptor), address.host);
}

Socket Connector::create_socket(FileDescriptor descriptor, const std::string& host) const {
  Socket socket(std::move(descriptor));
  if (tls_context_) socket.enable_tls(*tls_context_, host);
  return socket;
}

size_t Connector::append_login(std::string& output) const {
  if (password_.empty()) return 0;
  append_command(output, {"AUTH", user_, password_});
  return 1;
}

}  // namespace fstore::client
