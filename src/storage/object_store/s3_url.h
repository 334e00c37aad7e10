#pragma once

#include <string>

#include "runtime/base/result.h"

namespace fstore {

struct S3Url {
  bool uses_tls = false;
  std::string host;     // HOST[:PORT], as in the Host header.
  std::string address;  // HOST:PORT
  std::string bucket;
  std::string prefix;  // Empty, or ends in '/'.

  [[nodiscard]] std::string get_origin() const { return (uses_tls ? "https://" : "http://") + host; }
};

// Parses http(s)://HOST[:PORT]/BUCKET[/PREFIX].
Result<S3Url> parse_s3_url(const std::string& url);

// True for 1 to 63 letters, digits, '.', '-' and '_' that start with a letter or digit.
bool is_valid_bucket_name(std::string_view name);

}  // namespace fstore
