#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <boost/intrusive/list_hook.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <string_view>

#include "storage/format/page.h"

namespace fstore {

class CachedPage;
using PagePointer = boost::intrusive_ptr<CachedPage>;

enum class EntryKind : uint8_t { kLeaf, kIndex, kRow };
inline constexpr size_t kEntryKindCount = 3;

// A verified page in memory. Its bytes follow this header in the same allocation, so a hit costs no indirection.
//
// The memory cache's other entries have the same header: rows (cached_row.h), and pages in their encoded form
// (page_encoding.h). Only PageCache::find_entry() returns those.
class CachedPage : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
 public:
  // kTransient pages use the calling thread's memory, and are copied before they are cached. A reader thread creates
  // only those, because growing the heap takes page faults, which can last milliseconds in a virtual machine.
  enum class Lifetime : uint8_t { kCached, kTransient };
  struct Form {
    bool is_row;
    bool is_encoded;
  };

  static PagePointer create(const PageKey& key, std::string_view bytes, Lifetime lifetime = Lifetime::kCached,
                            Form form = {});
  // Lets `fill_bytes` write the page in place. Returns null if that returns false.
  static PagePointer create(const PageKey& key, size_t length, Lifetime lifetime,
                            absl::FunctionRef<bool(std::span<char>)> fill_bytes, Form form = {});

  // Verifies the bytes that `reference` denotes in its pack.
  static Result<PagePointer> decode(const PageReference& reference, std::string_view stored_bytes,
                                    Lifetime lifetime = Lifetime::kCached);
  // Returns `page`, or a copy if it is transient.
  static PagePointer make_cacheable(PagePointer page);
  // The copy is not transient.
  [[nodiscard]] PagePointer create_copy() const;

  [[nodiscard]] const PageKey& get_key() const { return key_; }
  [[nodiscard]] Lifetime get_lifetime() const { return lifetime_; }
  [[nodiscard]] EntryKind get_kind() const { return kind_; }
  [[nodiscard]] bool is_encoded() const { return is_encoded_; }
  [[nodiscard]] std::string_view get_bytes() const { return {reinterpret_cast<const char*>(this + 1), length_}; }
  // A transient page keeps the LZ4 block that it was decoded from, so that caching it needs no compression. Empty if
  // there is none.
  [[nodiscard]] std::string_view get_stored_block() const {
    return {get_bytes().data() + length_, lifetime_ == Lifetime::kTransient ? block_length_ : 0};
  }
  [[nodiscard]] PageView get_view() const { return PageView(reinterpret_cast<const char*>(this + 1)); }

  friend void intrusive_ptr_add_ref(CachedPage* page) {
    page->reference_count_.fetch_add(1, std::memory_order_relaxed);
  }
  friend void intrusive_ptr_release(CachedPage* page);

 private:
  friend class EvictionPolicy;
  CachedPage(const PageKey& key, uint32_t length, Lifetime lifetime, EntryKind kind, bool is_encoded)
      : key_(key), length_(length), lifetime_(lifetime), kind_(kind), is_encoded_(is_encoded) {}

  PageKey key_;
  uint32_t length_;
  std::atomic<uint32_t> reference_count_ = 0;
  const Lifetime lifetime_ : 1;
  const EntryKind kind_ : 2;
  const bool is_encoded_ : 1;
  // The rest belongs to EvictionPolicy.
  std::atomic<uint8_t> hit_count_ = 0;
  uint8_t queue_index_ = 0;   // Guarded by the cache's mutex, like the following members.
  bool was_hit_ : 1 = false;  // Stays set when eviction decrements hit_count_.
  bool is_incompressible_ : 1 = false;
  // NOLINTBEGIN(readability-identifier-naming): they are private members of this class.
  union {
    uint32_t due_time_;
    uint32_t block_length_ = 0;  // Of a transient page, which never enters a queue.
  };
  // NOLINTEND(readability-identifier-naming)
};

}  // namespace fstore
