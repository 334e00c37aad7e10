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
    kUncollected,  // A complete request with more arguments than the caller can take.
    kIncomplete,
    kSkipped,    // An empty request, or a part of an oversized one. It gets no reply.
    kOversized,  // Reported once, as soon as a header exceeds a limit. The rest of the request is kSkipped.
    kMalformed,  // The next request cannot be located.
  };

  Outcome outcome = Outcome::kIncomplete;
  size_t byte_count = 0;      // The prefix of the input that this result covers.
  std::string_view error;     // A literal, for kOversized and kMalformed.
  size_t argument_count = 0;  // For kUncollected.
};

// Parses in place. The total work is linear in the size of a request, however it is fragmented.
class RequestParser {
 public:
  // Its limits also allow the options that a router adds to a client's request.
  static RequestParser create_for_links() {
    RequestParser parser;
    parser.max_argument_count_ += 32;
    parser.max_request_bytes_ += kKiB;
    return parser;
  }

  // After kIncomplete, the next `input` must start with the same bytes; they may have moved. For kRequest, `arguments`
  // is not empty and is valid while `input` is, until the next call; the same request may be parsed again.
  ParseResult parse_request(std::string_view input, std::vector<std::string_view>& arguments,
                            size_t max_collected_count = kMaxArgumentCount);
  // After kIncomplete for an array: the rest of the request is kSkipped. Returns the number of bytes to consume first.
  size_t skip_request();
  [[nodiscard]] bool is_skipping() const { return is_skipping_; }
  // Invalidates the arguments of an inline request.
  void release_memory() {
    if (!unescaped_.empty()) std::string().swap(unescaped_);
  }

 private:
  ParseResult parse_array(std::string_view input, std::vector<std::string_view>& arguments, size_t max_collected_count);
  ParseResult parse_inline_request(std::string_view input, std::vector<std::string_view>& arguments);
  ParseResult skip_bytes(std::string_view input);

  size_t max_argument_count_ = kMaxArgumentCount;
  size_t max_request_bytes_ = kMaxRequestBytes;
  size_t resume_offset_ = 0;             // The validated prefix of an incomplete request.
  uint64_t argument_count_ = 0;          // Of that request.
  uint64_t missing_argument_count_ = 0;  // Arguments after resume_offset_, or after skipped_byte_count_.
  uint64_t skipped_byte_count_ = 0;      // Bytes of an oversized argument that have not arrived yet.
  bool is_skipping_ = false;
  std::string unescaped_;  // The arguments of an inline request.
};

// Of the array that starts `input`, which may be incomplete. Empty unless the argument ends within `max_bytes`.
std::string peek_argument(std::string_view input, size_t index, size_t max_bytes);

}  // namespace fstore
