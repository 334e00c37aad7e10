#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <string>

#include "runtime/base/executor.h"
#include "runtime/base/result.h"

namespace fstore {

// A log-normal distribution of the time to the first byte. A median of zero disables it.
struct LatencyDistribution {
  Duration median{};
  Duration p99{};

  Duration draw_sample(std::mt19937_64& random) const;
};

struct LatencyProfile {
  LatencyDistribution read;     // GET, HEAD and LIST.
  LatencyDistribution write;    // PUT and DELETE.
  size_t bytes_per_second = 0;  // Per connection; 0 is unlimited.
  double cold_factor = 2;       // Multiplies the latency of an object that is not cached.
  // Further requests for the keys of one prefix get status 503. 0 is unlimited.
  uint32_t prefix_reads_per_second = 0;
  uint32_t prefix_writes_per_second = 0;

  [[nodiscard]] Duration get_transfer_time(uint64_t size) const;
  [[nodiscard]] Status validate() const;
};

// The predefined profiles by name.
const std::map<std::string, LatencyProfile>& get_latency_profiles();

}  // namespace fstore
