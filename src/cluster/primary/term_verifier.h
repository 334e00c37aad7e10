#pragma once

#include <vector>

#include "cluster/primary/log_writer.h"
#include "cluster/replication/replica.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Answers freshness probes. A reply carries the log positions at the probe's arrival, and is sent only after a read of
// the root, begun later, shows that no other node had taken over. One read serves all probes waiting for it.
class TermVerifier {
 public:
  using ReplyCallback = absl::AnyInvocable<void(const ProbeReply&)>;

  TermVerifier(const Replica& replica, Term term, const LogWriter& writer);

  // `send_reply` is dropped if the term cannot be verified.
  void answer_probe(const Probe& probe, ReplyCallback send_reply);

 private:
  struct WaitingProbe {
    ProbeReply reply;
    ReplyCallback send_reply;
  };

  Task<> start_reads();
  Task<> verify_term(std::vector<WaitingProbe> probes);

  Replica replica_;
  Term term_;
  const LogWriter& writer_;
  std::vector<WaitingProbe> waiting_;
  bool has_urgent_probe_ = false;
  Signal probe_arrived_;
  TaskGroup reads_;
  TaskGroup tasks_;
};

}  // namespace fstore
