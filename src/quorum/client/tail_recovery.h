#pragma once

#include "quorum/client/member_link.h"

namespace fstore::quorum {

// A candidate's side of the generation that the root names. It starts to seal the members when it is constructed, so
// that this overlaps the sealing of the store's log.
//
// The tail ends at the first batch that is provably uncommitted. A committed batch is on two members, so the proof is
// either that all members but one lack it and have not restarted, or that all members lack it, of which one may be
// unable to tell. The second form allows for one disk that is an old image or is lost, but not for both.
class TailRecovery {
 public:
  TailRecovery(MemberLinks& links, const GenerationMembers& members);

  // Returns the batches from `first_index` on, which is the first that the store lacks. They include every one that is
  // or will be committed. At `deadline` it fails and names the members that it waits for; it can then be called again
  // with the same `first_index`.
  Task<Result<std::vector<std::string>>> read_tail(BatchIndex first_index, TimePoint deadline);
  // After a failure of read_tail(), the consecutive batches that some member has delivered.
  [[nodiscard]] const std::vector<std::string>& get_received_batches() const { return batches_; }

 private:
  struct Member {
    MemberLink* link = nullptr;
    std::optional<GenerationState> state;  // The last reply. It stays valid when the member fails.
    std::optional<BatchIndex> unreadable_index;
    std::string last_error = "no reply";
  };

  [[nodiscard]] bool is_tail_complete(BatchIndex end_index) const;
  [[nodiscard]] std::string describe_members() const;
  Task<> read_member(Member& member);

  const GenerationId id_;
  std::vector<Member> members_;
  std::optional<BatchIndex> next_index_;  // Follows `batches_`.
  std::vector<std::string> batches_;
  Signal index_changed_;
  Signal reply_received_;
  TaskGroup tasks_;
};

}  // namespace fstore::quorum
