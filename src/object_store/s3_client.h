#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/executor.h"
#include "object_store/credentials.h"
#include "object_store/object_store.h"

namespace fstore {

struct S3Options {
  // http(s)://HOST[:PORT]/BUCKET[/PREFIX]
  std::string url;
  // Requests are unsigned without credentials. Empty values of these three are read from the AWS_* variables.
  std::optional<Credentials> credentials;
  std::string region;
  std::string ca_bundle_path;
  bool use_environment = true;

  // Requests in flight; each has its own connection. Background requests get an eighth of them at most.
  size_t max_connection_count = 1024;
  // Requests of one priority that may wait for a connection. Further ones fail with kUnavailable.
  size_t max_queue_length = 65536;
  // An attempt that transfers no byte for this long is retried. Background requests get five times as long.
  Duration stall_timeout = 1500ms;
  // Bounds a call, including queueing and retries. Large bodies extend it by their transfer time at 1 MiB/s.
  Duration request_timeout = 10s;
  // Duplicates a small kControl or kRead GET that is slower than nearly all recent ones.
  bool use_hedging = true;
};

// Validates the options and starts the client's thread, without contacting the store. Destroying the client fails its
// unfinished requests with kUnavailable.
Result<std::unique_ptr<ObjectStore>> open_s3_store(const S3Options& options);

}  // namespace fstore
