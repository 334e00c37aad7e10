// Finds the busiest tenants from a sample of the requests.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <deque>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/executor.h"

namespace fstore {

inline constexpr std::array<std::string_view, 5> kUsageNames = {"reads", "writes", "bytes", "misses", "refusals"};

struct TenantUsage {
  using Amounts = std::array<double, kUsageNames.size()>;
  static constexpr Amounts kOneRefusal = {0, 0, 0, 0, 1};

  std::string name;
  Amounts amounts{};
};

// Samples the requests of one executor in proportion to their cost, and scales each sample by its probability. The
// first few hundred of each second are all taken, and then ever fewer, so a second has a few thousand at any rate.
class UsageSampler {
 public:
  using Consumer = absl::AnyInvocable<void(std::vector<TenantUsage>)>;

  UsageSampler(Executor& executor, Consumer consume_samples)
      : executor_(executor), consume_samples_(std::move(consume_samples)) {}
  ~UsageSampler();
  UsageSampler(const UsageSampler&) = delete;
  UsageSampler& operator=(const UsageSampler&) = delete;

  // Called for each request. `cost_bytes` is positive. If the result is true, add_sample() follows.
  [[nodiscard]] bool should_sample(size_t cost_bytes) {
    remaining_bytes_ -= static_cast<int64_t>(cost_bytes);
    return remaining_bytes_ < 0;
  }
  // `usage` is nothing for a request without a tenant.
  void add_sample(std::optional<TenantUsage> usage, size_t cost_bytes);

 private:
  void publish_samples();

  int64_t remaining_bytes_ = 0;
  double mean_interval_bytes_ = 0;
  size_t sample_count_ = 0;
  Executor& executor_;
  Consumer consume_samples_;
  std::vector<TenantUsage> samples_;
  std::minstd_rand random_;  // NOLINT(*-msc32-c,*-msc51-cpp,bugprone-random-generator-seed): any sequence will do.
  std::optional<TimerId> timer_;
};

// The samples of the last ten seconds. Not thread-safe.
class UsageHistory {
 public:
  static constexpr Duration kWindow = 10s;
  static constexpr size_t kTopCount = 5;

  void add_samples(const std::vector<TenantUsage>& samples, TimePoint now);
  // The top tenants by each amount, per second, with the most requests first.
  const std::vector<TenantUsage>& get_busiest_tenants(TimePoint now);

 private:
  struct Interval {
    TimePoint end_time;
    std::vector<TenantUsage> usages;
  };

  void remove_old_intervals(TimePoint now);

  std::deque<Interval> intervals_;
  std::optional<std::vector<TenantUsage>> busiest_tenants_;
};

}  // namespace fstore
