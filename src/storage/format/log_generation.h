// What the root says about the quorum log, from stored format 5 on.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "storage/format/types.h"

namespace fstore {

// The operator's choice. Only tools change it.
struct LogNodeSettings {
  std::vector<std::string> addresses;  // If empty, writes commit in the store.
  // Removed log nodes whose disks may still hold rows. The primary erases those that it reaches.
  std::vector<std::string> former_addresses;

  bool operator==(const LogNodeSettings&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.addresses, self.former_addresses); }
};

// The log nodes on which writes commit. While it is open, they may hold acknowledged writes that the store lacks.
struct LogGeneration {
  // Increases whenever a generation is opened or closed, so two roots with equal values had none in between.
  uint64_t serial = 0;
  std::vector<std::string> members;  // Two or three, or none if writes commit in the store.
  Term term = 0;                     // Of the primary that opened it.
  uint64_t nonce = 0;                // Random.
  uint64_t first_sequence = 0;       // The slot of its first batch. The store had all earlier ones when it was opened.
  // Set by an operator: the next candidate continues with the batches of the members that answer.
  bool is_loss_accepted = false;

  [[nodiscard]] bool is_open() const { return !members.empty(); }
  bool operator==(const LogGeneration&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.serial, self.members, self.term, self.nonce, self.first_sequence, self.is_loss_accepted);
  }
};

// The first batch after a cut. The members of its generation may erase all earlier ones.
struct BatchCursor {
  uint64_t generation_serial = 0;
  uint64_t index = 0;

  [[nodiscard]] uint64_t get_index_in(const LogGeneration& generation) const {
    return generation.serial == generation_serial ? index : 0;
  }
  static void visit_fields(auto& self, auto& archive) { archive(self.generation_serial, self.index); }
};

}  // namespace fstore
