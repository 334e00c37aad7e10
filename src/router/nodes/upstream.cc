#include "router/nodes/upstream.h"

#include "router/nodes/upstream_pool.h"

namespace fstore::router {
namespace {

// More than any node sends. The largest reply is one transaction in the change feed, with a table name in each change.
constexpr size_t kMaxBufferedReplyBytes = kGiB;
constexpr Duration kCheckInterval = 100ms;

bool is_timed(const Attempt& attempt) { return attempt.latency_class != LatencyClass::kUnbounded; }

}  // namespace

Upstream::Upstream(Link& link, StreamId id) : link_(link), pool_(link.pool_), node_(link.get_node()), id_(id) {}

void Upstream::bind(LoginHandle handle, Owner& owner) {
  owner_ = &owner;
  handle_ = handle;
  bind_offset_ = sent_bytes_;
  write_term.reset();
  window_.restart_growth();
}

std::string& Upstream::add_attempt(const Attempt& attempt) {
  append_element(attempts_, attempt);
  attempts_.back().send_time = pool_.get_time();
  if (is_timed(attempt)) ++node_.outstanding_count;
  if (attempts_.size() == 1) start_waiting();
  return output_;
}

void Upstream::start_waiting() {
  start_time_ = pool_.get_time();
  is_late_ = false;
  if (attempts_.empty() || !is_receiving_) return check_timer_.cancel();
  const Attempt& first = attempts_.front();
  schedule_check(start_time_ + (is_timed(first) ? pool_.balancer_.get_hedge_delay(first.latency_class)
                                                : kMinStallDuration + node_.round_trip_time));
}

void Upstream::schedule_check(TimePoint time) {
  check_timer_.start(time, [this, time] { check_progress(pool_.update_time() - time); });
}

void Upstream::check_progress(Duration pause_duration) {
  const TimePoint now = pool_.get_time();
  schedule_check(now + kCheckInterval);
  // The time for which this thread was paused is no stall: replies may be waiting in its sockets.
  if (pause_duration > kCheckInterval) start_time_ = std::min(start_time_ + pause_duration, now);
  if (is_timed(attempts_.front()) && !std::exchange(is_late_, true)) {
    if (was_connected() && attempts_.front().latency_class <= LatencyClass::kSmall)
      pool_.balancer_.penalize_node(node_);
    pool_.directory_.suspect_silence(node_, now);
    if (link_.get_steady_time() < start_time_) link_.record_late_reply();
  }
  const Duration idle_time = was_connected() ? now - start_time_ - node_.round_trip_time : Duration();
  if (is_late_ || idle_time >= kMinStallDuration) owner_->handle_delay(*this, idle_time);
}

void Upstream::flush_output() {
  if (output_.empty() || !link_.is_connected()) return;
  while (const size_t byte_count = std::min({output_.size() - output_offset_, send_credit_bytes_, kMaxFrameBytes})) {
    link_.send_frame({FrameType::kData, id_, 0, std::string_view(output_).substr(output_offset_, byte_count)});
    last_frame_offset_ = std::exchange(sent_bytes_, sent_bytes_ + byte_count);
    link_end_offset_ = link_.get_output_offset();
    output_offset_ += byte_count;
    send_credit_bytes_ -= byte_count;
  }
  if (output_offset_ >= output_.size() / 2) output_.erase(0, std::exchange(output_offset_, 0));
  if (output_.empty()) clear_buffer(output_);
}

bool Upstream::was_connected() const { return link_.is_connected() && max_received_bytes_ > bind_offset_; }

bool Upstream::is_draining() const { return link_.is_draining(); }

bool Upstream::has_received_noauth() const { return has_received_noauth_ || is_error(incomplete_reply_, "NOAUTH"); }

bool Upstream::is_receiving_replies() const {
  return !scanner_.is_complete() || receive_time_ > pool_.get_time() - kMinStallDuration;
}

bool Upstream::has_low_latency(const Attempt& attempt) const {
  return !was_held_back_ && pool_.get_time() - attempt.send_time <= kMaxTransitDelay + node_.round_trip_time;
}

bool Upstream::is_flow_steady(const Attempt& attempt) const {
  // A partition or a pause can have delayed the reply to any attempt that was outstanding during the gap.
  const bool spans_gap = attempt.send_time < gap_end_time_;
  return !was_held_back_ && !spans_gap && pool_.get_time() - link_.get_steady_time() <= kMaxTransitDelay;
}

void Upstream::set_receiving(bool is_receiving) {
  was_held_back_ = !is_receiving || (was_held_back_ && !attempts_.empty());
  if (std::exchange(is_receiving_, is_receiving) == is_receiving) return;
  extend_window();
  start_waiting();
}

void Upstream::extend_window() {
  if (!is_receiving_ || is_closed_) return;
  if (const size_t increment_bytes = window_.take_increment(0, link_.max_window_bytes_)) {
    link_.send_frame({FrameType::kWindow, id_, increment_bytes});
  }
}

void Upstream::report_progress(size_t byte_count) {
  if (!is_receiving_ && !attempts_.empty() && byte_count > 0) link_.send_frame({FrameType::kProgress, id_, byte_count});
}

void Upstream::set_client_host(std::string_view host) { link_.send_frame({FrameType::kClientHost, id_, 0, host}); }

void Upstream::shorten_waits() { link_.send_frame({FrameType::kShortenWaits, id_}); }

void Upstream::release() {
  // A node can refuse a request before it has received all of it.
  if (is_closed_ || !is_reusable_ || !attempts_.empty() || !output_.empty() || link_.is_draining()) return close();
  owner_ = nullptr;
  set_receiving(true);
  link_.return_upstream(*this);
}

void Upstream::close() {
  owner_ = nullptr;
  // The attempt has taken at least this long, and the estimate must not depend on the quick ones alone.
  if (is_late_ && !attempts_.empty() && is_timed(attempts_.front()) && was_connected()) {
    pool_.balancer_.record_latency(node_, attempts_.front().latency_class, pool_.get_time() - start_time_,
                                   pool_.get_time());
  }
  node_.outstanding_count -= static_cast<size_t>(std::ranges::count_if(attempts_, is_timed));
  attempts_.clear();
  check_timer_.cancel();
  if (!std::exchange(is_closed_, true)) link_.remove_upstream(*this);
}

void Upstream::receive_frame(const Frame& frame) {
  const TimePoint now = pool_.update_time();
  Owner* owner = owner_;
  std::string completed_reply;
  if (frame.type == FrameType::kClose || frame.type == FrameType::kRefuse) {
    max_received_bytes_ = frame.number;
    return fail(frame.type == FrameType::kClose ? Failure::kLost : Failure::kLoginRefused);
  }
  if (frame.type == FrameType::kWindow) {
    send_credit_bytes_ += std::min<uint64_t>(frame.number, kMaxWindowBytes);
    if (output_.empty()) return;
    flush_output();
    // A stream that transmits a large request is not stalled.
    if (!attempts_.empty() && !is_timed(attempts_.front())) start_time_ = now;
  } else if (frame.type == FrameType::kReplySize) {
    announced_bytes_ = std::min<uint64_t>(frame.number, kMaxBufferedReplyBytes);
  } else if (frame.type == FrameType::kData) {
    announced_bytes_ -= std::min(announced_bytes_, frame.bytes.size());
    const TimePoint due_time = attempts_.empty() ? now : attempts_.front().send_time + node_.round_trip_time;
    if (now - std::max(std::exchange(receive_time_, now), due_time) > kMaxTransitDelay) gap_end_time_ = now;
    if (!window_.try_receive_bytes(frame.bytes.size()) || !receive_replies(frame.bytes, completed_reply)) {
      fail(Failure::kLost);
    }
  }
  if (owner != nullptr) owner->resume_session();
  extend_window();
}

bool Upstream::receive_replies(std::string_view bytes, std::string& completed_reply) {
  while (!bytes.empty()) {
    if (attempts_.empty()) return false;
    if (scanner_.is_complete()) {
      scanner_.start_reply(attempts_.front().reply_count);
      is_skipping_reply_ = !owner_->needs_reply(attempts_.front());
      is_error_reply_ = is_error(bytes);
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
  start_waiting();
  return true;
}

void Upstream::finish_attempt(std::string_view reply) {
  const Attempt attempt = attempts_.front();
  remove_first_element(attempts_);
  // Replies that arrive together are one sample. A quick refusal must not make a node look fast.
  const Duration latency = receive_time_ - std::exchange(start_time_, receive_time_);
  if (attempt.latency_class >= LatencyClass::kProof && latency >= kMinStallDuration) wait_end_time_ = receive_time_;
  if (is_timed(attempt)) {
    --node_.outstanding_count;
    node_.limit.count_reply();
    if (!is_error_reply_ && latency > 0s)
      pool_.balancer_.record_latency(node_, attempt.latency_class, latency, receive_time_);
    if (!is_error_reply_ && attempt.latency_class <= LatencyClass::kSmall && !was_held_back_) {
      const Duration delay = get_delay(attempt) - 2 * pool_.turn_duration_;
      node_.limit.record_delay(link_.is_saturated_ ? delay : 0s, node_.outstanding_count, receive_time_);
    }
  }
  if (is_error(reply, "NOAUTH")) {
    has_received_noauth_ = true;
    is_reusable_ = false;
    link_.log_out(handle_);
  }
  owner_->receive_reply(*this, attempt, reply);
}

void Upstream::record_link_loss(uint64_t transmitted_offset) {
  // The node passes on only whole frames.
  if (link_end_offset_ > transmitted_offset) max_received_bytes_ = last_frame_offset_;
}

void Upstream::fail(Failure failure) {
  if (failure >= Failure::kLost) is_reusable_ = false;
  if (owner_ != nullptr) owner_->handle_failure(*this, failure);
  if (owner_ == nullptr && failure >= Failure::kLost) close();
}

}  // namespace fstore::router
