#pragma once

#include <string>

#include "runtime/base/result.h"
#include "runtime/http/message.h"

namespace fstore {

struct S3Url {
  bool uses_tls = false;
  std::string host;     // HOST[:PORT], as in the Host header.
  std::string address;  // HOST:PORT
  std::string bucket;
  std::string prefix;  // Empty, or ends in '/'.
  bool is_amazon = false;
  bool is_virtual_hosted = false;  // `host` names the bucket.
  std::string region;              // Empty unless the host or the query names it.
  HttpFields put_headers;          // They ask for encryption.

  [[nodiscard]] std::string get_origin() const { return (uses_tls ? "https://" : "http://") + host; }
  // `key` includes the prefix.
  [[nodiscard]] std::string get_path(std::string_view key) const;
};

// What an s3:// URL leaves out. Either may be empty.
struct S3Defaults {
  std::string endpoint;  // http(s)://HOST[:PORT]; otherwise Amazon's.
  std::string region;
};

inline constexpr std::string_view kS3Scheme = "s3://";

// Parses s3://BUCKET[/PREFIX], http(s)://HOST[:PORT]/BUCKET[/PREFIX] or
// https://BUCKET.s3.REGION.amazonaws.com[/PREFIX]. The query may have `region`, `encryption` and `kms-key`.
Result<S3Url> parse_s3_url(const std::string& url, const S3Defaults& defaults = {});

// True if the host of `url` is localhost, 127.0.0.1 or [::1].
bool is_loopback_url(const std::string& url);

// True for 1 to 63 letters, digits, '.', '-' and '_' that start with a letter or digit.
bool is_valid_bucket_name(std::string_view name);

}  // namespace fstore
