#include "cluster/primary/log_publisher.h"

#include <algorithm>
#include "storage/metadata/format_upgrade.h"

namespace fstore {
namespace {

constexpr size_t kMaxRecentBytes = 32 * kMiB;
constexpr size_t kMaxRecentSegmentCount = 4096;
constexpr size_t kBatchOverheadBytes = 128;
constexpr size_t kMaxUnsentBytes = 16 * kMiB;
constexpr Duration kSubscriberTimeout = 5s;
// Longer than an attempt that gets no reply.
constexpr Duration kMaxReportedReadFailureAge = 30s;

uint64_t get_age_ms(TimePoint time) { return std::max<int64_t>(0, to_milliseconds(get_current_time() - time)); }

}  // namespace

bool LogPublisher::Subscriber::has_capacity() const { return channel->get_unsent_bytes() < kMaxUnsentBytes; }

LogPublisher::LogPublisher(const Replica& replica, ChallengeResponder& responder, Term term,
                           const MembershipOptions& membership)
    : replica_(replica),
      responder_(responder),
      term_(term),
      coordinator_(membership, replica.store, may_have_unrecorded_disks(*replica.roots.get_newest_root())) {
  tasks_.spawn(send_heartbeats());
  tasks_.spawn(send_roots());
}

void LogPublisher::add_subscriber(std::unique_ptr<Channel> channel, SharedBytes first_message) {
  tasks_.spawn(serve_subscriber(std::move(channel), std::move(first_message)));
}

std::vector<SubscriberInfo> LogPublisher::list_subscribers() const {
  std::vector<SubscriberInfo> subscribers;
  for (const auto& subscriber : subscribers_) {
    if (!subscriber->is_streaming()) continue;
    subscribers.push_back({subscriber->address, subscriber->hello.node_id, subscriber->hello.newest_stored_format,
                           subscriber->first_sequence == StartStream::kNoLog, subscriber->hello.max_overlay_bytes});
  }
  return subscribers;
}

uint64_t LogPublisher::get_max_overlay_bytes() const {
  uint64_t byte_count = UINT64_MAX;
  for (const auto& subscriber : subscribers_) {
    if (subscriber->is_streaming()) byte_count = std::min(byte_count, subscriber->hello.max_overlay_bytes);
  }
  return byte_count;
}

void LogPublisher::record_log_write(Duration duration) {
  log_write_duration_ = duration;
  coordinator_.record_log_write(duration);
}

void LogPublisher::publish_segment(const Segment& segment) {
  progress_time_ = get_current_time();
  recent_batches_.push_back({segment.header.slot.sequence, segment.bytes});
  recent_bytes_ += segment.bytes->size() + kBatchOverheadBytes;
  for (const auto& subscriber : subscribers_) send_updates(*subscriber);
  discard_old_batches();
}

void LogPublisher::discard_old_batches() {
  const uint64_t sequence = recent_batches_.back().sequence;
  while (recent_batches_.size() > 1 &&
         (recent_bytes_ > kMaxRecentBytes || sequence - recent_batches_.front().sequence >= kMaxRecentSegmentCount)) {
    recent_bytes_ -= recent_batches_.front().bytes->size() + kBatchOverheadBytes;
    recent_batches_.pop_front();
    ++first_index_;
  }
}

Task<> LogPublisher::serve_subscriber(std::unique_ptr<Channel> channel, SharedBytes first_message) {
  const Result<Subscribe> subscribe = decode_message<Subscribe>(*first_message);
  if (!subscribe || subscribe->database_id != replica_.roots.get_newest_root()->database_id) co_return;

  const auto entry = subscribers_.insert(subscribers_.end(), std::make_shared<Subscriber>());
  Subscriber& subscriber = **entry;
  subscriber.channel = std::move(channel);
  subscriber.address = subscribe->address;
  subscriber.next_index = first_index_ + recent_batches_.size();
  subscriber.channel->send_message(
      encode_message(Hello{responder_.get_node_id(), kNewestStoredFormat, FollowerMessages::list_types()}));
  subscriber.send_message(make_heartbeat());
  send_updates(subscriber);
  std::ignore = co_await receive_messages(subscriber);
  subscribers_.erase(entry);
}

Task<Status> LogPublisher::receive_messages(Subscriber& subscriber) {
  while (true) {
    const Result<SharedBytes> bytes = co_await subscriber.channel->receive_message(kSubscriberTimeout);
    FSTORE_CO_RETURN_IF_ERROR(bytes);
    FSTORE_CO_RETURN_IF_ERROR(
        FollowerMessages::dispatch_message(**bytes, [&](const auto& message) { handle_message(subscriber, message); }));
  }
}

void LogPublisher::handle_message(Subscriber& subscriber, const ChallengeRequest& request) {
  if (subscriber.challenge.get_task_count() == 0) subscriber.challenge.spawn(answer_challenge(subscriber, request));
}

Task<> LogPublisher::answer_challenge(Subscriber& subscriber, Challenge challenge) {
  subscriber.send_message(ChallengeReply{co_await responder_.answer_challenge(challenge)});
}

void LogPublisher::handle_message(Subscriber& subscriber, const StartStream& start) {
  subscriber.first_sequence = start.next_sequence;
  const auto first = std::ranges::lower_bound(recent_batches_, start.next_sequence, {}, &RecentBatch::sequence);
  subscriber.next_index = first_index_ + (first - recent_batches_.begin());
  // A node can continue with the next slot if it has all batches of its own.
  if (first != recent_batches_.end() && first->sequence > start.next_sequence + 1) {
    subscriber.next_index = first_index_ + recent_batches_.size() - 1;
  }
  subscriber.root_version = 0;  // The follower has ignored the roots so far.
  subscriber.cache_session.emplace(coordinator_, [&subscriber](SharedBytes bytes) {
    if (subscriber.has_capacity()) subscriber.channel->send_message(std::move(bytes));
  });
  send_updates(subscriber);
}

void LogPublisher::handle_message(Subscriber& subscriber, const Probe& probe) {
  if (subscriber.is_streaming()) probe_time_ = get_current_time();
  if (verifier_ == nullptr) return;
  verifier_->answer_probe(probe, [weak_subscriber = subscriber.weak_from_this()](const ProbeReply& reply) {
    if (const auto receiver = weak_subscriber.lock()) receiver->send_message(reply);
  });
}

void LogPublisher::handle_message(Subscriber& subscriber, const PositionRequest& request) {
  const std::optional<PositionReply> reply = verifier_ != nullptr ? verifier_->report_positions(request) : std::nullopt;
  if (!reply) return handle_message(subscriber, Probe{request.send_time, /*is_urgent=*/true});
  if (subscriber.is_streaming()) probe_time_ = get_current_time();
  subscriber.send_message(*reply);
}

void LogPublisher::handle_message(Subscriber& subscriber, const SwitchoverRequest& /*request*/) {
  if (subscriber.is_streaming()) switchover_request_time_ = get_current_time();
}

// A sender that is not streaming may belong to a duplicate of the database.
void LogPublisher::handle_message(Subscriber& sender, const SuccessorReport& report) {
  if (!sender.is_streaming() || report.term <= term_) return;
  replica_.freshness.record_successor_report(report.term);
  for (const auto& subscriber : subscribers_) subscriber->send_message(report);
}

void LogPublisher::announce_suspended_writes(bool is_stopping) {
  for (const auto& subscriber : subscribers_) subscriber->send_message(WritesSuspended{term_, is_stopping});
}

Task<> LogPublisher::send_heartbeats() {
  while (true) {
    co_await sleep_for(kHeartbeatInterval);
    const Heartbeat heartbeat = make_heartbeat();
    for (const auto& subscriber : subscribers_) {
      subscriber->send_message(heartbeat);
      send_updates(*subscriber);
    }
  }
}

Task<> LogPublisher::send_roots() {
  for (Signal& changed = replica_.roots.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    for (const auto& subscriber : subscribers_) send_updates(*subscriber);
    co_await changed.wait_for_change(generation);
  }
}

Heartbeat LogPublisher::make_heartbeat() const {
  Heartbeat heartbeat{
      term_, get_age_ms(std::max(replica_.roots.get_last_read_time(), replica_.freshness.get_confirmation_time()))};
  heartbeat.stored_sequence = stored_sequence_;
  heartbeat.stored_position = replica_.engine.get_stored_position();
  heartbeat.last_commit_ms = to_milliseconds(log_write_duration_);
  TimePoint stall_time = writer_ ? writer_->get_appender().find_stall_time().value_or(kNoDeadline) : progress_time_;
  // A trial that wrote less than the stalled uploads would pass on a store that is slow for all nodes.
  if (stall_time <= get_current_time()) heartbeat.commit_bytes = replica_.errors.get_log_upload_bytes();
  if (const std::optional<PendingLogWrite> write = writer_ ? writer_->get_oldest_write() : std::nullopt) {
    stall_time = std::min(stall_time, std::max(write->start_time, progress_time_));
    heartbeat.commit_bytes = std::max<uint64_t>(heartbeat.commit_bytes, write->byte_count);
  }
  // A full store may have room for a trial, and has no more room for another primary.
  stall_time = std::max(stall_time, replica_.errors.get_last_store_full_time());
  heartbeat.commit_stall_ms = get_age_ms(std::min(stall_time, get_current_time()));
  if (const std::optional<UploadStall> stall = replica_.errors.find_upload_stall()) {
    heartbeat.checkpoint_stall_ms = get_age_ms(get_current_time() - stall->duration);
    heartbeat.checkpoint_bytes = stall->byte_count;
  }
  Duration longest{};
  for (const ReadFailure& failure : replica_.store.list_read_failures()) {
    if (!Heartbeat::is_reportable_key(failure.key) || failure.last_time - failure.first_time <= longest ||
        get_current_time() - failure.last_time > kMaxReportedReadFailureAge) {
      continue;
    }
    longest = failure.last_time - failure.first_time;
    heartbeat.read_key = failure.key;
    heartbeat.read_offset = failure.range.value_or(ByteRange()).offset;
    heartbeat.read_length = failure.range.value_or(ByteRange()).length;
    heartbeat.first_read_age_ms = get_age_ms(failure.first_time);
    heartbeat.last_read_age_ms = get_age_ms(failure.last_time);
  }
  return heartbeat;
}

void LogPublisher::send_updates(Subscriber& subscriber) {
  const uint64_t end_index = first_index_ + recent_batches_.size();
  while (subscriber.next_index < end_index && subscriber.has_capacity()) {
    // A subscriber that has fallen out of the buffer gets only the newest batch, which shows it the gap.
    if (subscriber.next_index < first_index_) subscriber.next_index = end_index - 1;
    const RecentBatch& batch = recent_batches_[subscriber.next_index++ - first_index_];
    if (batch.sequence >= subscriber.first_sequence) subscriber.channel->send_message(batch.bytes);
  }
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (root->version > subscriber.root_version && subscriber.has_capacity()) {
    subscriber.root_version = root->version;
    subscriber.channel->send_message(share_bytes(encode_object(*root)));
  }
}

}  // namespace fstore
