#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/base/executor.h"
#include "storage/object_store/credentials.h"
#include "storage/object_store/object_store.h"

namespace fstore {

struct S3Options {
  // See parse_s3_url().
  std::string url;

  // Requests are unsigned without credentials.
  std::optional<Credentials> credentials;
  std::string region;          // Defaults to us-east-1.
  std::string ca_bundle_path;  // Defaults to the system's bundle.
  // Fills those of the three values above that are empty from the AWS_* variables and the credential providers.
  bool use_environment = true;

  // kRead requests in flight. kControl has an eighth as many connections of its own, and kBackground a sixteenth.
  size_t max_connection_count = 2048;
  // Requests of one priority that may wait for a connection. Further ones fail with kUnavailable.
  size_t max_queue_length = 65536;
  // An attempt that transfers no byte for this long is retried with twice the timeout. Tripled for kBackground.
  Duration stall_timeout = 1500ms;
  // Bounds a call, including queueing and retries, plus 1 s for each MiB of its body. Tripled for kBackground.
  Duration request_timeout = 10s;
  // Bounds a call whatever extends `request_timeout`, plus the time of its body at the lowest accepted rate.
  Duration max_request_timeout = 1h;
  // Duplicates a small kControl or kRead GET that is slower than nearly all recent ones.
  bool use_hedging = true;
  // Repeats a request a few times after a status that is normally final. For tools, which would otherwise exit.
  bool retries_refusals = false;
};

// Validates the options and starts the client's threads; see resolve_s3_endpoint(). Destroying the client fails
// its unfinished requests with kUnavailable.
//
// Beyond the errors of ObjectStore: kCorrupt if a range extends past the end of the object, and kInvalidArgument for a
// put to a missing bucket, a missing S3 feature or any other unexpected reply. That may come from a proxy and be
// transient, so it is never kUnsupported, which ends a node.
Result<std::unique_ptr<ObjectStore>> open_s3_store(const S3Options& options);

}  // namespace fstore
