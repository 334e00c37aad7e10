#include "router/nodes/delivered_positions.h"

#include <algorithm>

#include "router/nodes/affinity.h"

namespace fstore::router {

void raise_position(std::atomic<Position>& target, Position position) {
  Position current = target;
  while (current < position && !target.compare_exchange_weak(current, position)) {
  }
}

void TenantSet::add_tenant(std::string_view name) {
  if (has_all_tenants_) return;
  const auto index = static_cast<Index>(hash_name(name));
  if (std::ranges::count(get_indexes(), index) != 0) return;
  if (index_count_ == indexes_.size()) return add_all_tenants();
  indexes_[index_count_++] = index;
}

void DeliveredPositions::record_position(const TenantSet& tenants, Position position) {
  raise_position(highest_position_, position);
  if (tenants.has_all_tenants()) return raise_position(common_position_, position);
  for (const TenantSet::Index index : tenants.get_indexes()) raise_position(tenant_positions_[index], position);
}

Position DeliveredPositions::get_position(const TenantSet& tenants) const {
  if (tenants.has_all_tenants()) return highest_position_;
  Position position = common_position_;
  for (const TenantSet::Index index : tenants.get_indexes()) {
    position = std::max(position, tenant_positions_[index].load());
  }
  return position;
}

void DeliveredPositions::replace_positions(Position position, bool is_rollback) {
  if (is_rollback) {
    highest_position_ = 0;
    common_position_ = 0;
    for (std::atomic<Position>& entry : tenant_positions_) entry = 0;
  }
  raise_position(highest_position_, position);
  raise_position(common_position_, position);
  ++generation_;
}

}  // namespace fstore::router
