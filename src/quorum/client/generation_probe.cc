#include "quorum/client/generation_probe.h"

namespace fstore::quorum {
namespace {

struct ProbeResults {
  size_t open_count = 0;
  size_t failure_count = 0;
  std::string failures;
  Signal changed;
};

Task<> probe_member(MemberLink& link, GenerationId id, TimePoint deadline, ProbeResults& results) {
  const Result<StateReply> reply = co_await link.send_request(Probe{id.bind_to_member(link.get_address())}, deadline);
  if (reply && reply->state.status == GenerationStatus::kOpen) {
    ++results.open_count;
  } else {
    ++results.failure_count;
    results.failures += fmt::format("; {}: {}", link.get_address(),
                                    reply ? get_status_name(reply->state.status) : reply.error().message);
  }
  results.changed.notify_all();
}

}  // namespace

Task<Status> confirm_generation_is_open(MemberLinks& links, const GenerationMembers& members, TimePoint deadline) {
  const GenerationId id = members.id;
  const size_t member_count = members.addresses.size();
  ProbeResults results;
  TaskGroup tasks;
  for (const std::string& address : members.addresses) {
    tasks.spawn(probe_member(links.get_link(address), id, deadline, results));
  }
  while (results.open_count < kQuorumSize) {
    if (member_count - results.failure_count < kQuorumSize) {
      co_return make_error(ErrorCode::kUnavailable, "fewer than {} log nodes confirm generation {}{}", kQuorumSize,
                           id.to_string(), results.failures);
    }
    co_await results.changed.wait();
  }
  co_return Status();
}

}  // namespace fstore::quorum
