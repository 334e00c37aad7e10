#include "server/jemalloc_heap.h"

#include <cstdint>

// Weak, so that the library also links without jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace fstore {
namespace {

// 4096 is MALLCTL_ARENAS_ALL.
constexpr const char* kPurgeAllArenas = "arena.4096.purge";

size_t read_statistic(const char* name) {
  size_t value = 0;
  size_t size = sizeof value;
  mallctl(name, &value, &size, nullptr, 0);
  return value;
}

class JemallocHeap final : public Heap {
 public:
  size_t measure_and_trim(size_t max_resident_bytes) override {
    uint64_t epoch = 1;  // Writing it refreshes the statistics.
    mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
    if (read_statistic("stats.resident") > max_resident_bytes) mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0);
    return read_statistic("stats.active") + read_statistic("stats.metadata");
  }
};

}  // namespace

std::unique_ptr<Heap> open_jemalloc_heap() { return &mallctl == nullptr ? nullptr : std::make_unique<JemallocHeap>(); }

}  // namespace fstore
