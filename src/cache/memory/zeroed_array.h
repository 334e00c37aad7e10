#pragma once

#include <atomic>
#include <cstdlib>
#include <memory>

#include "runtime/base/result.h"

namespace fstore {

// Atomic integers that start as 0. A std::vector would write to all of them, which delays the start of a node with a
// large cache by a second.
template <typename Integer>
class ZeroedArray {
 public:
  explicit ZeroedArray(size_t size)
      : elements_(static_cast<std::atomic<Integer>*>(std::calloc(size, sizeof(Integer)))), size_(size) {
    FSTORE_CHECK(elements_ != nullptr);
  }

  [[nodiscard]] size_t size() const { return size_; }
  std::atomic<Integer>& operator[](size_t index) const { return elements_.get()[index]; }

 private:
  struct Deleter {
    void operator()(void* memory) const { std::free(memory); }
  };

  std::unique_ptr<std::atomic<Integer>, Deleter> elements_;
  size_t size_;
};

}  // namespace fstore
