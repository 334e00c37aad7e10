#include "cluster/primary/log_publisher.h"

#include <algorithm>
#include "storage/metadata/format_upgrade.h"

namespace fstore {
namespace {

constexpr size_t kMaxRecentBytes = 32 * kMiB;
constexpr size_t kMaxRecentSegmentCount = 4096;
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
                           subscriber->next_sequence == StartStream::kNoLog});
  }
  return subscribers;
}

void LogPublisher::record_log_write(Duration duration) {
  log_write_duration_ = duration;
  coordinator_.record_log_write(duration);
}

void LogPublisher::publish_segment(const Segment& segment) {
  progress_time_ = get_current_time();
  recent_segments_.push_back(segment.bytes);
  recent_bytes_ += segment.bytes->size();
  end_sequence_ = segment.header.slot.sequence + 1;
  for (const auto& subscriber : subscribers_) send_updates(*subscriber);
  while (recent_segments_.size() > 1 &&
         (recent_bytes_ > kMaxRecentBytes || recent_segments_.size() > kMaxRecentSegmentCount)) {
    recent_bytes_ -= recent_segments_.front()->size();
    recent_segments_.pop_front();
  }
}

Task<> LogPublisher::serve_subscriber(std::unique_ptr<Channel> channel, SharedBytes first_message) {
  const Result<Subscribe> subscribe = decode_message<Subscribe>(*first_message);
  if (!subscribe || subscribe->database_id != replica_.roots.get_newest_root()->database_id) co_return;

  const auto entry = subscribers_.insert(subscribers_.end(), std::make_shared<Subscriber>());
  Subscriber& subscriber = **entry;
  subscriber.channel = std::move(channel);
  subscriber.address = subscribe->address;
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
  subscriber.next_sequence = start.next_sequence;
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
  Heartbeat heartbeat{term_, get_age_ms(replica_.roots.get_last_read_time())};
  heartbeat.last_commit_ms = to_milliseconds(log_write_duration_);
  if (writer_ == nullptr) {
    heartbeat.commit_stall_ms = get_age_ms(progress_time_);
  } else if (const std::optional<PendingLogWrite> write = writer_->get_oldest_write()) {
    heartbeat.commit_stall_ms = get_age_ms(std::max(write->start_time, progress_time_));
    heartbeat.commit_bytes = write->byte_count;
  }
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
  while (subscriber.next_sequence < end_sequence_ && subscriber.has_capacity()) {
    // A subscriber that has fallen out of the buffer gets only the newest segment, which shows it the gap.
    if (end_sequence_ - subscriber.next_sequence > recent_segments_.size())
      subscriber.next_sequence = end_sequence_ - 1;
    subscriber.channel->send_message(
        recent_segments_[recent_segments_.size() - (end_sequence_ - subscriber.next_sequence++)]);
  }
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (root->version > subscriber.root_version && subscriber.has_capacity()) {
    subscriber.root_version = root->version;
    subscriber.channel->send_message(share_bytes(encode_object(*root)));
  }
}

}  // namespace fstore
