#include "tools/history/key_format.h"

#include <fmt/compile.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <charconv>

namespace fstore::history {

KeyText format_key(KeyNumber key, KeyFormat format) {
  fmt::memory_buffer text;
  if (format == KeyFormat::kDecimal) {
    fmt::format_to(fmt::appender(text), FMT_COMPILE("{:012}"), key);
  } else {
    const auto [low, high] = XXH3_128bits(&key, sizeof key);
    fmt::format_to(fmt::appender(text), FMT_COMPILE("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}"), key & UINT32_MAX,
                   low & UINT16_MAX, (low >> 16) & UINT16_MAX, low >> 48, high >> 16);
  }
  return {text.data(), text.size()};
}

std::optional<KeyNumber> parse_key(std::string_view text, KeyFormat format) {
  KeyNumber key = 0;
  const std::errc error = std::from_chars(text.begin(), text.end(), key, format == KeyFormat::kDecimal ? 10 : 16).ec;
  if (error != std::errc()) return std::nullopt;
  const KeyText expected = format_key(key, format);
  return text == std::string_view(expected.data(), expected.size()) ? std::optional(key) : std::nullopt;
}

}  // namespace fstore::history
