// The reply side of RESP2 and RESP3.
#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"

namespace fstore {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// Returns untrusted `text` for use in an error line: in single quotes, with non-printable bytes escaped, and truncated
// after 255 bytes.
std::string quote_text(std::string_view text);
// Replaces control characters with spaces.
std::string to_single_line(std::string_view text);

// Appends values to a string.
class ReplyWriter {
 public:
  ReplyWriter(std::string& output, Protocol protocol) : output_(output), protocol_(protocol) {}

  void write_status(std::string_view status) { output_.append("+").append(status).append("\r\n"); }
  // `message` starts with the error code.
  void write_error(std::string_view message) { output_.append("-").append(to_single_line(message)).append("\r\n"); }
  void write_integer(uint64_t value) { output_.append(Line(':', value).get_text()); }
  void write_signed_integer(int64_t value) { output_.append(":").append(std::to_string(value)).append("\r\n"); }
  void write_string(std::string_view value) {
    output_.append(Line('$', value.size()).get_text()).append(value).append("\r\n");
  }
  // Writes the part of write_string(`value`) that has the `byte_count` bytes from `offset` on.
  void write_string_part(std::string_view value, size_t offset, size_t byte_count) {
    if (offset == 0) output_.append(Line('$', value.size()).get_text());
    output_.append(value.substr(offset, byte_count));
    if (offset + byte_count == value.size()) output_.append("\r\n");
  }
  void write_nil() { output_.append(protocol_ == Protocol::kResp3 ? std::string_view("_\r\n") : "$-1\r\n"); }
  void write_element(std::optional<std::string_view> element) { element ? write_string(*element) : write_nil(); }
  void write_array_header(size_t element_count) { output_.append(Line('*', element_count).get_text()); }
  void write_map_header(size_t entry_count) {
    if (protocol_ == Protocol::kResp2) return write_array_header(2 * entry_count);
    output_.append(Line('%', entry_count).get_text());
  }
  // Multi-line text, which redis-cli prints as it is.
  void write_text(std::string_view text);

 private:
  class Line {
   public:
    Line(char type, uint64_t number) {  // NOLINT(cppcoreguidelines-pro-type-member-init): only size_ bytes are read.
      bytes_[0] = type;
      char* end = std::to_chars(&bytes_[1], &bytes_[bytes_.size() - 2], number).ptr;
      end[0] = '\r';
      end[1] = '\n';
      size_ = static_cast<size_t>(end + 2 - bytes_.data());
    }
    [[nodiscard]] std::string_view get_text() const { return {bytes_.data(), size_}; }

   private:
    std::array<char, 24> bytes_;
    size_t size_;
  };

  std::string& output_;
  Protocol protocol_;
};

}  // namespace fstore
