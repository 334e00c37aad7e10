#include "quorum/member/frame.h"

namespace fstore::quorum {
namespace {

constexpr size_t kLengthBytes = sizeof(uint32_t);

size_t round_up_to_blocks(size_t byte_count) { return (byte_count + kBlockBytes - 1) / kBlockBytes * kBlockBytes; }

}  // namespace

std::string pad_to_blocks(std::string_view envelope) {
  const size_t padded_bytes = round_up_to_blocks(kLengthBytes + envelope.size());
  std::string blocks;
  blocks.reserve(padded_bytes);
  append_fixed(blocks, static_cast<uint32_t>(envelope.size()));
  blocks.append(envelope).resize(padded_bytes);
  return blocks;
}

size_t get_padded_bytes(std::string_view block) {
  if (block.size() < kLengthBytes || !block.substr(kLengthBytes).starts_with("FSTR")) return 0;
  return round_up_to_blocks(kLengthBytes + load_fixed<uint32_t>(block.data()));
}

std::string_view remove_padding(std::string_view blocks) {
  return get_padded_bytes(blocks) == 0 ? "" : blocks.substr(kLengthBytes, load_fixed<uint32_t>(blocks.data()));
}

}  // namespace fstore::quorum
