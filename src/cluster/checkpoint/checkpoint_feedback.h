#pragma once

#include "cluster/checkpoint/tenant_sizes.h"
#include "cluster/checkpoint/write_credits.h"

namespace fstore {

// What the checkpointer tells the sequencer, which runs on another executor.
struct CheckpointFeedback {
  explicit CheckpointFeedback(const TenantRule& rule) : tenant_sizes(rule) {}

  WriteCredits credits;
  TenantSizes tenant_sizes;
};

}  // namespace fstore
