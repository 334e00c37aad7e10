#include "quorum/client/generation_probe.h"

#include <array>

namespace fstore::quorum {
namespace {

struct ProbeResults {
  size_t member_count = 0;
  size_t pending_count = 0;
  std::array<size_t, 4> status_counts{};
  std::string failures;
  Signal changed;

  [[nodiscard]] size_t get_count(GenerationStatus status) const { return status_counts[fmt::underlying(status)]; }
};

Task<> probe_member(MemberLink& link, GenerationId id, TimePoint deadline, ProbeResults& results) {
  const Result<StateReply> reply = co_await link.send_request(Probe{id.bind_to_member(link.get_address())}, deadline);
  --results.pending_count;
  if (reply && reply->state.status <= GenerationStatus::kRestarted) {
    ++results.status_counts[fmt::underlying(reply->state.status)];
  }
  if (!reply || reply->state.status != GenerationStatus::kOpen) {
    results.failures += fmt::format("; {}: {}", link.get_address(),
                                    reply ? get_status_name(reply->state.status) : reply.error().message);
  }
  results.changed.notify_all();
}

void start_probes(MemberLinks& links, const GenerationMembers& members, TimePoint deadline, ProbeResults& results,
                  TaskGroup& tasks) {
  results.member_count = results.pending_count = members.addresses.size();
  for (const std::string& address : members.addresses) {
    tasks.spawn(probe_member(links.get_link(address), members.id, deadline, results));
  }
}

bool is_recoverable(const ProbeResults& results) {
  using enum GenerationStatus;
  const size_t intact_count = results.get_count(kOpen) + results.get_count(kSealed);
  const size_t reply_count = intact_count + results.get_count(kRestarted) + results.get_count(kUnknown);
  return intact_count + 1 >= results.member_count ||
         (reply_count == results.member_count && results.get_count(kUnknown) <= 1);
}

}  // namespace

Task<Status> confirm_generation_is_open(MemberLinks& links, const GenerationMembers& members, TimePoint deadline) {
  const GenerationId id = members.id;
  ProbeResults results;
  TaskGroup tasks;
  start_probes(links, members, deadline, results, tasks);
  while (results.get_count(GenerationStatus::kOpen) < kQuorumSize) {
    if (results.get_count(GenerationStatus::kOpen) + results.pending_count < kQuorumSize) {
      co_return make_error(ErrorCode::kUnavailable, "fewer than {} log nodes confirm generation {}{}", kQuorumSize,
                           id.to_string(), results.failures);
    }
    co_await results.changed.wait();
  }
  co_return Status();
}

Task<Status> check_generation_is_recoverable(MemberLinks& links, const GenerationMembers& members, TimePoint deadline) {
  const GenerationId id = members.id;
  ProbeResults results;
  TaskGroup tasks;
  start_probes(links, members, deadline, results, tasks);
  while (!is_recoverable(results)) {
    if (results.pending_count == 0) {
      co_return make_error(ErrorCode::kUnavailable, "too few log nodes can deliver generation {}{}", id.to_string(),
                           results.failures);
    }
    co_await results.changed.wait();
  }
  co_return Status();
}

}  // namespace fstore::quorum
