#pragma once

#include <cmath>
#include <initializer_list>
#include <iterator>
#include <random>

#include "runtime/base/executor.h"

namespace fstore::simulation {

// The standard distributions differ between libraries, so a seed would not replay elsewhere.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_seed() { return engine_(); }
  // Both bounds are inclusive.
  size_t draw_integer(size_t minimum, size_t maximum) { return minimum + engine_() % (maximum - minimum + 1); }
  bool draw_chance(double probability) { return draw_fraction() < probability; }
  // Log-uniform, so that every order of magnitude is equally likely.
  size_t draw_scaled(size_t minimum, size_t maximum) {
    const auto base = static_cast<double>(minimum);
    return std::llround(base * std::pow(static_cast<double>(maximum) / base, draw_fraction()));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_scaled(minimum.count(), maximum.count()));
  }
  auto& draw_element(auto& elements) { return elements[draw_integer(0, std::size(elements) - 1)]; }
  template <typename T>
  T draw_value(std::initializer_list<T> values) {
    return std::data(values)[draw_integer(0, values.size() - 1)];
  }

 private:
  double draw_fraction() { return std::ldexp(static_cast<double>(engine_() >> 11), -53); }

  std::mt19937_64 engine_;
};

}  // namespace fstore::simulation
