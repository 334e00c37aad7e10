#pragma once

#include <memory>

#include "storage/object_store/credential_source.h"
#include "storage/object_store/signature_v4.h"

namespace fstore {

// Adds checksums and signatures to the requests of one thread, with the current credentials.
class RequestAuthorizer {
 public:
  // With `sends_checksum_header`, the store is asked to keep the checksum of each object too.
  RequestAuthorizer(std::shared_ptr<CredentialSource> credentials, std::string region, bool sends_checksum_header)
      : credentials_(std::move(credentials)),
        region_(std::move(region)),
        sends_checksum_header_(sends_checksum_header) {}

  // Precedes each attempt. `body` may be null. `now` is on the store's clock.
  void authorize_request(HttpRequestHead& head, const std::string* body, std::chrono::system_clock::time_point now);
  // Replaces that for a request without a body that the store must refuse from `expiry_time` on. `head` has not been
  // authorized before. Both times are on the store's clock, and `expiry_time` is the later one.
  void authorize_expiring_request(HttpRequestHead& head, std::chrono::sys_seconds now,
                                  std::chrono::sys_seconds expiry_time);
  // Returns true if the credentials were rejected, and new ones are on their way.
  bool observe_response(const HttpResponse& response, TimePoint now);

 private:
  void update_signer();

  std::shared_ptr<CredentialSource> credentials_;
  std::string region_;
  bool sends_checksum_header_;
  uint64_t version_ = 0;  // Of the credentials in signer_.
  std::optional<RequestSigner> signer_;
};

}  // namespace fstore
