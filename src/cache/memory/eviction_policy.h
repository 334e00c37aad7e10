#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>

#include "cache/memory/cached_page.h"

namespace fstore {

// Decides which entries of the memory cache stay, and in which form. It keeps those with the most hits per byte.
//
// This is GreedyDual-Size with one queue for each size, as in CAMP (Middleware 2014), and with hits that only increment
// a counter, as in CLOCK. An entry is due after a period that is inversely proportional to its size. It then pays one
// of its hits for another period, or is evicted. Time is virtual: it jumps to the next due entry when space is needed.
// An entry stays plain only if it has many hits in each period, so nothing is encoded while everything fits.
//
// A page with no evidence of reuse starts on probation, as in S3-FIFO (SOSP 2023). Beyond their share such pages
// displace only each other, without advancing time. Before that a page passes an entry queue whose hits are discarded,
// because a scan or a crawler hits each page several times right after fetching it. Neither can therefore displace the
// hot set. A page also leaves that queue by age, so that the hot set's own pages can earn their protection.
//
// Interior pages are not evicted while they take less than a quarter of the cache. Those above level 1 are kept
// longest, so that a miss needs at most two sequential fetches.
//
// The caller serializes the calls, except where noted.
class EvictionPolicy {
 public:
  enum class Action : uint8_t {
    kKeep,
    kEncode,  // The caller tries to replace the entry by its encoded form.
    kEvict,
    kEvictFromProbation,
  };
  struct Decision {
    CachedPage& entry;
    Action action;
  };

  // The memory that an entry of `length` bytes occupies, with the allocator's rounding.
  static size_t get_charge(size_t length);
  static uint32_t get_period(size_t length);

  // Thread-safe. Returns true if the entry is encoded, and has become hot enough to be plain.
  static bool count_hit(CachedPage& entry) {
    const uint8_t count = entry.hit_count_.load(std::memory_order_relaxed);
    if (count >= kMinPlainHitCount && !entry.is_encoded()) return false;  // So hits on a hot entry do not write.
    const bool is_hot = count >= kMaxEncodedHitCount;
    entry.hit_count_.store(is_hot ? kMinPlainHitCount : count + 1, std::memory_order_relaxed);
    return is_hot;
  }
  static bool was_hit(const CachedPage& entry) { return entry.hit_count_ > 0 || entry.was_hit_; }
  static bool is_protected(const CachedPage& entry) { return entry.queue_index_ < kProbationQueue; }

  explicit EvictionPolicy(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
  // Releases one reference to each entry.
  ~EvictionPolicy();

  void add_protected_entry(CachedPage& entry);
  void add_probationary_entry(CachedPage& entry);
  // `replacement` inherits the hits.
  void replace_entry(CachedPage& entry, CachedPage& replacement);
  // `copy` takes the place of `entry` in its queue.
  void relocate_entry(CachedPage& entry, CachedPage& copy);
  void remove_entry(CachedPage& entry);
  // Makes the entry the first to be evicted.
  void mark_obsolete(CachedPage& entry);
  [[nodiscard]] bool has_excess_obsolete_entries() const;
  // Visits the entry that is due next. There is at least one.
  Decision visit_next_entry();
  void set_capacity_bytes(size_t capacity_bytes);
  // Moves up to `max_count` pages that were in the entry queue at the last mark_entry_queue() to probation. Returns
  // true if more remain.
  bool move_marked_entries(size_t max_count);
  void mark_entry_queue() { marked_entry_bytes_ = queues_[kEntryQueue].byte_count; }

  // Thread-safe.
  [[nodiscard]] uint32_t get_time() const { return time_.load(std::memory_order_relaxed); }
  [[nodiscard]] size_t get_capacity_bytes() const { return capacity_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] size_t get_used_bytes(EntryKind kind) const {
    return kind_bytes_[static_cast<size_t>(kind)].load(std::memory_order_relaxed);
  }
  [[nodiscard]] size_t get_encoded_bytes() const { return encoded_bytes_.load(std::memory_order_relaxed); }

 private:
  // Decoding takes less than a tenth of the CPU time of a disk read. An encoded entry has a period about three times as
  // long, so the two limits leave a gap in which an entry keeps its form.
  static constexpr uint8_t kMinPlainHitCount = 16;
  static constexpr uint8_t kMaxEncodedHitCount = 64;

  // The queues before these hold the protected entries, by size.
  static constexpr uint8_t kProbationQueue = 61;
  static constexpr uint8_t kEntryQueue = 62;
  static constexpr uint8_t kObsoleteQueue = 63;

  struct Queue {
    boost::intrusive::list<CachedPage, boost::intrusive::constant_time_size<false>> entries;
    size_t byte_count = 0;
  };

  static uint8_t get_protected_queue(const CachedPage& entry);
  void enqueue_entry(CachedPage& entry, uint8_t queue_index);
  void dequeue_entry(CachedPage& entry);
  void move_entry(CachedPage& entry, uint8_t queue_index);
  // `byte_count` wraps around to subtract.
  void add_used_bytes(const CachedPage& entry, size_t byte_count);
  void trim_entry_queue();
  void start_oldest_probation();
  [[nodiscard]] uint8_t choose_queue();
  [[nodiscard]] bool is_reserved(const CachedPage& entry) const;

  std::array<Queue, kObsoleteQueue + 1> queues_;
  uint64_t nonempty_queue_mask_ = 0;
  size_t marked_entry_bytes_ = 0;  // At the front of the entry queue.
  size_t upper_index_bytes_ = 0;   // Of the pages above level 1.
  std::array<std::atomic<size_t>, kEntryKindCount> kind_bytes_{};
  std::atomic<size_t> encoded_bytes_ = 0;
  // Each miss reads these.
  alignas(64) std::atomic<size_t> capacity_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<uint32_t> time_ = 0;  // Wraps around.
};

}  // namespace fstore
