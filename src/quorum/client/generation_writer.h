#pragma once

#include <algorithm>
#include <deque>

#include "quorum/client/member_link.h"

namespace fstore::quorum {

struct MemberProgress {
  std::string address;
  BatchIndex synced_count = 0;
  // It takes no further batch of this generation: it is sealed, has restarted, or has fallen too far behind.
  bool has_left = false;
  bool is_sealed = false;  // By a candidate, and not by a restart.
  // When it last had all batches, or acknowledged one. That is recent while it works, even without writes.
  TimePoint progress_time;
  // What the transfer and the sync of its next batch may take besides a timeout. It is 0 without a connection.
  Duration transfer_time{};
  std::string last_error;

  [[nodiscard]] bool is_working(Duration timeout) const {
    return !has_left && get_current_time() - progress_time < timeout + transfer_time;
  }
};

// The primary's side of one generation. It sends each batch to all members at once, and commits it when kQuorumSize of
// them have synced it, so one failed or slow member delays nothing.
//
// It is constructed once the root is known to name the generation. It reconnects and repeats batches by itself, and
// never gives up on a batch: the owner watches get_members(), and switches to another generation.
class GenerationWriter {
 public:
  // `on_commit` is called when get_committed_count() has advanced. It must not destroy the writer.
  GenerationWriter(Transport& transport, const GenerationMembers& members, Callback on_commit);

  // The caller bounds the size of the uncommitted batches.
  BatchIndex append_batch(SharedBytes batch, Position end_position);

  [[nodiscard]] BatchIndex get_appended_count() const { return first_kept_index_ + kept_batches_.size(); }
  [[nodiscard]] BatchIndex get_committed_count() const { return committed_count_; }
  [[nodiscard]] std::vector<MemberProgress> get_members() const { return {members_.begin(), members_.end()}; }
  [[nodiscard]] size_t count_working_members(Duration timeout) const {
    return std::ranges::count_if(members_, [&](const Member& member) { return member.is_working(timeout); });
  }
  // The shortest round trip so far to the nearest kQuorumSize members, without a sync. 0 before the first probes.
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }

 private:
  struct Member : MemberProgress {
    GenerationId id;
    std::unique_ptr<Channel> channel;
    BatchIndex sent_count = 0;  // On `channel`.
    Duration round_trip_time = Duration::max();
  };
  struct KeptBatch {
    SharedBytes bytes;
    Position end_position = 0;
    uint64_t stream_offset = 0;  // The size of all earlier batches.
  };

  [[nodiscard]] uint64_t get_stream_offset(BatchIndex index) const;
  void send_batches(Member& member);
  void update_transfer_time(Member& member) const;
  Task<> run_member(Member& member);
  Task<Status> receive_acknowledgments(Member& member);
  Task<> send_probes();
  void record_round_trip(Member& member, Duration duration);
  void record_state(Member& member, const GenerationState& state);
  void release_batches();

  Transport& transport_;
  Callback on_commit_;
  std::vector<Member> members_;
  std::deque<KeptBatch> kept_batches_;  // Those that a member may still need.
  BatchIndex first_kept_index_ = 0;
  uint64_t appended_bytes_ = 0;
  BatchIndex committed_count_ = 0;
  Duration round_trip_time_{};
  TaskGroup tasks_;
};

}  // namespace fstore::quorum
