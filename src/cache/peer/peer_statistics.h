#pragma once

#include <cstdint>

namespace fstore {

struct PeerStatistics {
  uint64_t connection_count = 0;  // Outgoing and established.
  uint64_t request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t hedge_count = 0;
  uint64_t absent_count = 0;
  uint64_t error_count = 0;  // Requests that were refused or lost, and replies that failed verification.

  uint64_t served_request_count = 0;
  uint64_t served_bytes = 0;
  uint64_t refused_request_count = 0;
};

}  // namespace fstore
