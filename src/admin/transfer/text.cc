#include "admin/transfer/text.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <boost/json/serializer.hpp>
#include <boost/locale/utf.hpp>
#include <clocale>
#include <cwctype>

namespace fstore::transfer {
namespace {

constexpr size_t kBlockBytes = 64;
constexpr size_t kMaxQuotedBytes = 80;

// It has no early exit, so that the compiler vectorizes it.
bool has_any_byte(std::string_view bytes, auto predicate) {
  uint8_t result = 0;
  for (const char byte : bytes) result |= static_cast<uint8_t>(predicate(static_cast<uint8_t>(byte)));
  return result != 0;
}

}  // namespace

std::string fold_case(std::string_view text) {
  using Utf8 = boost::locale::utf::utf_traits<char>;
  static auto* const kLocale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);  // Part of the C library.
  std::string folded;
  for (const char* next = text.begin(); next != text.end();) {
    const wint_t letter = Utf8::decode(next, text.end());
    if (!boost::locale::utf::is_valid_codepoint(letter)) return std::string(text);
    Utf8::encode(kLocale != nullptr ? towlower_l(towupper_l(letter, kLocale), kLocale) : std::towlower(letter),
                 std::back_inserter(folded));
  }
  return folded;
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  const auto is_ascii = [](std::string_view text) {
    return !has_any_byte(text, [](uint8_t byte) { return byte >= 0x80; });
  };
  if (!is_ascii(left) || !is_ascii(right)) return fold_case(left) == fold_case(right);
  return left.size() == right.size() &&
         absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()});
}

size_t count_byte(std::string_view bytes, char byte) {
  size_t total = 0;
  // A counter of one byte vectorizes eight times as wide as that of std::count().
  for (size_t offset = 0; offset < bytes.size(); offset += 2 * kBlockBytes) {
    uint8_t count = 0;
    for (const char other : bytes.substr(offset, 2 * kBlockBytes)) count += other == byte ? 1 : 0;
    total += count;
  }
  return total;
}

size_t find_invalid_utf8(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  for (size_t offset = 0; offset < bytes.size();) {
    const std::string_view block = bytes.substr(offset, kBlockBytes);
    const size_t block_end = offset + block.size();
    if (!has_any_byte(block, [](uint8_t byte) { return byte >= 0x80; })) offset = block_end;
    while (offset < block_end) {
      const char* next = bytes.data() + offset;
      if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, bytes.end()))) return offset;
      offset = static_cast<size_t>(next - bytes.data());
    }
  }
  return std::string_view::npos;
}

Status check_utf8(std::string_view bytes) {
  const size_t offset = find_invalid_utf8(bytes);
  if (offset == std::string_view::npos) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the byte 0x{:02X} is not UTF-8; save the file as UTF-8, or convert it, as with iconv -f "
                    "WINDOWS-1252 -t UTF-8",
                    static_cast<uint8_t>(bytes[offset]));
}

bool is_plain_text(std::string_view bytes) {
  const auto is_control = [](uint8_t byte) { return byte < 0x20 && byte != '\t' && byte != '\n' && byte != '\r'; };
  return find_invalid_utf8(bytes) == std::string_view::npos && !has_any_byte(bytes, is_control);
}

void append_json_string(std::string& output, std::string_view text) {
  boost::json::serializer serializer;
  serializer.reset(boost::json::string_view(text));
  std::array<char, 4096> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init): written before it is read.
  while (!serializer.done()) output.append(serializer.read(buffer.data(), buffer.size()));
}

std::string quote_for_message(std::string_view bytes) {
  const absl::string_view start(bytes.data(), std::min(bytes.size(), kMaxQuotedBytes));
  const bool is_text = find_invalid_utf8({start.data(), start.size()}) == std::string_view::npos;
  return fmt::format("\"{}\"{}", is_text ? absl::Utf8SafeCHexEscape(start) : absl::CHexEscape(start),
                     start.size() < bytes.size() ? "..." : "");
}

}  // namespace fstore::transfer
