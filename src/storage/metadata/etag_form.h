#pragma once

#include <cstdint>
#include <string>

namespace fstore {

// How If-Match names an ETag. HTTP requires the quotes that the store returned, but some stores refuse them.
enum class EtagForm : uint8_t { kAsReturned, kUnquoted };

inline std::string format_etag(const std::string& etag, EtagForm form) {
  const bool is_quoted = etag.size() > 2 && etag.starts_with('"') && etag.ends_with('"');
  return form == EtagForm::kUnquoted && is_quoted ? etag.substr(1, etag.size() - 2) : etag;
}

}  // namespace fstore
