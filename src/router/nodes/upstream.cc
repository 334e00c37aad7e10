#include "router/nodes/upstream.h"

#include "router/nodes/upstream_pool.h"
#include "server/resp/input_buffer.h"

namespace fstore::router {
namespace {

// More than any node sends.
constexpr size_t kMaxBufferedReplyBytes = 128 * kMiB;
// A node takes a connection for open-loop only after more steps than these; see OpenLoopDetector.
constexpr size_t kMinOpenLoopStepCount = 3;
constexpr Duration kBacklogStepInterval = 10ms;
constexpr Duration kOverloadMemoryDuration = 10s;

bool is_timed(const Attempt& attempt) { return attempt.latency_class != LatencyClass::kUnbounded; }

}  // namespace

std::string& Upstream::add_attempt(const Attempt& attempt) {
  const TimePoint now = pool_.get_time();
  if (attempts_.empty() || now - backlog_step_time_ >= kBacklogStepInterval) {
    backlog_step_count_ += attempts_.empty() ? 0 : 1;
    backlog_step_time_ = now;
  }
  append_element(attempts_, attempt);
  attempts_.back().send_time = now;
  if (is_timed(attempt)) ++node_.outstanding_count;
  if (attempts_.size() == 1) pool_.start_waiting(*this);
  return output_;
}

void Upstream::flush_output() {
  if (!stream_ || output_.empty()) return;
  stream_->send_bytes(output_);
  flushed_bytes_ += output_.size();
  clear_buffer(output_);
}

bool Upstream::has_received_noauth() const { return has_received_noauth_ || is_error(incomplete_reply_, "NOAUTH"); }

bool Upstream::is_reply_prompt(const Attempt& attempt) const {
  return !was_held_back_ && pool_.get_time() - attempt.send_time <= kMaxPromptLatency;
}

bool Upstream::is_flow_steady(const Attempt& attempt) const {
  // A partition or a pause can have delayed the reply to any attempt that was outstanding during the silence.
  const bool spans_silence = attempt.send_time < gap_end_time_;
  return !was_held_back_ && !spans_silence && pool_.get_time() - steady_time_ <= kMaxPromptLatency;
}

void Upstream::set_receiving(bool is_receiving) {
  was_held_back_ = !is_receiving || (was_held_back_ && !attempts_.empty());
  if (std::exchange(is_receiving_, is_receiving) == is_receiving) return;
  if (stream_) stream_->set_receiving(is_receiving);
  pool_.start_waiting(*this);
}

void Upstream::release() {
  owner_ = nullptr;
  flush_output();
  if (is_closed_ || !is_reusable_ || is_logged_out_ || !stream_ || stream_->get_unsent_bytes() > 0) return close();
  if (may_have_overload_mark()) return close();
  set_receiving(true);
  was_held_back_ = false;
  is_skipping_reply_ = true;
  if (!incomplete_reply_.empty()) clear_buffer(incomplete_reply_, 0);
  if (!attempts_.empty()) return;
  backlog_step_count_ = 0;
  pool_.return_upstream(*this);
}

// An overloaded node refuses the reads of a connection that it has found to be open-loop, whoever uses it next.
bool Upstream::may_have_overload_mark() const {
  return backlog_step_count_ >= kMinOpenLoopStepCount &&
         pool_.get_time() - node_.refusal_time < kOverloadMemoryDuration;
}

void Upstream::close_idle_siblings() {
  UpstreamPool::close_idle_upstreams(*account_, &Upstream::start_time_, start_time_);
}

void Upstream::close() {
  owner_ = nullptr;
  stream_.reset();
  node_.outstanding_count -= static_cast<size_t>(std::ranges::count_if(attempts_, is_timed));
  attempts_.clear();
  if (!std::exchange(is_closed_, true)) pool_.remove_upstream(*this);
}

void Upstream::attach_stream(std::unique_ptr<Stream> stream, TimePoint login_time) {
  stream_ = std::move(stream);
  login_time_ = login_time;
  stream_->set_handler(*this);
  stream_->set_receiving(is_receiving_);
  pool_.start_waiting(*this);
  flush_output();
}

void Upstream::receive_bytes(std::string_view bytes) {
  const TimePoint now = node_.receive_time = pool_.update_time();
  const TimePoint send_time = attempts_.empty() ? now : attempts_.front().send_time;
  if (now - std::max(std::exchange(receive_time_, now), send_time) > kMaxPromptLatency) gap_end_time_ = now;
  std::string completed_reply;
  const bool is_valid = receive_replies(bytes, completed_reply);
  if (bytes.size() < kReceiveBytes / 4 * 3) steady_time_ = now;
  Owner* owner = owner_;
  if (!is_valid) {
    fail(Failure::kLost);
  } else if (owner == nullptr && attempts_.empty()) {
    release();
  }
  if (owner != nullptr) owner->resume_session();
}

bool Upstream::receive_replies(std::string_view bytes, std::string& completed_reply) {
  while (!bytes.empty()) {
    if (attempts_.empty()) return false;
    if (scanner_.is_complete()) {
      scanner_.start_reply(attempts_.front().reply_count);
      is_skipping_reply_ = owner_ == nullptr || !owner_->needs_reply(attempts_.front());
      is_error_reply_ = is_error(bytes);
      if (is_error(bytes, "UNAVAILABLE")) node_.refusal_time = node_.receive_time;
    }
    const std::optional<size_t> byte_count = scanner_.scan_bytes(bytes);
    if (!byte_count || incomplete_reply_.size() > kMaxBufferedReplyBytes) return false;
    std::string_view reply = is_skipping_reply_ ? std::string_view() : bytes.substr(0, *byte_count);
    bytes.remove_prefix(*byte_count);
    if (!scanner_.is_complete() || !incomplete_reply_.empty()) {
      incomplete_reply_ += reply;
      if (!scanner_.is_complete()) break;
      completed_reply.swap(incomplete_reply_);
      reply = completed_reply;
    }
    finish_attempt(reply);
  }
  // A large reply that keeps arriving is not late.
  pool_.start_waiting(*this);
  return true;
}

void Upstream::finish_attempt(std::string_view reply) {
  const Attempt attempt = attempts_.front();
  remove_first_element(attempts_);
  if (is_timed(attempt)) {
    --node_.outstanding_count;
    // Replies that arrive together are one sample. A quick refusal must not make a node look fast.
    const Duration latency = node_.receive_time - std::exchange(start_time_, node_.receive_time);
    if (!is_error_reply_ && latency > 0s) pool_.balancer_.record_latency(node_, attempt.latency_class, latency);
  }
  has_received_noauth_ = has_received_noauth_ || is_error(reply, "NOAUTH");
  // A skipped error can have been NOAUTH, which for SNAPSHOT.END would leave the snapshot in place.
  if (has_received_noauth_ || (is_error_reply_ && reply.empty() && !is_timed(attempt))) is_logged_out_ = true;
  if (owner_ != nullptr) owner_->receive_reply(*this, attempt, reply);
}

void Upstream::handle_end_of_stream(const Error* /*failure*/) {
  pool_.update_time();
  fail(Failure::kLost);
}

void Upstream::handle_sent_bytes() {
  pool_.update_time();
  // A connection that transmits a large request is not silent.
  if (!attempts_.empty() && !is_timed(attempts_.front())) start_time_ = pool_.get_time();
  if (owner_ != nullptr) owner_->resume_session();
}

void Upstream::fail(Failure failure) {
  if (failure >= Failure::kLost) {
    flushed_bytes_ = get_transmitted_offset();
    stream_.reset();
  }
  if (owner_ != nullptr) owner_->handle_failure(*this, failure);
  if (owner_ == nullptr && (failure == Failure::kTimeout || failure >= Failure::kLost)) close();
}

}  // namespace fstore::router
