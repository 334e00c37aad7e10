#include "quorum/client/tail_recovery.h"

#include "runtime/base/backoff.h"

namespace fstore::quorum {
namespace {

constexpr Duration kRequestTimeout = 15s;

}  // namespace

TailRecovery::TailRecovery(MemberLinks& links, const GenerationMembers& members) : id_(members.id) {
  FSTORE_CHECK(members.addresses.size() >= kQuorumSize && members.addresses.size() <= kMemberCount);
  for (const std::string& address : members.addresses) members_.push_back({&links.get_link(address)});
  for (Member& member : members_) tasks_.spawn(read_member(member));
}

Task<Result<std::vector<std::string>>> TailRecovery::read_tail(BatchIndex first_index, TimePoint deadline) {
  FSTORE_CHECK(!next_index_ || next_index_ == first_index + batches_.size());
  next_index_ = first_index + batches_.size();
  index_changed_.notify_all();
  while (!is_tail_complete(first_index + batches_.size())) {
    if (get_current_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "cannot tell whether batch {} of generation {} is committed{}",
                           first_index + batches_.size(), id_.to_string(), describe_members());
    }
    co_await reply_received_.wait(deadline);
  }
  tasks_.cancel_all();
  co_return std::move(batches_);
}

bool TailRecovery::is_tail_complete(BatchIndex end_index) const {
  size_t intact_count = 0;
  size_t lacking_count = 0;
  size_t unknown_count = 0;
  for (const Member& member : members_) {
    if (!member.state) continue;
    const GenerationStatus status = member.state->status;
    if (status == GenerationStatus::kUnknown || member.unreadable_index == end_index) {
      ++unknown_count;
    } else if (member.state->end_index <= end_index) {
      intact_count += status == GenerationStatus::kSealed ? 1 : 0;
      lacking_count += status == GenerationStatus::kSealed || status == GenerationStatus::kRestarted ? 1 : 0;
    }
  }
  return intact_count + 1 >= members_.size() ||
         (lacking_count + unknown_count == members_.size() && unknown_count <= 1);
}

std::string TailRecovery::describe_members() const {
  std::string text;
  for (const Member& member : members_) {
    text += fmt::format("; {}: ", member.link->get_address());
    if (!member.state || !member.last_error.empty()) {
      text += member.last_error;
    } else if (member.unreadable_index == next_index_) {
      text += "the batch is damaged or trimmed";
    } else {
      text += fmt::format("the generation is {}", get_status_name(member.state->status));
    }
  }
  return text;
}

// Every member that has the next batch is asked for it, so a hung disk delays nothing.
Task<> TailRecovery::read_member(Member& member) {
  const GenerationId id = id_.bind_to_member(member.link->get_address());
  for (Backoff backoff;;) {
    const std::optional<BatchIndex> index = next_index_;
    const TimePoint deadline = get_current_time() + kRequestTimeout;
    Result<StateReply> reply = co_await (index ? member.link->send_request(Read{id, *index}, deadline)
                                               : member.link->send_request(Seal{id}, deadline));
    member.last_error = reply ? "" : reply.error().message;
    if (reply) member.state = reply->state;
    if (reply && index && next_index_) {
      member.unreadable_index = reply->batches.empty() && reply->state.end_index > *index ? index : std::nullopt;
      for (; *next_index_ - *index < reply->batches.size(); ++*next_index_) {
        batches_.push_back(std::move(reply->batches[*next_index_ - *index]));
      }
      if (next_index_ != index) index_changed_.notify_all();
    }
    reply_received_.notify_all();
    if (next_index_ == index) co_await index_changed_.wait(get_current_time() + backoff.take_delay(get_current_time()));
  }
}

}  // namespace fstore::quorum
