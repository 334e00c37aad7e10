#pragma once

#include <boost/circular_buffer.hpp>

#include "router/nodes/node_report.h"

namespace fstore::router {

// The proofs of freshness in the recent reports of one process. A reply can arrive after the report of a later
// position.
class ProofHistory {
 public:
  void add_report(const NodeReport& report) {
    if (!proofs_.empty() && proofs_.front().first == report.position) proofs_.pop_front();
    proofs_.push_front({report.position, report.get_proof_time()});
  }

  // A time before which every acknowledged write is included in `position`.
  [[nodiscard]] TimePoint find_proof_time(Position position) const {
    for (const auto& [proven_position, time] : proofs_) {
      if (proven_position <= position) return time;
    }
    return kDistantPast;
  }

 private:
  static constexpr size_t kCapacity = 128;

  boost::circular_buffer<std::pair<Position, TimePoint>> proofs_{kCapacity};  // The newest is first.
};

}  // namespace fstore::router
