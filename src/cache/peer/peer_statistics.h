#pragma once

#include <cstdint>
#include <map>

#include "cache/peer/member.h"
#include "runtime/metrics/duration_histogram.h"

namespace fstore {

struct PeerStatistics {
  struct Peer {
    std::string address;
    HistogramCounts latency;  // Of the requests for pages that clients waited for, and of probes.
  };

  uint64_t connection_count = 0;  // Outgoing and established.
  uint64_t request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t hedge_count = 0;
  uint64_t absent_count = 0;
  uint64_t error_count = 0;  // Requests that were refused or lost, and replies that failed verification.
  std::map<MemberId, Peer> peers;

  uint64_t served_request_count = 0;
  uint64_t memory_hit_count = 0;  // The part of them that needed no disk.
  uint64_t served_bytes = 0;
  uint64_t refused_request_count = 0;
};

}  // namespace fstore
