#include "runtime/metrics/rounded_text.h"

#include <fmt/format.h>

#include <array>

namespace fstore {

std::string format_bytes(double byte_count) {
  constexpr std::array<std::string_view, 5> kUnits = {"B", "KiB", "MiB", "GiB", "TiB"};
  size_t index = 0;
  for (; byte_count >= 1024 && index + 1 < kUnits.size(); ++index) byte_count /= 1024;
  return fmt::format("{:.{}f}{}", byte_count, index == 0 ? 0 : 1, kUnits[index]);
}

std::string format_microseconds(double value) {
  if (value < 1e3) return fmt::format("{:g}us", value);
  if (value >= 3600e6) return fmt::format("{:.1f}h", value / 3600e6);
  if (value >= 120e6) return fmt::format("{:.0f}m", value / 60e6);
  return value < 1e6 ? fmt::format("{:g}ms", value / 1e3) : fmt::format("{:.1f}s", value / 1e6);
}

}  // namespace fstore
