#pragma once

#include <memory>

#include "admission/load_shedder.h"
#include "admission/memory_account.h"
#include "admission/turn_scheduler.h"
#include "engine/core/engine.h"
#include "engine/core/table_cache.h"
#include "engine/reads/pause_detector.h"
#include "engine/reads/read_pins.h"
#include "runtime/metrics/counter.h"
#include "runtime/metrics/duration_histogram.h"

namespace fstore {

struct ReadTimeouts {
  Duration snapshot_timeout = 30s;
  Duration page_fetch_timeout = 5s;
};

struct ReadCounters {
  Counter reads;
  Counter disk_reads;
  Counter peer_reads;
  Counter store_misses;
  DurationHistogram deferred_read_durations;  // Without the reads that waited for a position or for freshness.
};

// The node, as the reads of one thread use it. Everything that it refers to outlives it.
struct ReadEnvironment {
  Executor& executor;
  Engine& engine;
  PageFetcher& fetcher;
  Reclaimer& reclaimer;
  std::shared_ptr<MemoryPool> memory;
  SnapshotBudget& snapshots;
  ReadCounters& counters;
  ReadTimeouts timeouts;
  // Asks for a snapshot whose freshness bounds have at least the given time.
  absl::AnyInvocable<void(TimePoint)> request_freshness;
};

// What the ReadSessions of one executor share. It outlives them.
class ReadService : public ReadEnvironment {
 public:
  explicit ReadService(ReadEnvironment environment) : ReadEnvironment(std::move(environment)) {}
  ReadService(const ReadService&) = delete;
  ReadService& operator=(const ReadService&) = delete;

  ReadPins pins{executor, engine, reclaimer, snapshots};
  TableCache tables;
  size_t prefetching_session_count = 0;
  Reclaimer::Reader reader{reclaimer};
  LoadShedder shedder{executor.get_time()};
  TurnScheduler turns{executor};
  PauseDetector pauses{executor};
};

}  // namespace fstore
