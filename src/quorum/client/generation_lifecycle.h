// What a primary does with the log nodes before the root names a generation, and after it no longer does.
#pragma once

#include <span>

#include "quorum/client/member_link.h"

namespace fstore::quorum {

struct MemberProcess {
  std::string address;
  uint64_t process_id = 0;  // From its Description.
};

// Creates the generation on up to kMemberCount distinct `processes`, and returns those that have confirmed it by
// `deadline`. Fails if they are fewer than kQuorumSize.
Task<Result<GenerationMembers>> create_generation(MemberLinks& links, GenerationId id,
                                                  std::vector<MemberProcess> processes, TimePoint deadline);

// Deletes the member's generations of `database_id` that no root can name again. The caller has claimed `term`, and
// `is_in_use` holds for the generation of its last confirmed root and for those that it may still name. Generations
// of later terms are spared, since the caller may have been deposed.
Task<Status> delete_unused_generations(MemberLink& link, uint64_t database_id, Term term,
                                       std::function<bool(GenerationId)> is_in_use, TimePoint deadline);

}  // namespace fstore::quorum
