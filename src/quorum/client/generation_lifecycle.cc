#include "quorum/client/generation_lifecycle.h"

#include <algorithm>

namespace fstore::quorum {

Task<Result<GenerationMembers>> create_generation(MemberLinks& links, GenerationId id,
                                                  std::vector<MemberProcess> processes, TimePoint deadline) {
  FSTORE_CHECK(processes.size() <= kMemberCount);
  for (const MemberProcess& process : processes) {
    // Its acknowledgment would count twice.
    if (std::ranges::count(processes, process.process_id, &MemberProcess::process_id) > 1) {
      co_return make_error(ErrorCode::kInvalidArgument, "the log node {} is listed under two addresses",
                           process.address);
    }
  }
  TaskGroup tasks;
  std::vector<Future<Result<StateReply>>> replies;
  replies.reserve(processes.size());
  for (const MemberProcess& process : processes) {
    const Create request{id.bind_to_member(process.address), process.process_id};
    replies.push_back(tasks.spawn(links.get_link(process.address).send_request(request, deadline)));
  }
  GenerationMembers members{id};
  std::string failures;
  for (size_t index = 0; index < processes.size(); ++index) {
    const Result<StateReply> reply = co_await replies[index];
    if (reply && reply->state.status == GenerationStatus::kOpen) {
      members.addresses.push_back(processes[index].address);
    } else {
      failures += fmt::format("; {}: {}", processes[index].address, reply ? "it has restarted" : reply.error().message);
    }
  }
  if (members.addresses.size() >= kQuorumSize) co_return members;
  co_return make_error(ErrorCode::kUnavailable, "{} of the required {} log nodes have created generation {}{}",
                       members.addresses.size(), kQuorumSize, id.to_string(), failures);
}

Task<Status> delete_unused_generations(MemberLink& link, uint64_t database_id, Term term,
                                       std::function<bool(GenerationId)> is_in_use, TimePoint deadline) {
  const Result<Description> description = co_await link.send_request(Describe(), deadline);
  FSTORE_CO_RETURN_IF_ERROR(description);
  for (const GenerationState& state : description->generations) {
    const GenerationId id{state.id.database_id, state.id.term, state.id.nonce};
    if (id.database_id != database_id || id.term > term || is_in_use(id)) continue;
    FSTORE_CO_RETURN_IF_ERROR(co_await link.send_request(Delete{state.id}, deadline));
  }
  co_return Status();
}

}  // namespace fstore::quorum
