#include "runtime/net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace fstore {
namespace {

constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// More than OpenSSL's read buffer holds, and so more than one read of the socket can decrypt to.
constexpr size_t kMaxReadAheadBytes = 20 << 10;
// Per call, so that a peer cannot occupy the thread with records that carry no data.
constexpr int kMaxReadCount = 32;

}  // namespace

TlsStream::TlsStream(int descriptor, const TlsContext& context, const std::optional<std::string>& server_host)
    : handle_(SSL_new(context.get_handle()), SSL_free), descriptor_(descriptor) {
  SSL* handle = handle_.get();
  BIO* bio = BIO_new(get_bio_method());
  FSTORE_CHECK(handle != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(handle, bio, bio);
  if (!server_host) {
    SSL_set_accept_state(handle);
    return;
  }
  SSL_set_connect_state(handle);
  SSL_set_hostflags(handle, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS | X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  const char* host = server_host->c_str();
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(handle), host) == 1) return;
  // OpenSSL would accept any name for an empty host, and any subdomain for one that starts with a dot.
  if (*host == '\0' || *host == '.' || SSL_set1_host(handle, host) != 1 ||
      SSL_set_tlsext_host_name(handle, host) != 1) {
    failure_ = Error{ErrorCode::kInvalidArgument, fmt::format("'{}' is not a valid host name for TLS", host)};
    ERR_clear_error();
  }
}

TlsStream::~TlsStream() { send_close_notification(); }

bool TlsStream::advance_handshake() {
  if (failure_ || is_established_) return !failure_;
  allowed_read_count_ = kMaxReadCount;
  ERR_clear_error();
  if (const int result = SSL_do_handshake(handle_.get()); result != 1) {
    record_outcome(result);
    if (!failure_ && is_input_ended_) {
      failure_ = Error{ErrorCode::kUnavailable, "the peer closed the connection during the TLS handshake"};
    }
    return false;
  }
  // Not earlier: a request that was read along with the handshake would cause no event on the socket.
  SSL_set_read_ahead(handle_.get(), 1);
  is_established_ = true;
  return true;
}

Transfer TlsStream::receive_bytes(std::span<char> buffer) {
  if (!advance_handshake()) return get_idle_transfer();
  allowed_read_count_ = kMaxReadCount;
  size_t total_count = 0;
  do {
    size_t byte_count = 0;
    if (SSL_read_ex(handle_.get(), &buffer[total_count], buffer.size() - total_count, &byte_count) != 1) {
      record_outcome(0);
      if (total_count == 0) return get_idle_transfer();
      // The next call reports it. This keeps the socket readable until then.
      if (failure_ || is_input_ended_) shutdown(descriptor_, SHUT_RD);
      break;
    }
    total_count += byte_count;
    if (was_read_short_ || buffer.size() - total_count < kMaxReadAheadBytes) allowed_read_count_ = 0;
  } while (total_count < buffer.size() && (allowed_read_count_ > 0 || SSL_has_pending(handle_.get()) == 1));
  return {.byte_count = total_count};
}

Transfer TlsStream::send_bytes(std::string_view bytes) {
  size_t total_count = 0;
  while (total_count < bytes.size() && advance_handshake()) {
    size_t byte_count = 0;
    if (SSL_write_ex(handle_.get(), &bytes[total_count], bytes.size() - total_count, &byte_count) != 1) {
      record_outcome(0);
      break;
    }
    total_count += byte_count;
  }
  return {.byte_count = total_count, .error_number = get_idle_transfer().error_number};
}

Transfer TlsStream::send_buffers(std::span<const iovec> buffers) {
  const auto to_view = [](const iovec& buffer) {
    return std::string_view(static_cast<const char*>(buffer.iov_base), buffer.iov_len);
  };
  if (buffers.front().iov_len >= kMaxRecordBytes) return send_bytes(to_view(buffers.front()));
  std::array<char, kMaxRecordBytes> record;  // NOLINT(cppcoreguidelines-pro-type-member-init): filled below.
  size_t size = 0;
  for (const iovec& buffer : buffers) size += to_view(buffer).copy(record.data() + size, record.size() - size);
  return send_bytes({record.data(), size});
}

void TlsStream::send_close_notification() {
  if (!is_established_ || failure_ || (SSL_get_shutdown(handle_.get()) & SSL_SENT_SHUTDOWN) != 0) return;
  if (SSL_shutdown(handle_.get()) < 0) ERR_clear_error();
}

void TlsStream::record_outcome(int result) {
  const int outcome = SSL_get_error(handle_.get(), result);
  if (outcome == SSL_ERROR_WANT_READ || outcome == SSL_ERROR_WANT_WRITE) return;
  const long verification = SSL_get_verify_result(handle_.get());
  if (verification != X509_V_OK) {
    failure_ = Error{ErrorCode::kPermissionDenied, fmt::format("the server's certificate was rejected: {}",
                                                               X509_verify_cert_error_string(verification))};
  } else if (socket_error_number_ != 0) {
    failure_ = Error{ErrorCode::kUnavailable, describe_errno(socket_error_number_)};
  } else if (outcome == SSL_ERROR_ZERO_RETURN) {
    is_input_ended_ = true;
  } else if (!is_established_ && ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER) {
    failure_ = Error{ErrorCode::kPermissionDenied, "the peer does not use TLS"};
  } else {
    failure_ = Error{ErrorCode::kUnavailable, "TLS error: " + take_openssl_error()};
  }
  ERR_clear_error();
}

Transfer TlsStream::get_idle_transfer() const {
  return failure_ ? Transfer{.error_number = EPROTO} : Transfer{.is_end_of_stream = is_input_ended_};
}

// OpenSSL's own socket BIO raises SIGPIPE, and needs a failing read to detect that the socket is empty.
const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "fstore socket");
    FSTORE_CHECK(method != nullptr);
    BIO_meth_set_read(method, read_socket);
    BIO_meth_set_write(method, write_socket);
    BIO_meth_set_ctrl(method, [](BIO* bio, int command, long, void*) -> long {
      return command == BIO_CTRL_EOF ? BIO_test_flags(bio, BIO_FLAGS_IN_EOF) : command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

int TlsStream::read_socket(BIO* bio, char* buffer, int size) {
  TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  if (stream.allowed_read_count_ == 0) {
    BIO_set_retry_read(bio);
    return -1;
  }
  --stream.allowed_read_count_;
  const ssize_t result = recv(stream.descriptor_, buffer, static_cast<size_t>(size), 0);
  if (result == 0) BIO_set_flags(bio, BIO_FLAGS_IN_EOF);
  if (result < 0 && errno == EAGAIN) {
    BIO_set_retry_read(bio);
  } else if (result < 0) {
    stream.socket_error_number_ = errno;
  }
  stream.was_read_short_ = result < size;
  return static_cast<int>(result);
}

int TlsStream::write_socket(BIO* bio, const char* bytes, int size) {
  TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  const ssize_t result = send(stream.descriptor_, bytes, static_cast<size_t>(size), MSG_NOSIGNAL);
  if (result < 0 && errno == EAGAIN) {
    BIO_set_retry_write(bio);
  } else if (result < 0) {
    stream.socket_error_number_ = errno;
  }
  return static_cast<int>(result);
}

}  // namespace fstore
