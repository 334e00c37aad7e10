#include "runtime/base/section_buffer.h"

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "runtime/base/result.h"

namespace fstore {
namespace {

constexpr size_t kBlockBytes = SectionBuffer::kMaxAllocationBytes;
constexpr size_t kMaxRetainedBlockCount = 4;

using Block = std::array<char, kBlockBytes>;

}  // namespace

std::span<char> SectionBuffer::allocate_bytes(size_t byte_count) {
  FSTORE_CHECK(byte_count <= kBlockBytes);
  thread_local std::vector<std::unique_ptr<Block>> blocks;
  if (used_bytes == 0 && blocks.size() > kMaxRetainedBlockCount) blocks.resize(kMaxRetainedBlockCount);
  if (const size_t free_bytes = kBlockBytes - used_bytes % kBlockBytes; byte_count > free_bytes) {
    used_bytes += free_bytes;
  }
  const size_t offset = std::exchange(used_bytes, used_bytes + byte_count);
  if (offset / kBlockBytes == blocks.size()) blocks.push_back(std::make_unique_for_overwrite<Block>());
  return std::span(*blocks[offset / kBlockBytes]).subspan(offset % kBlockBytes, byte_count);
}

std::string_view SectionBuffer::copy_bytes(std::string_view bytes) {
  const std::span<char> copy = allocate_bytes(bytes.size());
  return {copy.data(), bytes.copy(copy.data(), copy.size())};
}

}  // namespace fstore
