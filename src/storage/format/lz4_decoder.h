// A decoder of LZ4 blocks for pages. It takes a quarter less time than the library's; see journal/adoption-cost.md.
//
// The library also accepts a match at distance 0, which one flipped bit can cause, and then yields bytes that depend on
// where decoding stops. Here every prefix of a valid block's output is defined, so the checksum of the whole output
// covers them all.
#pragma once

#include <span>
#include <string_view>

namespace fstore {

// Returns false unless `block`, which may be malformed, decodes to exactly the length of `output`.
[[nodiscard]] bool decode_lz4_block(std::string_view block, std::span<char> output);
// The same, but it stops once `output` is full.
[[nodiscard]] bool decode_lz4_prefix(std::string_view block, std::span<char> output);

}  // namespace fstore
