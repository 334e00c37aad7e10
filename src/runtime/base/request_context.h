#pragma once

#include <cstdint>
#include <memory>

#include "runtime/base/executor.h"

namespace fstore {

// The class of a request. Each has a minimum share of a contended resource.
enum class Priority : uint8_t {
  kControl,     // The log and the root.
  kRead,        // A page that a client is waiting for.
  kBackground,  // Checkpoints, warming and garbage collection.
  kPeerRead,    // A page that a client of another node is waiting for. Such a request stays on this node.
};
inline constexpr size_t kPriorityCount = 4;

// The hash of a table-name prefix.
using TenantId = uint64_t;
// The node's own work.
inline constexpr TenantId kNoTenant = 0;
// Fills of a disk cache, which share Priority::kBackground equally with the node's other work.
inline constexpr TenantId kFillTenant = 1;

// What every layer knows about the request that it works for.
struct RequestContext {
  Priority priority = Priority::kBackground;
  TimePoint deadline = kNoDeadline;
  TenantId tenant = kNoTenant;
  // The memory reserved for the request, if any. I/O that outlives its request keeps a copy until it has freed its
  // buffers, so the last copy may be destroyed on any thread.
  std::shared_ptr<const void> reservation;
  // The tenant's share of a contended resource, relative to the other tenants of its class. Positive.
  float weight = 1;
  // The client sends faster than it is served, so a FairQueue refuses the request instead of letting it wait for long.
  bool is_sheddable = false;
};

}  // namespace fstore
