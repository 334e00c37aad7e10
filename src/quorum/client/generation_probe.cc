#include "quorum/client/generation_probe.h"

#include <algorithm>
#include <array>

namespace fstore::quorum {
namespace {

// A proof asks only kQuorumSize members at first, which saves the primary a third of its messages to them.
constexpr Duration kHedgeDelay = 500us;

struct ProbeResults {
  size_t member_count = 0;
  size_t pending_count = 0;
  std::array<size_t, 4> status_counts{};
  std::string failures;
  std::optional<Position> end_position = 0;  // The highest of the open members, unless one reports none.
  Signal changed;

  [[nodiscard]] size_t get_count(GenerationStatus status) const { return status_counts[fmt::underlying(status)]; }
};

Task<> probe_member(MemberLink& link, GenerationId id, TimePoint deadline, ProbeResults& results) {
  ++results.member_count;
  ++results.pending_count;
  const Result<StateReply> reply = co_await link.send_request(Probe{id.bind_to_member(link.get_address())}, deadline);
  --results.pending_count;
  if (reply && reply->state.status <= GenerationStatus::kRestarted) {
    ++results.status_counts[fmt::underlying(reply->state.status)];
  }
  if (!reply || reply->state.status != GenerationStatus::kOpen) {
    results.failures += fmt::format("; {}: {}", link.get_address(),
                                    reply ? get_status_name(reply->state.status) : reply.error().message);
  } else if (reply->next_position == kUnknownPosition) {
    results.end_position.reset();
  } else if (results.end_position) {
    results.end_position = std::max(*results.end_position, reply->next_position - 1);
  }
  results.changed.notify_all();
}

bool is_recoverable(const ProbeResults& results) {
  using enum GenerationStatus;
  const size_t intact_count = results.get_count(kOpen) + results.get_count(kSealed);
  const size_t reply_count = intact_count + results.get_count(kRestarted) + results.get_count(kUnknown);
  return intact_count + 1 >= results.member_count ||
         (reply_count == results.member_count && results.get_count(kUnknown) <= 1);
}

}  // namespace

Task<Result<std::optional<Position>>> confirm_generation_is_open(MemberLinks& links, const GenerationMembers& members,
                                                                 TimePoint deadline) {
  const GenerationId id = members.id;
  // The member that has answered last is asked first.
  std::vector<MemberLink*> unasked;
  unasked.reserve(members.addresses.size());
  for (const std::string& address : members.addresses) unasked.push_back(&links.get_link(address));
  std::ranges::sort(unasked, {}, &MemberLink::get_reply_time);
  const TimePoint hedge_time = get_current_time() + kHedgeDelay;
  ProbeResults results;
  TaskGroup tasks;
  while (results.get_count(GenerationStatus::kOpen) < kQuorumSize) {
    const bool is_short = results.get_count(GenerationStatus::kOpen) + results.pending_count < kQuorumSize;
    if (!unasked.empty() && (is_short || get_current_time() >= hedge_time)) {
      tasks.spawn(probe_member(*unasked.back(), id, deadline, results));
      unasked.pop_back();
    } else if (is_short) {
      co_return make_error(ErrorCode::kUnavailable, "fewer than {} log nodes confirm generation {}{}", kQuorumSize,
                           id.to_string(), results.failures);
    } else {
      co_await results.changed.wait(unasked.empty() ? kNoDeadline : hedge_time);
    }
  }
  co_return results.end_position;
}

Task<Status> check_generation_is_recoverable(MemberLinks& links, const GenerationMembers& members, TimePoint deadline) {
  const GenerationId id = members.id;
  ProbeResults results;
  TaskGroup tasks;
  for (const std::string& address : members.addresses) {
    tasks.spawn(probe_member(links.get_link(address), id, deadline, results));
  }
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
