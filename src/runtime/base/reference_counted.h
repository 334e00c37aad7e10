#pragma once

#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>

namespace fstore {

// Base of objects owned through boost::intrusive_ptr. A copy starts with no references.
class ReferenceCounted {
 public:
  ReferenceCounted() = default;
  ReferenceCounted(const ReferenceCounted& /*other*/) {}
  ReferenceCounted& operator=(const ReferenceCounted&) = delete;
  virtual ~ReferenceCounted() = default;

  // If false, all accesses by former owners happen before the return.
  [[nodiscard]] bool is_shared() const { return count_.load(std::memory_order_acquire) > 1; }

  friend void intrusive_ptr_add_ref(const ReferenceCounted* object) {
    object->count_.fetch_add(1, std::memory_order_relaxed);
  }
  friend void intrusive_ptr_release(const ReferenceCounted* object) {
    if (object->count_.fetch_sub(1, std::memory_order_acq_rel) == 1) delete object;
  }

 private:
  mutable std::atomic<uint32_t> count_ = 0;
};

}  // namespace fstore
