#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "storage/format/types.h"

namespace fstore::router {

// The highest position in the replies that one session has delivered, and the earlier ones that may have been lost.
//
// A routed connection outlives its nodes, so it can continue after a repair, a rollback or an accepted loss. The new
// history starts above the lost positions, which therefore satisfy AFTER. So a position from the epoch of an earlier
// primary is *unverified* until a node of the present epoch has reached it, and looked it up in its position gaps.
class SessionPosition {
 public:
  [[nodiscard]] Position get_highest() const { return highest_; }
  // `epoch` is NodeDirectory::get_primary_epoch(), here and in the next function.
  [[nodiscard]] bool has_unverified(uint32_t epoch) const {
    return !passed_positions_.empty() || is_from_other_epoch(epoch);
  }
  // In ascending order.
  [[nodiscard]] std::vector<Position> list_unverified(uint32_t epoch) const;
  // For a delivered reply, whose node has verified the unverified positions up to `verified_position`.
  void record_reply(Position position, uint32_t reply_epoch, Position verified_position = 0);

 private:
  [[nodiscard]] bool is_from_other_epoch(uint32_t epoch) const { return highest_ != 0 && epoch_ != epoch; }

  Position highest_ = 0;
  uint32_t epoch_ = 0;                      // Of the reply at `highest_`.
  std::vector<Position> passed_positions_;  // Unverified. The highest one before each change of `epoch_`.
};

// Appends a read that gets DIVERGED if `position` is lost. It follows the client's read on the same stream, so it works
// for every command, and never sees an earlier state than that read.
void append_verification(Position position, std::string& output);

struct VerifiedReply {
  std::string_view reply;  // To the client's read.
  std::string_view error;  // Of a verification, preferably DIVERGED. Empty if all have succeeded.
};
// `replies` are those to a read and to its verifications.
VerifiedReply split_verifications(std::string_view replies);

}  // namespace fstore::router
