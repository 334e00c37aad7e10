#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace fstore {

// Max-min fairness: returns the most that any consumer gets of `total`, if each gets no more than its entry of
// `demands`. The consumer with the largest demand also gets what remains.
inline uint64_t compute_fair_share(std::vector<uint64_t> demands, uint64_t total) {
  std::ranges::sort(demands);
  size_t consumer_count = demands.size();
  for (const uint64_t demand : demands) {
    if (consumer_count == 1 || demand >= total / consumer_count) return total / consumer_count;
    total -= demand;
    --consumer_count;
  }
  return total;
}

}  // namespace fstore
