#pragma once

#include <deque>
#include <list>
#include <memory>

#include "cluster/membership/cache_coordinator.h"
#include "cluster/primary/term_verifier.h"
#include "cluster/replication/subscriber_info.h"
#include "runtime/base/task_group.h"
#include "runtime/net/transport.h"

namespace fstore {

// The primary's end of the replication streams. It exists from the start of a takeover, so that other candidates hear
// its heartbeats.
//
// Subscribers share one bounded buffer of recent batches. A slow subscriber costs a bounded send queue; once it falls
// out of the buffer it sees a gap, which it fills from the store while the stream goes on.
class LogPublisher {
 public:
  LogPublisher(const Replica& replica, ChallengeResponder& responder, Term term, const MembershipOptions& membership);

  void add_subscriber(std::unique_ptr<Channel> channel, SharedBytes first_message);
  // Only those whose stream has started, which excludes those that use a copy of the store.
  [[nodiscard]] std::vector<SubscriberInfo> list_subscribers() const;
  // The lowest Hello::max_overlay_bytes among those.
  [[nodiscard]] uint64_t get_max_overlay_bytes() const;
  // When a subscriber whose stream has started last sent a probe.
  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }
  void record_takeover_progress() { progress_time_ = get_current_time(); }
  // Ends the takeover. Probes are ignored until then. Both arguments are destroyed first.
  void start_term(const LogWriter& writer, TermVerifier& verifier) {
    writer_ = &writer;
    verifier_ = &verifier;
  }
  CacheCoordinator& get_cache_coordinator() { return coordinator_; }
  // Sends it at once, and thus before any client learns its position. A read that names that position then needs no
  // takeover if this node fails.
  void publish_segment(const Segment& segment);
  void record_log_write(Duration duration);
  // The store has the slots before `sequence`, whose batches have committed on log nodes.
  void record_stored_sequence(uint64_t sequence) { stored_sequence_ = sequence; }
  [[nodiscard]] uint64_t get_stored_sequence() const { return stored_sequence_; }
  [[nodiscard]] Heartbeat make_heartbeat() const;
  [[nodiscard]] TimePoint get_switchover_request_time() const { return switchover_request_time_; }
  void announce_suspended_writes(bool is_stopping);

 private:
  struct Subscriber : std::enable_shared_from_this<Subscriber> {
    std::unique_ptr<Channel> channel;
    std::string address;
    Hello hello;
    uint64_t first_sequence = StartStream::kNoLog;
    uint64_t next_index = 0;  // Counts the batches of the term.
    uint64_t root_version = 0;
    std::optional<CacheCoordinator::Session> cache_session;  // From StartStream on.
    TaskGroup challenge;

    [[nodiscard]] bool is_streaming() const { return cache_session.has_value(); }
    [[nodiscard]] bool has_capacity() const;
    // Drops the message if the send queue is full, or if the subscriber does not know its type.
    template <typename Message>
    void send_message(const Message& message) const {
      if (has_capacity() && hello.accepts_message(Message::kType)) channel->send_message(encode_message(message));
    }
  };

  struct RecentBatch {
    uint64_t sequence = 0;
    SharedBytes bytes;
  };

  Task<> serve_subscriber(std::unique_ptr<Channel> channel, SharedBytes first_message);
  Task<Status> receive_messages(Subscriber& subscriber);
  static void handle_message(Subscriber& subscriber, const Hello& hello) { subscriber.hello = hello; }
  void handle_message(Subscriber& subscriber, const ChallengeRequest& request);
  void handle_message(Subscriber& subscriber, const StartStream& start);
  void handle_message(Subscriber& subscriber, const Probe& probe);
  void handle_message(Subscriber& subscriber, const PositionRequest& request);
  void handle_message(Subscriber& subscriber, const SwitchoverRequest& request);
  void handle_message(Subscriber& sender, const SuccessorReport& report);
  template <typename CacheMessage>
  static void handle_message(Subscriber& subscriber, const CacheMessage& message) {
    if (subscriber.cache_session) subscriber.cache_session->handle_message(message);
  }
  Task<> answer_challenge(Subscriber& subscriber, Challenge challenge);
  Task<> send_heartbeats();
  Task<> send_roots();
  void discard_old_batches();
  void send_updates(Subscriber& subscriber);

  Replica replica_;
  ChallengeResponder& responder_;
  Term term_;
  TimePoint progress_time_ = get_current_time();  // Of the takeover, and then of the last commit.
  Duration log_write_duration_{};
  const LogWriter* writer_ = nullptr;
  TermVerifier* verifier_ = nullptr;
  std::deque<RecentBatch> recent_batches_;
  uint64_t first_index_ = 0;  // Of recent_batches_.
  uint64_t stored_sequence_ = 0;
  size_t recent_bytes_ = 0;
  TimePoint probe_time_ = kDistantPast;
  TimePoint switchover_request_time_ = kDistantPast;
  CacheCoordinator coordinator_;
  std::list<std::shared_ptr<Subscriber>> subscribers_;
  TaskGroup tasks_;
};

}  // namespace fstore
