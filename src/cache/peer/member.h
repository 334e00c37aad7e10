#pragma once

#include <cstdint>
#include <string>

namespace fstore {

// Identifies a cache directory, so it survives restarts and changes of address. Never 0.
using MemberId = uint64_t;

inline constexpr uint32_t kMillion = 1'000'000;
// The newest packs are always on their way, so a disk counts as filled from this value of Member::fill_ppm.
inline constexpr uint32_t kMinFilledPpm = 990'000;

// A node whose disk is part of the shared cache.
struct Member {
  MemberId id = 0;
  std::string address;  // Advertised. Empty if it is not known yet.
  std::string zone;
  uint64_t capacity_bytes = 0;
  // The database fits its disk, and the zone's copy count is automatic. The others own what they would without this.
  bool owns_all_packs = false;

  // The other fields are recent reports, and do not affect ownership.
  bool is_connected = false;   // To the primary.
  bool is_filled = false;      // Its disk has the packs that it owns, except for the newest.
  bool is_filling = false;     // It is fetching missing packs, or waits for its turn to.
  uint64_t covered_bytes = 0;  // The live bytes on its disk.
  uint32_t fill_ppm = 0;       // The share of the live bytes that it owns that are on its disk.

  bool operator==(const Member&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    bool reserved = false;
    archive(self.id, self.address, self.zone, self.capacity_bytes, self.owns_all_packs, reserved, self.is_connected,
            self.is_filled, self.is_filling, self.covered_bytes, self.fill_ppm);
  }
};

}  // namespace fstore
