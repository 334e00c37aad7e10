#include "admission/tenant_totals.h"

#include <utility>

namespace fstore {
namespace {

constexpr Duration kInterval = 1s;
// Bounds the memory of each thread, and the time of a rehash.
constexpr size_t kMaxIncrementCount = 4096;

}  // namespace

TenantCounter::~TenantCounter() {
  if (timer_) executor_.cancel_timer(*timer_);
}

void TenantCounter::count_other_tenant(std::string_view tenant, const TenantCounts& counts) {
  const auto [entry, is_new] = increments_.try_emplace(get_tenant_id(tenant));
  last_entry_ = &entry->second;
  add_counts(entry->second.counts, counts);
  if (!is_new) return;
  entry->second.name = tenant;
  if (increments_.size() == kMaxIncrementCount) return publish_increments();
  if (timer_) return;
  timer_ = executor_.start_timer(executor_.get_time() + kInterval, [this] {
    timer_.reset();
    publish_increments();
  });
}

void TenantCounter::publish_increments() {
  const size_t count = increments_.size();
  last_entry_ = nullptr;
  consume_increments_(std::exchange(increments_, {}));
  increments_.reserve(count);
}

void TenantTotals::add_increments(const TenantCounter::Increments& increments) {
  for (const auto& [tenant, increment] : increments) {
    if (const auto entry = totals_.find(tenant); entry != totals_.end()) {
      add_counts(entry->second.counts, increment.counts);
    } else if (totals_.size() < kMaxTenantCount) {
      totals_.emplace(tenant, increment);
    } else {
      add_counts(overflow_counts_ ? *overflow_counts_ : overflow_counts_.emplace(), increment.counts);
    }
  }
}

std::map<std::string, TenantCounts> TenantTotals::list_tenants() const {
  std::map<std::string, TenantCounts> tenants;
  for (const auto& [tenant, entry] : totals_) tenants.emplace(encode_tenant_name(entry.name), entry.counts);
  if (overflow_counts_) tenants.emplace(kOverflowName, *overflow_counts_);
  return tenants;
}

}  // namespace fstore
