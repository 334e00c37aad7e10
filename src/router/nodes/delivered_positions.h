// Keeps the reads of a connection pool monotonic. See journal/router-positions-by-tenant.md.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <string_view>
#include <vector>

#include "storage/format/types.h"

namespace fstore::router {

// Atomically. Most calls only load, so the threads keep sharing the cache line.
void raise_position(std::atomic<Position>& target, Position position);

// The tenants of one request, as indexes into DeliveredPositions. A hash collision or an overflow adds tenants, which
// can make a read wait, but never lets it go backward.
class TenantSet {
 public:
  using Index = uint16_t;

  void add_tenant(std::string_view name);
  void add_all_tenants() { has_all_tenants_ = true; }

  [[nodiscard]] bool has_all_tenants() const { return has_all_tenants_; }
  [[nodiscard]] std::span<const Index> get_indexes() const { return {indexes_.data(), index_count_}; }

 private:
  std::array<Index, 16> indexes_{};
  uint8_t index_count_ = 0;
  bool has_all_tenants_ = false;
};

// For each tenant, the highest position in a reply that any thread of the router has delivered. Thread-safe.
class DeliveredPositions {
 public:
  // Called before the client can receive the reply.
  void record_position(const TenantSet& tenants, Position position);
  [[nodiscard]] Position get_position(const TenantSet& tenants) const;
  [[nodiscard]] Position get_highest_position() const { return highest_position_; }
  // Gives all tenants `position`, which is from a history that may lack the earlier ones. Higher positions are kept
  // unless `is_rollback`.
  void replace_positions(Position position, bool is_rollback);
  // Changes after each replace_positions(), and is never 0.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }

 private:
  static constexpr size_t kIndexCount = size_t{1} << (8 * sizeof(TenantSet::Index));

  std::vector<std::atomic<Position>> tenant_positions_ = std::vector<std::atomic<Position>>(kIndexCount);
  std::atomic<Position> common_position_ = 0;  // Of the replies for all tenants.
  std::atomic<Position> highest_position_ = 0;
  std::atomic<uint64_t> generation_ = 1;
};

}  // namespace fstore::router
