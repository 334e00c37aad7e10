// Exact counts of each tenant's requests since the start of the node, for billing.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "admission/tenant_policy.h"

namespace fstore {

inline constexpr std::array<std::string_view, 4> kTotalNames = {"reads", "read_bytes", "writes", "write_bytes"};

// By kTotalNames.
using TenantCounts = std::array<uint64_t, kTotalNames.size()>;

inline void add_counts(TenantCounts& sums, const TenantCounts& counts) {
  for (size_t index = 0; index < sums.size(); ++index) sums[index] += counts[index];
}

// Counts the requests of one executor, and passes the increments on within a second.
class TenantCounter {
 public:
  struct Entry {
    TenantCounts counts{};
    std::string name;
  };
  using Increments = boost::unordered_flat_map<TenantId, Entry>;
  using Consumer = absl::AnyInvocable<void(Increments)>;

  TenantCounter(Executor& executor, Consumer consume_increments)
      : executor_(executor), consume_increments_(std::move(consume_increments)) {}
  ~TenantCounter();
  TenantCounter(const TenantCounter&) = delete;
  TenantCounter& operator=(const TenantCounter&) = delete;

  void count_read(std::string_view tenant, uint64_t byte_count, uint64_t read_count = 1) {
    count_request(tenant, {read_count, byte_count, 0, 0});
  }
  void count_write(std::string_view tenant, uint64_t row_count, uint64_t byte_count) {
    count_request(tenant, {0, 0, row_count, byte_count});
  }

 private:
  // Consecutive requests, such as those of a pipeline, often have the same tenant.
  void count_request(std::string_view tenant, const TenantCounts& counts) {
    if (last_entry_ == nullptr || last_entry_->name != tenant) return count_other_tenant(tenant, counts);
    add_counts(last_entry_->counts, counts);
  }
  void count_other_tenant(std::string_view tenant, const TenantCounts& counts);
  void publish_increments();

  Executor& executor_;
  Consumer consume_increments_;
  Increments increments_;
  Entry* last_entry_ = nullptr;  // In `increments_`, or null.
  std::optional<TimerId> timer_;
};

// Not thread-safe.
class TenantTotals {
 public:
  static constexpr size_t kMaxTenantCount = 100'000;
  // Has the counts of all further tenants. No encoded name equals it.
  static constexpr std::string_view kOverflowName = "*";

  void add_increments(const TenantCounter::Increments& increments);
  // By encode_tenant_name().
  [[nodiscard]] std::map<std::string, TenantCounts> list_tenants() const;

 private:
  TenantCounter::Increments totals_;
  std::optional<TenantCounts> overflow_counts_;
};

}  // namespace fstore
