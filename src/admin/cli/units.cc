#include "admin/cli/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <span>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

struct Unit {
  std::string_view suffix;
  uint64_t multiplier;
};

struct Quantity {
  std::string_view description;
  std::span<const Unit> units;  // Formatting uses the first one that divides the value.
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"TiB", kGiB << 10},
                                                 {"GiB", kGiB},
                                                 {"MiB", kMiB},
                                                 {"KiB", kKiB},
                                                 {"B", 1},
                                                 {"", 1},
                                                 {"T", kGiB << 10},
                                                 {"G", kGiB},
                                                 {"M", kMiB},
                                                 {"K", kKiB},
                                                 {"TB", 1'000'000'000'000},
                                                 {"GB", 1'000'000'000},
                                                 {"MB", 1'000'000},
                                                 {"KB", 1'000}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"d", 24h / 1ns},
                                                     {"h", 1h / 1ns},
                                                     {"m", 1min / 1ns},
                                                     {"s", 1s / 1ns},
                                                     {"ms", 1ms / 1ns},
                                                     {"us", 1us / 1ns},
                                                     {"ns", 1},
                                                     {"min", 1min / 1ns}});
constexpr Quantity kSize{"a size such as 512MiB (units: B, KiB, MiB, GiB, TiB, KB, MB, GB, TB)", kSizeUnits};
constexpr Quantity kDuration{"a duration such as 250ms (units: ns, us, ms, s, m, h, d)", kDurationUnits};

// Leaves space to add a duration to a clock reading without overflow.
constexpr double kMaxValue = 0x1p61;

Result<uint64_t> parse_quantity(std::string_view text, const Quantity& quantity) {
  double number = 0;
  const auto [number_end, error] = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  const std::string suffix(absl::StripAsciiWhitespace(std::string(number_end, text.end())));
  if (error == std::errc() && number >= 0) {
    if (number == 0 && suffix.empty()) return 0;
    for (const Unit& unit : quantity.units) {
      if (!absl::EqualsIgnoreCase(std::string(unit.suffix), suffix)) continue;
      const double value = std::round(number * static_cast<double>(unit.multiplier));
      if (value > kMaxValue) return make_error(ErrorCode::kInvalidArgument, "'{}' is too large", text);
      return static_cast<uint64_t>(value);
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not {}", text, quantity.description);
}

std::string format_quantity(uint64_t value, const Quantity& quantity) {
  if (value == 0) return "0";
  const auto unit =
      std::ranges::find_if(quantity.units, [&](const Unit& candidate) { return value % candidate.multiplier == 0; });
  return fmt::format("{}{}", value / unit->multiplier, unit->suffix);
}

}  // namespace

Result<size_t> parse_size(std::string_view text) { return parse_quantity(text, kSize); }

Result<Duration> parse_duration(std::string_view text) {
  return parse_quantity(text, kDuration).map([](uint64_t nanoseconds) { return Duration(nanoseconds); });
}

std::string format_size(size_t byte_count) { return format_quantity(byte_count, kSize); }

std::string format_duration(Duration duration) { return format_quantity(duration.count(), kDuration); }

}  // namespace fstore
