#include "cluster/primary/log_publisher.h"

#include <algorithm>

namespace fstore {
namespace {

constexpr size_t kMaxRecentBytes = 32 * kMiB;
constexpr size_t kMaxRecentSegmentCount = 4096;
constexpr size_t kMaxUnsentBytes = 16 * kMiB;
constexpr Duration kSubscriberTimeout = 5s;
constexpr Duration kMinReportedUploadStall = 3s;
// Several times the cost of the slowest operation, a schema change among a million tables.
constexpr Duration kMaxOperationTime = 20us;

uint64_t get_age_ms(TimePoint time) { return std::max<int64_t>(0, to_milliseconds(get_current_time() - time)); }

}  // namespace

bool LogPublisher::Subscriber::has_room() const { return channel->get_unsent_bytes() < kMaxUnsentBytes; }

void LogPublisher::Subscriber::send_if_room(SharedBytes message) const {
  if (has_room()) channel->send_message(std::move(message));
}

LogPublisher::LogPublisher(const Replica& replica, Term term) : replica_(replica), term_(term) {
  tasks_.spawn(send_heartbeats());
  tasks_.spawn(send_roots());
}

void LogPublisher::add_subscriber(std::unique_ptr<Channel> channel) {
  tasks_.spawn(serve_subscriber(std::move(channel)));
}

bool LogPublisher::has_subscriber(std::string_view address) const {
  return std::ranges::any_of(subscribers_, [&](const auto& subscriber) { return subscriber->address == address; });
}

std::vector<std::string> LogPublisher::list_subscribers() const {
  std::vector<std::string> addresses;
  for (const auto& subscriber : subscribers_) addresses.push_back(subscriber->address);
  return addresses;
}

void LogPublisher::publish_segment(const Segment& segment) {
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

void LogPublisher::announce_operations(size_t operation_count) {
  const Duration busy_time = static_cast<int64_t>(operation_count) * kMaxOperationTime;
  if (busy_time < kHeartbeatInterval) return;
  const SharedBytes heartbeat = encode_heartbeat(busy_time);
  for (const auto& subscriber : subscribers_) subscriber->send_if_room(heartbeat);
}

Task<> LogPublisher::serve_subscriber(std::unique_ptr<Channel> channel) {
  const Result<SharedBytes> message = co_await channel->receive_message(kSubscriberTimeout);
  if (!message) co_return;
  const Result<Subscribe> subscribe = decode_object<Subscribe>(**message);
  if (!subscribe || subscribe->database_id != replica_.roots.get_newest_root()->database_id) co_return;

  const auto entry = subscribers_.insert(
      subscribers_.end(),
      std::make_shared<Subscriber>(Subscriber{std::move(channel), subscribe->address, subscribe->next_sequence}));
  (*entry)->send_if_room(encode_heartbeat());
  send_updates(**entry);
  co_await receive_probes(*entry);
  subscribers_.erase(entry);
}

Task<> LogPublisher::receive_probes(std::shared_ptr<Subscriber> subscriber) {
  while (true) {
    const Result<SharedBytes> message = co_await subscriber->channel->receive_message(kSubscriberTimeout);
    const Result<Probe> probe = message.and_then([](const SharedBytes& bytes) { return decode_object<Probe>(*bytes); });
    if (!probe) co_return;
    if (verifier_ == nullptr) continue;
    verifier_->answer_probe(*probe, [weak_subscriber = std::weak_ptr(subscriber)](const ProbeReply& reply) {
      if (const auto receiver = weak_subscriber.lock()) receiver->send_if_room(encode_message(reply));
    });
  }
}

Task<> LogPublisher::send_heartbeats() {
  while (true) {
    co_await sleep_for(kHeartbeatInterval);
    const SharedBytes heartbeat = encode_heartbeat();
    for (const auto& subscriber : subscribers_) {
      subscriber->send_if_room(heartbeat);
      send_updates(*subscriber);
    }
    report_upload_stall();
  }
}

void LogPublisher::report_upload_stall() {
  const std::optional<UploadStall> stall = replica_.errors.find_upload_stall();
  if (!stall || stall->duration < kMinReportedUploadStall) return;
  const SharedBytes message = encode_message(
      StalledUpload{term_, static_cast<uint64_t>(to_milliseconds(stall->duration)), stall->byte_count, stall->is_pack});
  for (const auto& subscriber : subscribers_) subscriber->send_if_room(message);
}

Task<> LogPublisher::send_roots() {
  for (Signal& changed = replica_.roots.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    for (const auto& subscriber : subscribers_) send_updates(*subscriber);
    co_await changed.wait_for_change(generation);
  }
}

SharedBytes LogPublisher::encode_heartbeat(Duration busy_time) const {
  Heartbeat heartbeat{term_, get_age_ms(replica_.roots.get_last_read_time())};
  heartbeat.busy_ms = to_milliseconds(busy_time);
  if (const std::optional<PendingLogWrite> write = writer_ != nullptr ? writer_->get_oldest_write() : pending_seal_) {
    heartbeat.pending_write_ms = get_age_ms(write->start_time);
    heartbeat.pending_write_bytes = write->byte_count;
  }
  return encode_message(heartbeat);
}

void LogPublisher::send_updates(Subscriber& subscriber) {
  while (subscriber.next_sequence < end_sequence_ && subscriber.has_room()) {
    // A subscriber that has fallen out of the buffer gets only the newest segment, which shows it the gap.
    if (end_sequence_ - subscriber.next_sequence > recent_segments_.size())
      subscriber.next_sequence = end_sequence_ - 1;
    subscriber.channel->send_message(
        recent_segments_[recent_segments_.size() - (end_sequence_ - subscriber.next_sequence++)]);
  }
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (root->version > subscriber.root_version && subscriber.has_room()) {
    subscriber.root_version = root->version;
    subscriber.channel->send_message(encode_message(*root));
  }
}

}  // namespace fstore
