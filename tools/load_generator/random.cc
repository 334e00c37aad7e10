#include "tools/load_generator/random.h"

#include <algorithm>

namespace fstore::bench {

// Rejection-inversion sampling, which is exact and needs no table per `count`.
uint64_t Random::draw_zipf_rank(uint64_t count, double exponent) {
  const double power = std::abs(1 - exponent) < 1e-9 ? 1e-9 : 1 - exponent;
  const auto integrate_density = [&](double x) { return std::expm1(power * std::log(x)) / power; };
  const double lowest = integrate_density(1.5) - 1;
  const double highest = integrate_density(static_cast<double>(count) + 0.5);
  while (true) {
    const double area = lowest + (draw_fraction() * (highest - lowest));
    const double x = std::exp(std::log1p(power * area) / power);
    const double rank = std::clamp(std::round(x), 1.0, static_cast<double>(count));
    if (x >= rank || area >= integrate_density(rank + 0.5) - std::pow(rank, -exponent)) {
      return static_cast<uint64_t>(rank) - 1;
    }
  }
}

}  // namespace fstore::bench
