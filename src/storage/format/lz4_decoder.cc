#include "storage/format/lz4_decoder.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

namespace fstore {
namespace {

// A sequence has a token, literals, a distance and a match. Each half of the token is a length, which further bytes
// extend if it has this value.
constexpr size_t kExtendedLength = 15;
constexpr size_t kMinMatchBytes = 4;
// Nearly all sequences of JSON rows are within these lengths. They are copied with a fixed length, and without a branch
// on that of the match.
constexpr size_t kMaxShortLiteralBytes = 32;
constexpr size_t kMaxShortMatchBytes = 64;
constexpr ptrdiff_t kMaxShortInputBytes = kMaxShortLiteralBytes + 5;
constexpr ptrdiff_t kMaxShortOutputBytes = kMaxShortLiteralBytes + kMaxShortMatchBytes;

// The ranges may overlap.
template <size_t kByteCount>
void copy_fixed(char* target, const void* source) {
  std::array<char, kByteCount> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::memcpy(bytes.data(), source, kByteCount);
  std::memcpy(target, bytes.data(), kByteCount);
}

class BlockDecoder {
 public:
  enum class Outcome : uint8_t { kMalformed, kPrefix, kWholeBlock };

  BlockDecoder(std::string_view block, std::span<char> output)
      : input_(reinterpret_cast<const uint8_t*>(block.data())),
        input_end_(input_ + block.size()),
        output_begin_(output.data()),
        output_(output_begin_),
        output_end_(output_begin_ + output.size()) {}

  // The output is full unless the result is Outcome::kMalformed.
  Outcome decode_sequences() {
    while (true) {
      decode_short_sequences();
      if (input_ == input_end_) return Outcome::kMalformed;
      const uint8_t token = *input_++;
      const size_t literal_bytes = read_length(token >> 4);
      if (literal_bytes > get_input_bytes()) return Outcome::kMalformed;
      const bool is_last = literal_bytes == get_input_bytes() && literal_bytes == get_free_bytes();
      output_ = std::copy_n(reinterpret_cast<const char*>(input_), std::min(literal_bytes, get_free_bytes()), output_);
      input_ += literal_bytes;
      if (output_ == output_end_) return is_last ? Outcome::kWholeBlock : Outcome::kPrefix;
      if (!copy_match(token & kExtendedLength)) return Outcome::kMalformed;
      if (output_ == output_end_) return Outcome::kPrefix;  // A block ends with literals.
    }
  }

 private:
  static size_t load_distance(const uint8_t* bytes) { return bytes[0] | size_t{bytes[1]} << 8; }
  [[nodiscard]] size_t get_input_bytes() const { return static_cast<size_t>(input_end_ - input_); }
  [[nodiscard]] size_t get_free_bytes() const { return static_cast<size_t>(output_end_ - output_); }

  // Stops before any other sequence, and near the end of the input or the output. It writes beyond `output_`.
  void decode_short_sequences() {
    if (input_end_ - input_ <= kMaxShortInputBytes || output_end_ - output_ <= kMaxShortOutputBytes) return;
    const uint8_t* const input_limit = input_end_ - kMaxShortInputBytes;
    const char* const output_limit = output_end_ - kMaxShortOutputBytes;
    const char* const output_begin = output_begin_;
    const uint8_t* input = input_;
    char* output = output_;
    while (input < input_limit && output < output_limit) {
      const size_t token = *input;
      const uint8_t* literals = input + 1;
      size_t literal_bytes = token >> 4;
      if (literal_bytes == kExtendedLength) [[unlikely]] {
        literal_bytes += *literals++;
        if (literal_bytes > kMaxShortLiteralBytes) break;
        copy_fixed<kMaxShortLiteralBytes>(output, literals);
      }
      const uint8_t* const match = literals + literal_bytes;
      char* const match_output = output + literal_bytes;
      const size_t extension_count = ((token & kExtendedLength) + 1) >> 4;
      const size_t match_bytes = kMinMatchBytes + (token & kExtendedLength) + (match[2] & (0 - extension_count));
      const size_t distance = load_distance(match);
      if (match_bytes > kMaxShortMatchBytes || distance < match_bytes ||
          distance > static_cast<size_t>(match_output - output_begin)) [[unlikely]] {
        break;
      }
      copy_fixed<kExtendedLength + 1>(output, literals);
      copy_fixed<kMaxShortMatchBytes>(match_output, match_output - distance);
      input = match + 2 + extension_count;
      output = match_output + match_bytes;
    }
    input_ = input;
    output_ = output;
  }

  // Returns SIZE_MAX if the input ends within the length.
  size_t read_length(size_t length) {
    for (bool has_more = length == kExtendedLength; has_more; has_more = *input_++ == UINT8_MAX) {
      if (input_ == input_end_) return SIZE_MAX;
      length += *input_;
    }
    return length;
  }

  // Returns false if the match is malformed. One that exceeds the output is cut off.
  bool copy_match(size_t token_length) {
    if (get_input_bytes() < 2) return false;
    const size_t distance = load_distance(input_);
    input_ += 2;
    const size_t length = read_length(token_length);
    if (length == SIZE_MAX || distance == 0 || distance > static_cast<size_t>(output_ - output_begin_)) return false;
    const char* const source = output_ - distance;
    // A match that overlaps its own output doubles with each copy.
    for (const char* const end = output_ + std::min(length + kMinMatchBytes, get_free_bytes()); output_ < end;) {
      output_ = std::copy_n(source, std::min(end - output_, output_ - source), output_);
    }
    return true;
  }

  const uint8_t* input_;
  const uint8_t* const input_end_;
  char* const output_begin_;
  char* output_;
  char* const output_end_;
};

}  // namespace

bool decode_lz4_block(std::string_view block, std::span<char> output) {
  return BlockDecoder(block, output).decode_sequences() == BlockDecoder::Outcome::kWholeBlock;
}

bool decode_lz4_prefix(std::string_view block, std::span<char> output) {
  return BlockDecoder(block, output).decode_sequences() != BlockDecoder::Outcome::kMalformed;
}

}  // namespace fstore
