// Passes finished requests to the statistics per tenant, the histograms of waits and the slow log.
#pragma once

#include "server/auth/permissions.h"
#include "server/session/request.h"
#include "server/session/session_context.h"

namespace fstore {

struct FinishedRequest {
  const Request& request;
  const PendingRead* read = nullptr;  // Null if it has executed at once.
  size_t reply_bytes = 0;
  bool is_refused = false;
};

// After UsageSampler::should_sample(`cost_bytes`).
void sample_usage(SessionWorker& worker, const FinishedRequest& finished, const Permissions& permissions,
                  size_t cost_bytes);

// For a request that was deferred. `previous_end_time` is when the session's previous request has finished.
void record_read_waits(WorkerCounters& counters, const FinishedRequest& finished, TimePoint previous_end_time);

void log_slow_read(SessionWorker& worker, const FinishedRequest& finished, ClientEntry& client,
                   TimePoint previous_end_time, TimePoint now);

}  // namespace fstore
