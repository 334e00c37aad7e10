#include "cluster/replication/parallel_prover.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// Reads wait this long for members that have become unreachable, once.
constexpr Duration kMemberTimeout = 10ms;
constexpr Duration kRetryInterval = 1s;
// An idle connection to a member is closed soon afterwards, and no read should wait for a new one.
constexpr Duration kMaxConfirmationAge = 4s;

}  // namespace

bool ParallelProver::try_start_proof() {
  const TimePoint now = get_current_time();
  const bool are_members_reachable = confirmation_ && now < confirmation_->request_time + kMaxConfirmationAge;
  if (!are_members_reachable && now < retry_time_) return false;
  if (are_members_reachable) {
    has_replaced_probe_ = true;
  } else {
    reply_.reset();
    retry_time_ = now + kRetryInterval;
  }
  tasks_.spawn(confirm_generation());
  return are_members_reachable;
}

Task<> ParallelProver::confirm_generation() {
  const TimePoint request_time = get_current_time();
  const std::optional<uint64_t> nonce = co_await log_.confirm_generation(request_time + kMemberTimeout);
  if (confirmation_ && confirmation_->request_time > request_time) co_return;
  if (!nonce) co_return fall_back_to_primary();
  confirmation_ = {request_time, *nonce};
  combine_replies();
}

void ParallelProver::handle_reply(const PositionReply& reply) {
  reply_ = reply;
  combine_replies();
}

void ParallelProver::combine_replies() {
  if (!confirmation_ || !reply_) return;
  if (confirmation_->generation_nonce != reply_->generation_nonce) return fall_back_to_primary();
  const TimePoint time = std::min(confirmation_->request_time, from_probe_time(reply_->send_time));
  if (time <= proof_time_) return;
  proof_time_ = time;
  record_rare_branch("freshness proven by the primary and the members in parallel");
  const uint64_t age_ms = to_milliseconds(from_probe_time(reply_->send_time) - time);
  on_proof_({to_probe_time(time), reply_->committed_position, reply_->sent_position,
             reply_->clock_ms - std::min(reply_->clock_ms, age_ms)});
}

void ParallelProver::fall_back_to_primary() {
  const TimePoint now = get_current_time();
  confirmation_.reset();
  reply_.reset();
  retry_time_ = now + kRetryInterval;
  if (std::exchange(has_replaced_probe_, false)) schedule_.request_proof(now);
}

}  // namespace fstore
