// HTTP messages and their text encodings, shared by the client and the server.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace fstore {

// Header fields (with lower-case names) or decoded query parameters.
using HttpFields = std::map<std::string, std::string, std::less<>>;

struct HttpRequestHead {
  std::string method;
  std::string path;  // Decoded.
  HttpFields query;
  HttpFields headers;
};

struct HttpResponse {
  int status = 200;
  HttpFields headers;
  std::string body;
};

// Returns an empty string if `name` is absent.
std::string_view get_field(const HttpFields& fields, std::string_view name);

// Percent-encodes all but unreserved characters and '/'.
std::string encode_path(std::string_view path);
// Returns name=value pairs in name order, with all but unreserved characters percent-encoded.
std::string encode_query(const HttpFields& query);
std::string decode_path(std::string_view text);
// Also decodes '+' as a space.
std::string decode_query_component(std::string_view text);
HttpFields decode_query(std::string_view query);

// Accepts decimal digits only.
std::optional<uint64_t> parse_decimal(std::string_view text);

}  // namespace fstore
