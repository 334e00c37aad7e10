#include "server/auth/certificate_validity.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <ctime>
#include <memory>

namespace fstore {
namespace {

constexpr std::time_t kExpiryMarginSeconds = 3600;  // The clocks of clients may be ahead.

enum class RequiredCertificates : uint8_t { kAny, kFirst, kAll };

bool is_chain_expiring(const TlsContext& context) {
  std::time_t deadline = std::time(nullptr) + kExpiryMarginSeconds;
  const auto is_expiring = [&](const X509* certificate) {
    return X509_cmp_time(X509_get0_notAfter(certificate), &deadline) < 0;
  };
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context.get_handle(), static_cast<void*>(&chain));
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    if (is_expiring(sk_X509_value(chain, index))) return true;
  }
  return is_expiring(SSL_CTX_get0_certificate(context.get_handle()));
}

Status check_validity(std::string_view option, const std::string& path, RequiredCertificates required) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  if (!file)
    return make_error(ErrorCode::kInvalidArgument, "cannot read {} {}: {}", option, path, take_openssl_error());
  std::string_view problem;
  bool has_valid_certificate = false;
  using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
  while (const Certificate certificate{PEM_read_bio_X509_AUX(file.get(), nullptr, nullptr, nullptr), X509_free}) {
    if (X509_cmp_current_time(X509_get0_notAfter(certificate.get())) < 0) {
      problem = "has expired";
    } else if (X509_cmp_current_time(X509_get0_notBefore(certificate.get())) > 0) {
      problem = "is not yet valid";
    } else {
      has_valid_certificate = true;
    }
    if (required == RequiredCertificates::kFirst) break;
  }
  ERR_clear_error();  // OpenSSL reports the end of the file as one.
  if (problem.empty() || (has_valid_certificate && required == RequiredCertificates::kAny)) return {};
  return make_error(ErrorCode::kInvalidArgument, "a certificate in {} {} {}", option, path, problem);
}

}  // namespace

Status check_chain_validity(const std::string& path, const std::optional<TlsContext>& previous) {
  const bool requires_all = !previous || !is_chain_expiring(*previous);
  return check_validity("--tls-cert", path, requires_all ? RequiredCertificates::kAll : RequiredCertificates::kFirst);
}

Status check_authority_validity(const std::string& path) {
  return check_validity("--tls-ca", path, RequiredCertificates::kAny);
}

}  // namespace fstore
