#pragma once

#include <vector>

#include "cluster/primary/log_writer.h"
#include "cluster/primary/row_expirer.h"
#include "cluster/replication/replica.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Answers freshness probes. A reply carries the log positions and the clock at the probe's arrival, and is sent only
// after the log has confirmed the term since. One confirmation serves all probes waiting for it.
class TermVerifier {
 public:
  using ReplyCallback = absl::AnyInvocable<void(const ProbeReply&)>;

  TermVerifier(ErrorReporter& errors, LogAppender& appender, const LogWriter& writer, RowExpirer& expirer);

  // `send_reply` is dropped if the term cannot be verified.
  void answer_probe(const Probe& probe, ReplyCallback send_reply);
  // Returns nothing unless writes commit on log nodes.
  [[nodiscard]] std::optional<PositionReply> report_positions(const PositionRequest& request) const;

 private:
  struct WaitingProbe {
    ProbeReply reply;
    ReplyCallback send_reply;
  };

  [[nodiscard]] ProbeReply get_positions(uint64_t send_time) const;
  Task<> start_confirmations();
  Task<> verify_term(std::vector<WaitingProbe> probes);

  ErrorReporter& errors_;
  LogAppender& appender_;
  const LogWriter& writer_;
  RowExpirer& expirer_;
  std::vector<WaitingProbe> waiting_;
  bool has_urgent_probe_ = false;
  size_t pending_count_ = 0;  // Of the confirmations.
  Signal probe_arrived_;
  TaskGroup confirmations_;
  TaskGroup tasks_;
};

}  // namespace fstore
