#pragma once

#include <cstdint>

#include "runtime/metrics/duration_histogram.h"

namespace fstore {

// Of one FairQueue, or the sum over the queues of one resource.
struct QueueStatistics {
  uint64_t queued_count = 0;  // Now.
  uint64_t admitted_count = 0;
  uint64_t shed_count = 0;
  uint64_t expired_count = 0;
  uint64_t cancelled_count = 0;
  HistogramCounts wait_durations;  // Of the requests that were queued and then admitted.

  QueueStatistics& operator+=(const QueueStatistics& other) {
    queued_count += other.queued_count;
    admitted_count += other.admitted_count;
    shed_count += other.shed_count;
    expired_count += other.expired_count;
    cancelled_count += other.cancelled_count;
    wait_durations += other.wait_durations;
    return *this;
  }
};

}  // namespace fstore
