#pragma once

#include <algorithm>

#include "engine/reads/read_service.h"

namespace fstore {

// The memory and the fetches of one session's prefetches. They keep their pages pinned: a backlog would
// otherwise evict them before their use, and fetching them twice would make the backlog permanent.
class PrefetchShare {
 public:
  explicit PrefetchShare(ReadService& service) : service_(service) {}

  // The sessions of a thread that hold prefetches have equal shares.
  [[nodiscard]] bool can_prefetch() const {
    const MemoryPool& pool = *service_.memory;
    // A request that is parsed ahead takes its memory unconditionally, and could otherwise fill the queue.
    if (pool.get_queue().get_used_bytes() >= pool.get_queue().get_limit_bytes() / 2) return false;
    const size_t total_bytes =
        std::min(service_.fetcher.get_cache().get_capacity_bytes() / 8, pool.get_limit_bytes() / 2);
    const size_t session_count = service_.prefetching_session_count;
    return fetch_count_ * session_count < kMaxFetchCount && byte_count_ * session_count < total_bytes &&
           !pool.is_under_pressure();
  }

  void add_fetch() { ++fetch_count_; }
  void remove_fetch() { --fetch_count_; }

  // One prefetch has changed its size.
  void replace_bytes(size_t old_bytes, size_t new_bytes) {
    service_.prefetching_session_count -= byte_count_ > 0 ? 1 : 0;
    byte_count_ += new_bytes - old_bytes;
    service_.prefetching_session_count += byte_count_ > 0 ? 1 : 0;
  }

 private:
  // Of one thread's prefetches that have fetched pages and await their replies. A resource serves them in the order of
  // their tenants, so with many more, each session's next reply would wait for most of its later ones.
  static constexpr size_t kMaxFetchCount = 512;

  ReadService& service_;
  size_t fetch_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace fstore
