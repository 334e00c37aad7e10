#pragma once

#include "quorum/client/member_link.h"

namespace fstore::quorum {

// Succeeds once kQuorumSize members have replied that the generation is open. No candidate had then recovered it at
// the time of the call. Together with a committed position that its primary reports for the same generation after that
// time, this proves freshness. The members' replies alone prove nothing: the primary may have switched generations.
//
// Returns a position that no batch exceeds which had committed on the generation by then, if the members know one.
Task<Result<std::optional<Position>>> confirm_generation_is_open(MemberLinks& links, const GenerationMembers& members,
                                                                 TimePoint deadline);

// Succeeds once the members that have replied would suffice for a TailRecovery, and otherwise names the others. It
// seals nothing.
Task<Status> check_generation_is_recoverable(MemberLinks& links, const GenerationMembers& members, TimePoint deadline);

}  // namespace fstore::quorum
