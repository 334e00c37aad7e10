#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "admission/queue_statistics.h"

namespace fstore {

// What a member's peers can expect of its disk, from best to worst. The values are sent to them.
enum class DiskState : uint8_t {
  kAccepting = 0,
  kRefusing = 1,    // It has recently had no space or no time for a pack.
  kStopping = 2,    // It serves its packs until the process exits.
  kUnreadable = 3,  // It is absent, not open, or hung.
};

struct DiskCacheStatistics {
  // Replies are ordered, so a p99 of 5 ms allows about 0.15% of the lookups to go to the store.
  static constexpr double kMinCoveredFraction = 0.9985;

  // The share of the live bytes that this node can read without the store.
  [[nodiscard]] uint64_t get_coverage_percent() const {
    return std::max(get_local_coverage_percent(), static_cast<uint64_t>(100 * reachable_fraction));
  }
  [[nodiscard]] bool is_covered() const { return reachable_fraction >= kMinCoveredFraction; }
  // The share of a full load that sends the store no more reads than a covered node does.
  [[nodiscard]] double get_covered_load_share() const {
    return is_covered() ? 1 : (1 - kMinCoveredFraction) / (1 - reachable_fraction);
  }
  // The share of this disk's own packs that it has, from 0 to 1.
  [[nodiscard]] double get_filled_fraction() const {
    if (capacity_bytes == 0) return 0;
    return owned_bytes == 0 ? 1 : static_cast<double>(covered_owned_bytes) / static_cast<double>(owned_bytes);
  }
  [[nodiscard]] uint64_t get_local_coverage_percent() const {
    if (capacity_bytes == 0) return 0;
    return live_bytes == 0 ? 100 : 100 * covered_bytes / live_bytes;
  }
  // Unlike the member id, it differs between a disk and the empty one that replaces it, in the low 32 bits. It is 0
  // until both are known.
  [[nodiscard]] uint64_t get_disk_id(uint64_t member_id) const {
    return member_id != 0 && disk_nonce ? member_id ^ *disk_nonce : 0;
  }

  std::optional<uint32_t> disk_nonce;  // Random, or 0 for the files of an earlier version.
  uint64_t capacity_bytes = 0;  // 0 while the cache is unusable, and the file's size while the file system is full.
  uint64_t used_bytes = 0;
  uint64_t live_bytes = 0;     // Of the database.
  uint64_t covered_bytes = 0;  // The part of them that the disk can serve.
  uint64_t hit_count = 0;
  uint64_t written_bytes = 0;
  uint64_t error_count = 0;     // Failed system calls, stalls, and pages that failed verification.
  uint64_t database_bytes = 0;  // The space that all live packs would take.
  uint64_t owned_bytes = 0;     // The live bytes in the packs that this node owns.
  uint64_t covered_owned_bytes = 0;
  uint64_t unfilled_bytes = 0;  // Of the packs that this node owns and lacks.
  bool is_file_system_full = false;
  bool is_suspended = false;  // The device completes no read.
  std::string last_error;
  HistogramCounts read_latency;  // Of each device read, without its wait in the queue.
  QueueStatistics read_queue;

  // SharedCache sets these, also without a disk.
  double reachable_fraction = 0;  // Of the live bytes: those on this disk or on a reachable peer's.
  uint64_t fill_bytes_per_second = 0;
  uint64_t store_fill_bytes = 0;
  uint64_t peer_fill_bytes = 0;
  uint64_t remaining_fill_bytes = 0;    // What this disk is still going to fetch.
  uint64_t requested_copy_count = 0;    // Of the zone, or 0 for as many as fit. The placement has the effective one.
  uint64_t unreachable_peer_count = 0;  // Members that are connected to the primary, and do not answer this node.
  bool is_address_unreachable = false;  // This node reaches peers, and none of them reaches it.
};

}  // namespace fstore
