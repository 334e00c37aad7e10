#include "tools/page_store/latency_profile.h"

#include <fmt/chrono.h>

#include <cmath>

namespace fstore {
namespace {

constexpr double kStandardNormalP99 = 2.326348;
constexpr Duration kMaxLatency = 1h;
constexpr double kMaxColdFactor = 1000;

using Milliseconds = std::chrono::duration<double, std::milli>;

Status validate_distribution(std::string_view name, const LatencyDistribution& distribution) {
  if (distribution.median == 0s && distribution.p99 == 0s) return {};
  if (distribution.median > 0s && distribution.median <= distribution.p99 && distribution.p99 <= kMaxLatency) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} latency needs 0 < median <= p99 <= 1h, or both 0; got {} and {}",
                    name, Milliseconds(distribution.median), Milliseconds(distribution.p99));
}

}  // namespace

Duration LatencyDistribution::draw_sample(std::mt19937_64& random) const {
  if (median == p99) return median;
  const double sigma = std::log(Milliseconds(p99) / median) / kStandardNormalP99;
  const Milliseconds sample = median * std::lognormal_distribution(0.0, sigma)(random);
  return std::chrono::duration_cast<Duration>(std::min<Milliseconds>(sample, kMaxLatency));
}

Duration LatencyProfile::get_transfer_time(uint64_t size) const {
  return bytes_per_second == 0 ? 0s : Duration(size * 1'000'000'000 / bytes_per_second);
}

Status LatencyProfile::validate() const {
  FSTORE_RETURN_IF_ERROR(validate_distribution("GET", read));
  FSTORE_RETURN_IF_ERROR(validate_distribution("PUT", write));
  if (cold_factor >= 1 && cold_factor <= kMaxColdFactor) return {};
  return make_error(ErrorCode::kInvalidArgument, "cold factor {} is not from 1 to {}", cold_factor, kMaxColdFactor);
}

const std::map<std::string, LatencyProfile>& get_latency_profiles() {
  static const std::map<std::string, LatencyProfile> kProfiles = {
      {"none", {}},
      {"page-server", {.read = {1ms, 3ms}, .write = {2ms, 6ms}, .bytes_per_second = 500'000'000}},
      {"s3-express", {.read = {5ms, 20ms}, .write = {8ms, 35ms}, .bytes_per_second = 200'000'000}},
      {"s3", {.read = {25ms, 75ms}, .write = {45ms, 125ms}, .bytes_per_second = 90'000'000}},
      {"s3-throttled",
       {.read = {25ms, 75ms},
        .write = {45ms, 125ms},
        .bytes_per_second = 90'000'000,
        .prefix_reads_per_second = 5500,
        .prefix_writes_per_second = 3500}},
  };
  return kProfiles;
}

}  // namespace fstore
