#pragma once

#include "admission/memory_account.h"
#include "cluster/replication/freshness.h"
#include "cluster/replication/recent_segments.h"
#include "engine/adoption/adopter.h"
#include "engine/core/engine.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

class ChangeFeed;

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
  RecentSegments& recent_segments;
  ChangeFeed& feed;
  MemoryAccount& client_memory;
  CoordinatorClient& membership;
  bool is_cache_only = false;  // It holds packs for its peers, and needs no log.
  SliceOptions slices;
};

// Engine::certify_freshness(), for a proof that no primary has taken part in. Deadlines are then compared with the
// earlier of the node's clock and the store's, as a primary would.
void certify_freshness(const Replica& replica, const Freshness& freshness);
// The same for a primary's reply to a probe of this node.
void certify_freshness(const Replica& replica, const ProbeReply& reply);
// Repeats Engine::stage_segment_slice() until it is complete, and lets the executor run other work in between.
Task<> stage_segment(const Replica& replica, std::shared_ptr<const Segment> segment, const TableNames* names = nullptr);
// Engine::apply_segment(), which also adds the segment to the recent ones and to the change feed.
Status apply_segment(const Replica& replica, const Segment& segment);
// Decodes and applies a segment that is known to be committed, subject to the overlay limit.
Task<Status> apply_committed_segment(const Replica& replica, SharedBytes bytes);

}  // namespace fstore
