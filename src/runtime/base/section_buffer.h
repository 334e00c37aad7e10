#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace fstore {

// Memory of the calling thread that stays valid until its outermost ReadSection closes, like a hit in the memory
// cache. It holds what a reader decodes from compressed entries.
class SectionBuffer {
 public:
  static constexpr size_t kMaxAllocationBytes = size_t{128} * 1024;

  // Frees, at its destruction, what was allocated since its construction.
  class Scope {
   public:
    Scope() = default;
    ~Scope() { used_bytes = earlier_used_bytes_; }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    size_t earlier_used_bytes_ = used_bytes;
  };

  static std::span<char> allocate_bytes(size_t byte_count);
  static std::string_view copy_bytes(std::string_view bytes);

 private:
  friend class ReadSection;

  static void open_section() { ++section_count; }
  static void close_section() {
    if (--section_count == 0) used_bytes = 0;
  }

  static constinit inline thread_local size_t section_count = 0;
  static constinit inline thread_local size_t used_bytes = 0;  // With the unused ends of full blocks.
};

}  // namespace fstore
