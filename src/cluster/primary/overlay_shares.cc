#include "cluster/primary/overlay_shares.h"

namespace fstore {
namespace {

constexpr double kShareFactor = 3;
// A write that exceeds a share needs this fraction of the limit, and leaves its client this fraction of the share.
constexpr int64_t kLargeWriteDivisor = 8;

// A geometric mean in which the tenant has three times the weight of the client, so that sixteen clients get only twice
// as much as one, relative to the free bytes.
bool is_within_share(int64_t client_bytes, int64_t tenant_bytes, int64_t free_bytes) {
  if (free_bytes <= 0) return false;
  const double share_bytes = kShareFactor * static_cast<double>(free_bytes);
  const double tenant_ratio = static_cast<double>(tenant_bytes) / share_bytes;
  return static_cast<double>(client_bytes) * tenant_ratio * tenant_ratio * tenant_ratio <= share_bytes;
}

int64_t get_byte_count(const auto& byte_counts, const auto& key) {
  const auto entry = byte_counts.find(key);
  return entry != byte_counts.end() ? entry->second : 0;
}

void add_byte_count(auto& byte_counts, const auto& key, int64_t byte_count) {
  const int64_t total_bytes = byte_counts[key] += byte_count;
  if (total_bytes == 0) byte_counts.erase(key);
}

}  // namespace

OverlayShares::Reservation::Reservation(OverlayShares& shares, Owner owner, int64_t charged_bytes, int64_t excess_bytes)
    : shares_(&shares), owner_(owner), charged_bytes_(charged_bytes), excess_bytes_(excess_bytes) {
  shares.add_bytes(owner, charged_bytes, excess_bytes);
}

OverlayShares::Reservation::~Reservation() {
  if (shares_ != nullptr) shares_->add_bytes(owner_, -charged_bytes_, -excess_bytes_);
}

std::optional<OverlayShares::Reservation> OverlayShares::try_reserve(Owner owner, size_t byte_count) {
  const int64_t tenant_bytes = get_byte_count(tenant_bytes_, owner.tenant);
  const int64_t client_bytes = get_byte_count(client_bytes_, std::pair(owner.tenant, owner.client));
  const auto can_add_bytes = [&](int64_t added_bytes) {
    return is_within_share(client_bytes + added_bytes, tenant_bytes + added_bytes,
                           limit_bytes_ - charged_bytes_ - added_bytes);
  };
  const auto requested_bytes = static_cast<int64_t>(byte_count);
  if (can_add_bytes(requested_bytes)) return Reservation(*this, owner, requested_bytes, 0);

  int64_t available_bytes = limit_bytes_ / kLargeWriteDivisor;
  if (!can_add_bytes(available_bytes) || charged_bytes_ + excess_bytes_ >= limit_bytes_) return std::nullopt;
  for (int64_t step_bytes = limit_bytes_ / 2; step_bytes > 0; step_bytes /= 2) {
    if (can_add_bytes(available_bytes + step_bytes)) available_bytes += step_bytes;
  }
  const int64_t charged_bytes = available_bytes - available_bytes / kLargeWriteDivisor;
  return Reservation(*this, owner, charged_bytes, requested_bytes - charged_bytes);
}

void OverlayShares::add_bytes(Owner owner, int64_t charged_bytes, int64_t excess_bytes) {
  charged_bytes_ += charged_bytes;
  excess_bytes_ += excess_bytes;
  add_byte_count(tenant_bytes_, owner.tenant, charged_bytes);
  add_byte_count(client_bytes_, std::pair(owner.tenant, owner.client), charged_bytes);
}

}  // namespace fstore
