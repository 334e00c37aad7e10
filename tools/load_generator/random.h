#pragma once

#include <cmath>
#include <cstdint>
#include <limits>

#include "runtime/base/executor.h"

namespace fstore::bench {

// SplitMix64. It generates values at several GB/s, which the standard engines do not.
class Random {
 public:
  using result_type = uint64_t;

  // Different `stream` numbers give independent sequences from one seed.
  Random(uint64_t seed, uint64_t stream) : state_(mix_bits(mix_bits(seed) + stream)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  uint64_t draw_below(uint64_t limit) { return static_cast<uint64_t>((__uint128_t{(*this)()} * limit) >> 64); }
  // In [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  bool draw_with_percent(double percent) { return draw_fraction() * 100 < percent; }
  // Returns a rank below `count`, where the probability of rank r is proportional to 1 / (r + 1)^exponent.
  uint64_t draw_zipf_rank(uint64_t count, double exponent);

 private:
  static uint64_t mix_bits(uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  uint64_t state_;
};

// The intended send times of an open-loop request stream: a Poisson process that ignores replies.
class ArrivalProcess {
 public:
  ArrivalProcess(double rate_per_second, TimePoint start_time, Random& random)
      : mean_interval_ns_(rate_per_second > 0 ? 1e9 / rate_per_second : 0),
        next_time_(rate_per_second > 0 ? start_time : kNoDeadline) {
    take_arrival(random);
  }

  [[nodiscard]] TimePoint get_next_time() const { return next_time_; }

  // Returns the next time and draws the one after it.
  TimePoint take_arrival(Random& random) {
    const TimePoint time = next_time_;
    next_time_ += Duration(std::llround(-std::log1p(-random.draw_fraction()) * mean_interval_ns_));
    return time;
  }

 private:
  double mean_interval_ns_;
  TimePoint next_time_;
};

}  // namespace fstore::bench
