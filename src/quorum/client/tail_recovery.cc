#include "quorum/client/tail_recovery.h"

#include <algorithm>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore::quorum {
namespace {

constexpr Duration kMinHedgeDelay = 100ms;
constexpr Duration kCheckInterval = 25ms;
// Before a member is asked again for a batch that it could not read.
constexpr Duration kRereadDelay = 500ms;
// Once an operator has accepted a loss, a member whose connections fail for this long is left out.
constexpr Duration kLostMemberTimeout = 3s;

}  // namespace

TailRecovery::TailRecovery(MemberLinks& links, const GenerationMembers& members, std::function<void()> on_progress)
    : id_(members.id), on_progress_(std::move(on_progress)), hedge_delay_(kMinHedgeDelay) {
  FSTORE_CHECK(members.addresses.size() >= kQuorumSize && members.addresses.size() <= kMemberCount);
  for (const std::string& address : members.addresses) members_.push_back({&links.get_link(address)});
  for (Member& member : members_) tasks_.spawn(poll_member(member));
}

Task<Result<std::vector<std::string>>> TailRecovery::read_batches(BatchIndex index, Duration timeout) {
  if (std::exchange(index_, index) != index) batches_.clear();
  for (progress_time_ = get_current_time(); !is_tail_complete(index);) {
    if (batches_.empty()) {
      start_read_if_due();
    } else if (is_loss_accepted_ || is_tail_complete(std::numeric_limits<BatchIndex>::max())) {
      co_return std::exchange(batches_, {});
    }
    for (Member& member : members_) {
      const size_t byte_count = member.is_reading ? member.link->get_partial_reply_bytes() : 0;
      if (byte_count <= member.received_bytes) continue;
      member.received_bytes = byte_count;
      record_progress();
    }
    if (get_current_time() - progress_time_ >= timeout) {
      co_return make_error(ErrorCode::kUnavailable, "cannot tell whether batch {} of generation {} is committed{}",
                           index, id_.to_string(), describe_members());
    }
    co_await reply_received_.wait(get_current_time() + kCheckInterval);
  }
  co_return std::vector<std::string>();
}

void TailRecovery::prefetch_batches(BatchIndex index) {
  if (std::exchange(index_, index) != index) batches_.clear();
  if (batches_.empty() && !is_tail_complete(index)) start_read_if_due();
}

Task<Result<std::vector<std::string>>> TailRecovery::read_tail(BatchIndex first_index, Duration timeout) {
  for (std::vector<std::string> tail;;) {
    Result<std::vector<std::string>> batches = co_await read_batches(first_index + tail.size(), timeout);
    FSTORE_CO_RETURN_IF_ERROR(batches);
    if (batches->empty()) co_return tail;
    std::ranges::move(*batches, std::back_inserter(tail));
  }
}

void TailRecovery::accept_loss() {
  if (std::exchange(is_loss_accepted_, true)) return;
  // The operator may have started a member since its last failure.
  for (Member& member : members_) {
    member.unreachable_time.reset();
    member.is_lost = false;
  }
}

bool TailRecovery::is_batch_lost(BatchIndex index) const {
  return is_loss_accepted_ && std::ranges::all_of(members_, [&](const Member& member) {
           return member.is_lost || (member.state && (!member.has_batch(index) || member.has_failed_to_read(index)));
         });
}

std::vector<GenerationState> TailRecovery::list_states() const {
  std::vector<GenerationState> states;
  for (const Member& member : members_) {
    if (member.state && member.state->status != GenerationStatus::kUnknown) states.push_back(*member.state);
  }
  return states;
}

bool TailRecovery::is_tail_complete(BatchIndex end_index) const {
  size_t intact_count = 0;
  size_t lacking_count = 0;
  size_t unknown_count = 0;
  for (const Member& member : members_) {
    if (!member.state) continue;
    const GenerationStatus status = member.state->status;
    if (status == GenerationStatus::kUnknown || member.has_failed_to_read(end_index)) {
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
    } else if (member.has_failed_to_read(index_)) {
      text += "the batch is damaged or trimmed";
    } else if (member.is_reading) {
      text += "it is reading its disk";
    } else {
      text += fmt::format("the generation is {}", get_status_name(member.state->status));
    }
  }
  return text;
}

void TailRecovery::record_reply(Member& member, const Result<StateReply>& reply) {
  member.last_error = reply ? "" : reply.error().message;
  if (reply) member.state = reply->state;
  // See Transport::connect(). A log node answers only once it has read its whole file.
  if (reply || has_error_code(reply, ErrorCode::kOverloaded) || has_error_code(reply, ErrorCode::kPermissionDenied)) {
    member.unreachable_time.reset();
  } else if (!member.unreachable_time) {
    member.unreachable_time = get_current_time();
  }
  member.is_lost = member.unreachable_time && get_current_time() - *member.unreachable_time >= kLostMemberTimeout;
  reply_received_.notify_all();
}

void TailRecovery::record_progress() {
  progress_time_ = get_current_time();
  if (on_progress_) on_progress_();
}

// The replies also keep the connection from timing out while a slow disk reads a batch.
Task<> TailRecovery::poll_member(Member& member) {
  const GenerationId id = id_.bind_to_member(member.link->get_address());
  for (Backoff backoff;; co_await backoff.sleep()) {
    const Result<StateReply> reply = co_await member.link->send_request(Seal{id}, kNoDeadline);
    record_reply(member, reply);
  }
}

void TailRecovery::start_read_if_due() {
  const TimePoint now = get_current_time();
  const auto is_in_time = [&](const Member& member) {
    return member.is_reading && member.read_index == index_ && !member.is_unreadable &&
           now - member.read_time < hedge_delay_;
  };
  if (std::ranges::any_of(members_, is_in_time)) return;
  for (size_t offset = 0; offset < members_.size(); ++offset) {
    Member& member = members_[(preferred_member_index_ + offset) % members_.size()];
    if (member.is_reading || !member.last_error.empty() || !member.has_batch(index_) ||
        (member.has_failed_to_read(index_) && now - member.read_time < kRereadDelay)) {
      continue;
    }
    if (offset > 0) record_rare_branch("tail read from another member");
    return tasks_.spawn(read_member(member, index_));
  }
}

Task<> TailRecovery::read_member(Member& member, BatchIndex index) {
  if (std::exchange(member.read_index, index) != index) {
    member.is_unreadable = false;
    member.received_bytes = 0;
  }
  member.is_reading = true;
  member.read_time = get_current_time();
  Result<StateReply> reply =
      co_await member.link->send_request(Read{id_.bind_to_member(member.link->get_address()), index}, kNoDeadline);
  member.is_reading = false;
  if (reply) member.is_unreadable = reply->batches.empty() && reply->state.end_index > index;
  if (reply && !reply->batches.empty() && index == index_ && batches_.empty()) {
    batches_ = std::move(reply->batches);
    preferred_member_index_ = &member - members_.data();
    hedge_delay_ = std::max({kMinHedgeDelay, hedge_delay_ / 2, 2 * (get_current_time() - member.read_time)});
    record_progress();
  }
  record_reply(member, reply);
}

}  // namespace fstore::quorum
