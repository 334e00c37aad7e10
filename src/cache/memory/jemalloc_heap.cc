#include "cache/memory/jemalloc_heap.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <vector>

#include "cache/memory/entry_heap.h"
#include "cache/memory/jemalloc_api.h"

namespace fstore {
namespace {

constexpr unsigned kAllArenas = 4096;  // MALLCTL_ARENAS_ALL
// Resident memory that jemalloc does not know of: code, stacks, and the unused parts of huge pages. Any more counts as
// part of the heap.
constexpr size_t kUntrackedAllowanceBytes = 64 * kMiB;
// The entry heap keeps this much free memory, which misses reuse within a measurement interval, or the following
// fraction of its allocations, for the gaps between them.
constexpr size_t kReusedBytes = 24 * kMiB;
constexpr size_t kEntryGapDivisor = 16;
// The threads' arenas keep this much together. Each stays at its own peak, and faults purged memory back in within
// seconds.
constexpr size_t kMinRetainedBytes = 32 * kMiB;

size_t read_statistic(const char* name) {
  size_t value = 0;
  size_t size = sizeof value;
  mallctl(name, &value, &size, nullptr, 0);
  return value;
}

unsigned get_arena_count() {
  unsigned arena_count = 0;
  size_t size = sizeof arena_count;
  mallctl("arenas.narenas", &arena_count, &size, nullptr, 0);
  return arena_count;
}

size_t get_free_bytes(unsigned arena_index) {
  return read_statistic(fmt::format("stats.arenas.{}.pdirty", arena_index).c_str()) * read_statistic("arenas.page");
}

void purge_arena(unsigned arena_index) {
  mallctl(fmt::format("arena.{}.purge", arena_index).c_str(), nullptr, nullptr, nullptr, 0);
}

// Purges the arenas with the most free memory until `byte_count` bytes are returned.
void purge_thread_arenas(size_t byte_count) {
  std::vector<std::pair<size_t, unsigned>> arenas;
  for (unsigned index = get_arena_count(); index-- > 0;) arenas.emplace_back(get_free_bytes(index), index);
  std::ranges::sort(arenas, std::greater());
  for (const auto& [free_bytes, index] : arenas) {
    purge_arena(index);
    if (free_bytes >= byte_count) return;
    byte_count -= free_bytes;
  }
}

// Returning free memory on a timer would split nearly every huge page, which costs a read a fifth more time, and
// khugepaged would refill the holes with zeros; see journal/soak.md. So a node returns memory only at its limit.
void disable_timed_purging() {
  ssize_t decay_ms = -1;
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof decay_ms);
  for (unsigned index = get_arena_count(); index-- > 0;) {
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
    EntryHeap& entries = get_entry_heap();
    const size_t entry_bytes = entries.get_resident_bytes();
    const size_t gap_bytes = entries.get_allocated_bytes() / kEntryGapDivisor;
    const size_t tracked_bytes = read_statistic("stats.resident") + entry_bytes;
    const size_t resident_bytes = get_resident_bytes();
    const size_t excess_bytes = resident_bytes - std::min(resident_bytes, tracked_bytes + kUntrackedAllowanceBytes);
    if (has_purged_) limit_huge_pages(resident_bytes - std::min(resident_bytes, tracked_bytes));
    const size_t used_bytes = read_statistic("stats.active") + read_statistic("stats.metadata") +
                              std::min(entry_bytes, entries.get_allocated_bytes() + gap_bytes);
    if (resident_bytes > max_resident_bytes) {
      size_t surplus_bytes = resident_bytes - max_resident_bytes;
      surplus_bytes -=
          std::min(surplus_bytes, entries.start_evacuation(surplus_bytes, std::max(kReusedBytes, gap_bytes)));
      const size_t retained_bytes = get_free_bytes(kAllArenas);
      if (surplus_bytes > 0 && retained_bytes > kMinRetainedBytes) {
        purge_thread_arenas(std::min(surplus_bytes, retained_bytes - kMinRetainedBytes));
        has_purged_ = true;
      }
    }
    return used_bytes + excess_bytes;
  }

 private:
  // The kernel refills the holes that purging leaves in huge pages. Unless it is stopped, that memory displaces cached
  // pages. Existing huge pages stay, and the cache has its own by the first purge. See journal/pack-cache.md.
  void limit_huge_pages(size_t untracked_bytes) {
    const bool should_disable = untracked_bytes > kUntrackedAllowanceBytes / (are_huge_pages_disabled_ ? 2 : 1);
    if (std::exchange(are_huge_pages_disabled_, should_disable) == should_disable) return;
    prctl(PR_SET_THP_DISABLE, should_disable ? 1UL : 0UL, 0UL, 0UL, 0UL);
  }

  bool has_purged_ = false;
  bool are_huge_pages_disabled_ = false;
};

}  // namespace

size_t get_resident_bytes() {
  size_t total_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * static_cast<size_t>(sysconf(_SC_PAGESIZE));
}

size_t get_allocated_bytes() {
  return has_jemalloc() ? read_statistic("stats.allocated") + get_entry_heap().get_allocated_bytes() : 0;
}

std::unique_ptr<Heap> open_jemalloc_heap() { return has_jemalloc() ? std::make_unique<JemallocHeap>() : nullptr; }

}  // namespace fstore
