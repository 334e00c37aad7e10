#include "server/jemalloc_heap.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>

#include "cache/jemalloc_api.h"

namespace fstore {
namespace {

// 4096 is MALLCTL_ARENAS_ALL.
constexpr const char* kPurgeAllArenas = "arena.4096.purge";
// Resident memory that jemalloc does not know of: code, stacks, and the unused parts of huge pages. Any more counts as
// part of the heap.
constexpr size_t kUntrackedAllowanceBytes = 64 * kMiB;
// Misses reuse this much free memory within a measurement interval. Purging it would cost a TLB shootdown for each
// evicted page, and page faults for each fetched one.
constexpr size_t kReusedBytes = 32 * kMiB;

size_t read_statistic(const char* name) {
  size_t value = 0;
  size_t size = sizeof value;
  mallctl(name, &value, &size, nullptr, 0);
  return value;
}

// Returning free memory on a timer would split nearly every huge page, which costs a read a fifth more time, and
// khugepaged would refill the holes with zeros; see journal/soak.md. So a node returns memory only at its limit.
void disable_timed_purging() {
  ssize_t decay_ms = -1;
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof decay_ms);
  unsigned arena_count = 0;
  size_t size = sizeof arena_count;
  mallctl("arenas.narenas", &arena_count, &size, nullptr, 0);
  for (unsigned index = 0; index < arena_count; ++index) {
    // It fails for an arena that does not exist yet, which will get the default.
    mallctl(fmt::format("arena.{}.dirty_decay_ms", index).c_str(), nullptr, nullptr, &decay_ms, sizeof decay_ms);
  }
  // They have nothing left to do, but freeing pages would keep waking them.
  bool has_background_threads = false;
  mallctl("background_thread", nullptr, nullptr, &has_background_threads, sizeof has_background_threads);
}

class JemallocHeap final : public Heap {
 public:
  JemallocHeap() { disable_timed_purging(); }

  size_t measure_and_trim(size_t max_resident_bytes) override {
    uint64_t epoch = 1;  // Writing it refreshes the statistics.
    mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
    const size_t tracked_bytes = read_statistic("stats.resident");
    const size_t resident_bytes = get_resident_bytes();
    const size_t excess_bytes = resident_bytes - std::min(resident_bytes, tracked_bytes + kUntrackedAllowanceBytes);
    const size_t used_bytes = read_statistic("stats.active") + read_statistic("stats.metadata");
    if (tracked_bytes > used_bytes + kReusedBytes && tracked_bytes + excess_bytes > max_resident_bytes) {
      mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0);
    }
    return used_bytes + excess_bytes;
  }
};

}  // namespace

size_t get_resident_bytes() {
  size_t total_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * static_cast<size_t>(sysconf(_SC_PAGESIZE));
}

size_t get_allocated_bytes() { return &mallctl == nullptr ? 0 : read_statistic("stats.allocated"); }

std::unique_ptr<Heap> open_jemalloc_heap() { return has_jemalloc() ? std::make_unique<JemallocHeap>() : nullptr; }

}  // namespace fstore
