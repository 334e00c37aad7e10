#include "server/auth/certificate_validity.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <memory>

#include "runtime/net/tls_context.h"

namespace fstore {
namespace {

Status check_validity(std::string_view option, const std::string& path, bool requires_all) {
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
  }
  ERR_clear_error();  // OpenSSL reports the end of the file as one.
  if (problem.empty() || (has_valid_certificate && !requires_all)) return {};
  return make_error(ErrorCode::kInvalidArgument, "a certificate in {} {} {}", option, path, problem);
}

}  // namespace

Status check_chain_validity(const std::string& path) {
  return check_validity("--tls-cert", path, /*requires_all=*/true);
}

Status check_authority_validity(const std::string& path) {
  return check_validity("--tls-ca", path, /*requires_all=*/false);
}

}  // namespace fstore
