#pragma once

#include <cstdint>
#include <memory>

#include "runtime/base/executor.h"

namespace fstore {

// The class of a request. Queued requests start in this order, and a lower class never occupies a whole resource.
enum class Priority : uint8_t {
  kControl,     // The log and the root.
  kRead,        // A page that a client is waiting for.
  kBackground,  // Checkpoints, warming and garbage collection.
};

// The hash of a table-name prefix.
using TenantId = uint64_t;
// The node's own work.
inline constexpr TenantId kNoTenant = 0;

// What every layer knows about the request that it works for.
struct RequestContext {
  Priority priority = Priority::kBackground;
  TimePoint deadline = kNoDeadline;
  TenantId tenant = kNoTenant;
  // The memory reserved for the request, if any. I/O that outlives its request keeps a copy until it has freed its
  // buffers, so the last copy may be destroyed on any thread.
  std::shared_ptr<const void> reservation;
};

}  // namespace fstore
