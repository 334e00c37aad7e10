#pragma once

#include <cstdint>
#include <string>

namespace fstore {

// Identifies a cache directory, so it survives restarts and changes of address. Never 0.
using MemberId = uint64_t;

// A node whose disk is part of the shared cache.
struct Member {
  MemberId id = 0;
  std::string address;  // Advertised.
  std::string zone;
  uint64_t capacity_bytes = 0;

  // The other fields are recent reports, and do not affect ownership.
  bool is_connected = false;   // To the primary.
  bool is_filled = false;      // Its disk has the packs that it owns, except for the newest.
  uint64_t covered_bytes = 0;  // The live bytes on its disk.

  bool operator==(const Member&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.id, self.address, self.zone, self.capacity_bytes, self.is_connected, self.is_filled,
            self.covered_bytes);
  }
};

}  // namespace fstore
