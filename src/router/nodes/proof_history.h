#pragma once

#include <boost/circular_buffer.hpp>

#include "router/nodes/node_report.h"

namespace fstore::router {

// The proofs of freshness in the recent reports of one process. A reply can arrive after the report of a later
// position.
class ProofHistory {
 public:
  void add_report(const NodeReport& report, TimePoint now) {
    if (proofs_.empty() || proofs_.front().position != report.position) {
      proofs_.push_front({.position = report.position, .first_report_time = now});
    }
    proofs_.front().proof_time = report.get_proof_time();
  }

  // A time before which every acknowledged write is included in `position`.
  [[nodiscard]] TimePoint find_proof_time(Position position) const {
    for (const Proof& proof : proofs_) {
      if (proof.position <= position) return proof.proof_time;
    }
    return kDistantPast;
  }

  // True if a position above `position` was reported before `time`.
  [[nodiscard]] bool was_superseded_before(Position position, TimePoint time) const {
    for (const Proof& proof : proofs_) {
      if (proof.position <= position) break;
      if (proof.first_report_time < time) return true;
    }
    return false;
  }

 private:
  struct Proof {
    Position position = 0;
    TimePoint first_report_time;
    TimePoint proof_time = kDistantPast;
  };

  static constexpr size_t kCapacity = 128;

  boost::circular_buffer<Proof> proofs_{kCapacity};  // The newest is first.
};

}  // namespace fstore::router
