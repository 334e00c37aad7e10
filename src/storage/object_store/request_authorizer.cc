#include "storage/object_store/request_authorizer.h"

#include <absl/strings/escaping.h>

#include "storage/object_store/s3_response.h"

namespace fstore {

void RequestAuthorizer::authorize_request(HttpRequestHead& head, const std::string* body,
                                          std::chrono::system_clock::time_point now) {
  if (body != nullptr && !head.headers.contains(kPayloadHashHeader)) {
    const std::string& hash = head.headers.emplace(kPayloadHashHeader, compute_sha256(*body)).first->second;
    if (sends_checksum_header_)
      head.headers["x-amz-checksum-sha256"] = absl::Base64Escape(absl::HexStringToBytes(hash));
  }
  update_signer();
  if (!signer_) return;
  head.headers.emplace(kPayloadHashHeader, kUnsignedPayload);
  signer_->sign_request(head, now);
}

void RequestAuthorizer::authorize_expiring_request(HttpRequestHead& head, std::chrono::sys_seconds now,
                                                   std::chrono::sys_seconds expiry_time) {
  update_signer();
  if (signer_) {
    signer_->presign_request(head, now, expiry_time - now);
  } else {
    head.headers.emplace(kUnsignedExpiryHeader, std::to_string(expiry_time.time_since_epoch().count()));
  }
}

void RequestAuthorizer::update_signer() {
  if (const uint64_t version = credentials_->get_version(); std::exchange(version_, version) != version) {
    if (std::optional<Credentials> credentials = credentials_->get_credentials())
      signer_.emplace(*credentials, region_);
  }
}

bool RequestAuthorizer::observe_response(const HttpResponse& response, TimePoint now) {
  if (rejects_credentials(response)) {
    credentials_->record_rejection(now);
    return credentials_->is_refreshed();
  }
  if (response.status < 300) credentials_->record_acceptance();
  return false;
}

}  // namespace fstore
