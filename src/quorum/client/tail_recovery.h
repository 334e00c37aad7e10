#pragma once

#include "quorum/client/member_link.h"

namespace fstore::quorum {

// A candidate's side of the generation that the root names. It starts to seal the members when it is constructed, so
// that this overlaps the sealing of the store's log.
//
// The tail ends at the first batch that is provably uncommitted. A committed batch is on two members, so the proof is
// either that all members but one lack it and have not restarted, or that all members lack it, of which one may be
// unable to tell. The second form allows for one disk that is an old image or is lost, but not for both.
//
// A read goes to one member, and to the next one only if it is late. It lasts for as long as its connection does.
class TailRecovery {
 public:
  // `on_progress` may be null. It is called when bytes of batches have arrived, but not for a repeated transfer.
  TailRecovery(MemberLinks& links, const GenerationMembers& members, std::function<void()> on_progress = nullptr);

  // Returns a few MiB of consecutive batches from `index` on, or none if the tail ends before that batch. It returns
  // nothing until so many members are sealed that the generation's primary can neither commit nor confirm its term.
  // After `timeout` without progress, it fails and names the members that it waits for. Its reads then go on, for the
  // next call.
  Task<Result<std::vector<std::string>>> read_batches(BatchIndex index, Duration timeout);
  // Starts the read for the next call of read_batches().
  void prefetch_batches(BatchIndex index);
  // Repeats read_batches() up to the end of the tail. The result includes every batch that is or will be committed.
  Task<Result<std::vector<std::string>>> read_tail(BatchIndex first_index, Duration timeout);

  // From now on, read_batches() returns what any member delivers.
  void accept_loss();
  // True after accept_loss() if each member lacks the batch or is unreachable. A member that accepts connections is
  // reachable, however long it takes to answer.
  [[nodiscard]] bool is_batch_lost(BatchIndex index) const;
  // Of the members that have reported the generation.
  [[nodiscard]] std::vector<GenerationState> list_states() const;

 private:
  struct Member {
    MemberLink* link = nullptr;
    std::optional<GenerationState> state;  // The last reply. It stays valid when the member fails.
    std::string last_error = "no reply";
    std::optional<TimePoint> unreachable_time;  // Of the first of consecutive failures.
    bool is_lost = false;

    // Of the last read.
    std::optional<BatchIndex> read_index;
    bool is_reading = false;
    bool is_unreadable = false;
    TimePoint read_time;        // When it started.
    size_t received_bytes = 0;  // The most that any read of `read_index` has received.

    [[nodiscard]] bool has_batch(BatchIndex index) const {
      return state && state->status != GenerationStatus::kUnknown && state->end_index > index;
    }
    [[nodiscard]] bool has_failed_to_read(BatchIndex index) const { return is_unreadable && read_index == index; }
  };

  [[nodiscard]] bool is_tail_complete(BatchIndex end_index) const;
  [[nodiscard]] std::string describe_members() const;
  void record_reply(Member& member, const Result<StateReply>& reply);
  void record_progress();
  Task<> poll_member(Member& member);
  void start_read_if_due();
  Task<> read_member(Member& member, BatchIndex index);

  const GenerationId id_;
  const std::function<void()> on_progress_;
  std::vector<Member> members_;
  size_t preferred_member_index_ = 0;  // It has delivered the last batches.
  bool is_loss_accepted_ = false;
  BatchIndex index_ = 0;              // Of the last read_batches().
  std::vector<std::string> batches_;  // From `index_` on.
  Duration hedge_delay_;
  TimePoint progress_time_;
  Signal reply_received_;
  TaskGroup tasks_;
};

}  // namespace fstore::quorum
