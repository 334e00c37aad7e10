#include "runtime/net/tls_context.h"

#include <openssl/err.h>

#include <ctime>

namespace fstore {

TlsContext::TlsContext(const SSL_METHOD* method) : handle_(SSL_CTX_new(method), SSL_CTX_free) {
  SSL_CTX* handle = handle_.get();
  FSTORE_CHECK(handle != nullptr);
  SSL_CTX_set_min_proto_version(handle, TLS1_2_VERSION);
  FSTORE_CHECK(SSL_CTX_set_cipher_list(handle, "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20") == 1);
  FSTORE_CHECK(SSL_CTX_set_ciphersuites(
                   handle, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256") == 1);
  // Requests, replies and replication messages carry their length, so a truncated stream is detected without an alert.
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_IGNORE_UNEXPECTED_EOF);
  // Released buffers save 33 KiB per idle connection, and a thread's connections reuse one that is in the CPU cache.
  SSL_CTX_set_mode(handle,
                   SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
  // Resumption uses tickets, which need neither memory nor a lock on the server.
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(handle, 1);
  // The default would prompt for the passphrase of an encrypted key.
  SSL_CTX_set_default_passwd_cb(handle, [](char*, int, int, void*) { return -1; });
}

Result<TlsContext> TlsContext::create_for_server(const std::string& certificate_path, const std::string& key_path) {
  TlsContext context(TLS_server_method());
  SSL_CTX* handle = context.get_handle();
  if (SSL_CTX_use_certificate_chain_file(handle, certificate_path.c_str()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load a PEM certificate from --tls-cert {}: {}",
                      certificate_path, take_openssl_error());
  }
  if (SSL_CTX_use_PrivateKey_file(handle, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(handle) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the unencrypted PEM key of {} from --tls-key {}: {}",
                      certificate_path, key_path, take_openssl_error());
  }
  return context;
}

Result<TlsContext> TlsContext::create_for_client(const std::string& ca_path, std::string_view setting_name) {
  TlsContext context(TLS_client_method());
  SSL_CTX* handle = context.get_handle();
  SSL_CTX_set_verify(handle, SSL_VERIFY_PEER, nullptr);
  // Any certificate in the file is a trust anchor, also an intermediate one.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(handle), X509_V_FLAG_PARTIAL_CHAIN);
  if ((ca_path.empty() ? SSL_CTX_set_default_verify_paths(handle)
                       : SSL_CTX_load_verify_file(handle, ca_path.c_str())) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load PEM certificates from {} {}: {}", setting_name, ca_path,
                      take_openssl_error());
  }
  return context;
}

std::chrono::sys_seconds TlsContext::get_expiry_time() const {
  std::tm time{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(handle_.get())), &time) != 1) return {};
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&time)));
}

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return describe_errno(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

}  // namespace fstore
