#pragma once

#include <memory>
#include <set>

#include "cluster/quorum_log/endpoint_tag.h"
#include "cluster/quorum_log/generation_appender.h"
#include "cluster/quorum_log/member_selector.h"
#include "cluster/quorum_log/uncommitted_batches.h"
#include "cluster/replication/log_status.h"
#include "cluster/store_log/store_appender.h"
#include "runtime/base/backoff.h"

namespace fstore {

// Commits on the configured log nodes while two of them work, and in the store otherwise.
//
// Every change is a *switch*: it waits until the store has all earlier batches, and updates the root's generation. That
// update proves that no other node has taken over, so a switch needs none of the old members. The absence of a seal
// afterwards proves it again, for a store that ignores If-Match. A switch from or to the store pauses the appends. One
// between two generations is an overlap (see GenerationAppender), and does not.
class SwitchingAppender final : public LogAppender {
 public:
  using StatusCallback = absl::AnyInvocable<void(LogStatus)>;

  // The store has the log up to `end`. A generation that the root still names is replaced before the first batch.
  // It deletes only generations with one of `endpoint_tags`.
  SwitchingAppender(const Replica& replica, Transport& transport, quorum::MemberLinks& links, const LogEnd& end,
                    std::set<EndpointTag> endpoint_tags, AppenderCallbacks callbacks, StatusCallback on_status);
  ~SwitchingAppender() override { on_status_({}); }

  [[nodiscard]] BatchLimits get_limits() const override;
  AppendedBatch append_batch(SegmentHeader header, SegmentBuilder records) override;
  std::optional<Task<bool>> replace_empty_batch() override;
  Task<Result<bool>> confirm_term() override;
  [[nodiscard]] std::optional<uint64_t> find_generation_nonce() const override;
  Task<std::optional<uint64_t>> find_final_batch_count(uint64_t committed_count) override;
  [[nodiscard]] std::optional<Position> find_visible_position() const override;
  [[nodiscard]] std::optional<TimePoint> find_stall_time() const override;
  Task<> move_to_store() override;

 private:
  // The tasks of its batches keep the appender of a mode alive after a switch.
  template <typename Appender>
  Task<bool> commit_batch(std::shared_ptr<Appender> appender, Task<bool> commit);
  Task<bool> wait_for_confirmation(uint64_t index);
  Task<std::optional<uint64_t>> find_recovered_batch_count(uint64_t committed_count);
  Task<bool> confirm_no_missed_takeover(TimePoint start_time);
  Task<bool> confirm_generations(TimePoint deadline);
  void start_store_commits();

  [[nodiscard]] bool is_deposed() const { return replica_.roots.get_newest_root()->term != next_slot_.term; }
  [[nodiscard]] std::vector<std::string> list_configured_addresses() const;
  // The configured members that have made progress within `timeout`.
  [[nodiscard]] std::vector<std::string> list_working_members(Duration timeout) const;
  // True if writes cannot commit, or must not go on committing, without a switch.
  [[nodiscard]] bool is_switch_urgent() const;
  // For a generation of `member_count` members, or store commits if that is 0.
  [[nodiscard]] bool is_switch_useful(size_t member_count) const;
  Task<> run_switches();
  Task<> try_switch();
  [[nodiscard]] Duration get_store_timeout() const;
  Task<bool> is_store_working();
  Task<> switch_with_overlap(quorum::GenerationMembers members);
  Task<> switch_with_pause(quorum::GenerationMembers members);
  void finish_switch(const Root& root);
  // Returns the stored root. Returns nothing if another node has taken over, or a member is no longer configured.
  Task<std::optional<Root>> store_generation(LogGeneration generation);
  // For the stored `generation`. Returns false if another node has taken over, and ends this node if the root hides
  // that.
  Task<bool> confirm_switch(const LogGeneration& generation);
  // The same for the stored slots from `first_sequence` to before `end_sequence`, whose PUT may have replaced a seal.
  Task<bool> confirm_stored_slots(uint64_t first_sequence, uint64_t end_sequence);
  // Repeats `find_successor` until it succeeds. See confirm_switch().
  Task<bool> rule_out_successor(absl::AnyInvocable<Task<Result<bool>>()> find_successor);
  // That of the last committed batch, or an earlier one.
  [[nodiscard]] uint64_t get_committed_sequence() const;
  // Whether a successor had sealed the log before the call. No slot before `first_sequence` has a seal.
  Task<Result<bool>> is_log_sealed(uint64_t first_sequence);
  [[nodiscard]] LogGeneration make_closed_generation() const;
  [[nodiscard]] Task<> back_up_root(Root root) const;

  // These run while log nodes are or were configured.
  Task<> wait_for_log_nodes();
  Task<> poll_root();
  Task<> trim_members();
  Task<> delete_generations();
  Task<> publish_status();

  Replica replica_;
  Transport& transport_;
  quorum::MemberLinks& links_;
  const std::set<EndpointTag> endpoint_tags_;
  AppenderCallbacks callbacks_;
  StatusCallback on_status_;
  MemberSelector selector_{links_};

  // At most one of the two is set, and neither before the first switch of a term that began with a generation.
  std::shared_ptr<StoreAppender> store_appender_;
  std::shared_ptr<GenerationAppender> generation_appender_;
  LogGeneration generation_;                          // In the last root that this node is known to have stored.
  TimePoint confirmation_time_ = get_current_time();  // When the newest finished confirmation began.
  bool is_seal_found_ = false;
  LogSlot next_slot_;  // Of the first batch after the last pause.
  Position sent_position_;
  uint64_t batch_count_ = 0;
  uint64_t switch_batch_count_ = 0;  // At the last pause.
  uint64_t uncommitted_count_ = 0;
  UncommittedBatches uncommitted_batches_;  // Those on a generation.
  bool has_term_ended_ = false;
  std::optional<uint64_t> recovered_batch_count_;
  bool is_segment_open_ = false;         // The last batch is partial and has no cut.
  std::optional<TimePoint> pause_time_;  // Set during a switch that pauses the appends.
  bool is_closing_ = false;

  uint64_t attempt_nonce_;  // Of the generation that is being created.
  uint64_t switch_count_ = 0;
  Duration root_read_duration_{};  // Of the last successful poll.
  Backoff opening_backoff_;
  TimePoint opening_time_ = kDistantPast;  // Before it, writes stay in the store, and off failed processes.
  Signal changed_;
  Signal switched_;
  TaskGroup backup_;
  TaskGroup tasks_;
};

}  // namespace fstore
