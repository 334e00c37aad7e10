// The request side of RESP: arrays of bulk strings, and inline commands.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/bytes.h"

namespace fstore {

// The command name, then its arguments.
using Arguments = std::span<const std::string_view>;

inline constexpr size_t kMaxRequestBytes = 64 * kMiB;
inline constexpr size_t kMaxArgumentCount = size_t{1} << 22;
inline constexpr size_t kMaxInlineRequestBytes = 64 * kKiB;

struct ParseResult {
  enum class Outcome : uint8_t {
    kRequest,
    kIncomplete,
    kSkipped,    // An empty request, or a part of an oversized one. It gets no reply.
    kOversized,  // Reported once, as soon as a header exceeds a limit. The rest of the request is kSkipped.
    kMalformed,  // The next request cannot be located.
  };

  Outcome outcome = Outcome::kIncomplete;
  size_t byte_count = 0;   // The prefix of the input that this result covers.
  std::string_view error;  // A literal, for kOversized and kMalformed.
};

// Parses in place. The total work is linear in the size of a request, however it is fragmented.
class RequestParser {
 public:
  // After kIncomplete, the next `input` must start with the same bytes; they may have moved. For kRequest, `arguments`
  // is not empty and is valid while `input` is, until the next call; the same request may be parsed again.
  ParseResult parse_request(std::string_view input, std::vector<std::string_view>& arguments);

 private:
  ParseResult parse_array(std::string_view input, std::vector<std::string_view>& arguments);
  ParseResult parse_inline_request(std::string_view input, std::vector<std::string_view>& arguments);
  ParseResult skip_oversized_request(std::string_view input);

  size_t resume_offset_ = 0;             // The validated prefix of an incomplete request.
  uint64_t missing_argument_count_ = 0;  // Arguments after resume_offset_, or after skipped_byte_count_.
  uint64_t skipped_byte_count_ = 0;      // Bytes of an oversized argument that have not arrived yet.
  bool is_skipping_ = false;
  std::string unescaped_;  // The arguments of an inline request.
};

// A copy of a request that outlives the receive buffer.
class OwnedArguments {
 public:
  explicit OwnedArguments(Arguments arguments);

  [[nodiscard]] Arguments get_arguments() const { return views_; }

 private:
  std::vector<char> bytes_;
  std::vector<std::string_view> views_;
};

}  // namespace fstore
