#pragma once

#include "adoption/adopter.h"
#include "engine/engine.h"
#include "metadata/root_tracker.h"
#include "replication/freshness.h"

namespace fstore {

// The parts of a node that exist in every role.
struct Replica {
  ObjectStore& store;
  ErrorReporter& errors;
  RootTracker& roots;
  Reclaimer& reclaimer;
  PageFetcher& fetcher;
  Engine& engine;
  Adopter& adopter;
  FreshnessSchedule& freshness;
};

// Decodes and applies a segment that is known to be committed, subject to the overlay limit.
Status apply_committed_segment(const Replica& replica, SharedBytes bytes);

}  // namespace fstore
