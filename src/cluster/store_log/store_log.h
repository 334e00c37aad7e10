#pragma once

#include "cluster/store_log/log_tailer.h"
#include "cluster/store_log/tail_watcher.h"
#include "runtime/net/transport.h"

namespace fstore {

// Reads and seals the log's segments in the store.
class StoreLog : public Log {
 public:
  StoreLog(const Replica& replica, Transport& transport) : replica_(replica), transport_(transport), tailer_(replica) {}

  using Log::catch_up;
  Task<LogEnd> catch_up(absl::AnyInvocable<void()> on_failure) override {
    return tailer_.catch_up({}, std::move(on_failure));
  }
  Task<LogEnd> prove_freshness(std::string own_address) override;
  [[nodiscard]] bool has_reached_term(Term term) const override { return tailer_.has_reached_term(term); }
  void note_started_term(Term term) override {
    has_followed_primary_ = true;
    tailer_.note_started_term(term);
  }
  void note_stored_slot(LogSlot slot) override { tailer_.note_stored_slot(slot); }
  // It stores a seal in the first free slot of each earlier term. A read of the root after the last seal shows that no
  // newer primary can have collected the sealed slots.
  Task<Result<LogEnd>> seal_earlier_terms(SealRequest request) override;

 protected:
  // The last term that this node has tried to seal.
  [[nodiscard]] Term get_last_sealed_term() const { return last_sealed_term_; }

 private:
  [[nodiscard]] Duration get_extra_query_timeout() const;
  [[nodiscard]] Status check_claim_is_newest(const Root& claim, const LogEnd& end) const;
  // Begins the term with an empty segment that advances the log to a duplicate's first position, unless it is there.
  Task<Result<LogEnd>> write_position_gap(Root claim, LogEnd end);

  Replica replica_;
  Transport& transport_;
  Term last_sealed_term_ = 0;
  bool has_followed_primary_ = false;
  LogTailer tailer_;
  TailWatcher watcher_{replica_, transport_};
};

}  // namespace fstore
