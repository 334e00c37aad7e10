#pragma once

#include "storage/object_store/credential_source.h"
#include "storage/object_store/s3_client.h"
#include "storage/object_store/s3_url.h"

namespace fstore {

// Where a client sends its requests, and as whom.
struct S3Endpoint {
  S3Url url;  // With a region.
  std::string ca_bundle_path;
  std::shared_ptr<CredentialSource> credentials;
};

// Completes `options` from the environment. It blocks if it has to ask the store for the bucket's region, or a provider
// for credentials.
Result<S3Endpoint> resolve_s3_endpoint(S3Options options);

}  // namespace fstore
