#include "runtime/http/message.h"

#include <curl/curl.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <memory>

#include "runtime/base/result.h"

namespace fstore {
namespace {

using CurlString = std::unique_ptr<char, decltype(&curl_free)>;

std::string encode_component(std::string_view text) {
  if (text.empty()) return {};  // libcurl takes a length of 0 to mean a null-terminated string.
  const CurlString encoded(curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  FSTORE_CHECK(encoded);
  return encoded.get();
}

}  // namespace

std::string_view get_field(const HttpFields& fields, std::string_view name) {
  const auto field = fields.find(name);
  return field != fields.end() ? std::string_view(field->second) : "";
}

std::string encode_path(std::string_view path) { return boost::replace_all_copy(encode_component(path), "%2F", "/"); }

std::string encode_query(const HttpFields& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", encode_component(name), encode_component(value));
  }
  return text;
}

std::string decode_path(std::string_view text) {
  if (text.empty()) return {};
  int length = 0;
  const CurlString decoded(curl_easy_unescape(nullptr, text.data(), static_cast<int>(text.size()), &length), curl_free);
  FSTORE_CHECK(decoded);
  return {decoded.get(), static_cast<size_t>(length)};
}

std::string decode_query_component(std::string_view text) {
  return decode_path(boost::replace_all_copy(std::string(text), "+", " "));
}

HttpFields decode_query(std::string_view query) {
  HttpFields fields;
  while (!query.empty()) {
    const std::string_view pair = query.substr(0, query.find('&'));
    const std::string_view name = pair.substr(0, pair.find('='));
    const std::string_view value = pair.substr(std::min(name.size() + 1, pair.size()));
    if (!name.empty()) fields[decode_query_component(name)] = decode_query_component(value);
    query.remove_prefix(std::min(pair.size() + 1, query.size()));
  }
  return fields;
}

std::optional<uint64_t> parse_decimal(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

}  // namespace fstore
