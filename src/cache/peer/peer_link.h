#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <set>

#include "cache/peer/member.h"
#include "cache/peer/peer_identity.h"
#include "cache/peer/peer_protocol.h"

namespace fstore {

// The members to which the latest attempt to connect has succeeded. Thread-safe.
class ReachableMembers {
 public:
  void set_reachable(MemberId id, bool is_reachable) {
    const MutexLock lock(mutex_);
    is_reachable ? void(ids_.insert(id)) : void(ids_.erase(id));
  }
  [[nodiscard]] bool contains(MemberId id) const {
    const MutexLock lock(mutex_);
    return ids_.contains(id);
  }

 private:
  mutable Mutex mutex_;
  std::set<MemberId> ids_ ABSL_GUARDED_BY(mutex_);
};

struct PeerEnvironment {
  Transport& transport;
  ObjectStore& store;
  const PeerIdentity& identity;
  std::shared_ptr<ReachableMembers> reachable = std::make_shared<ReachableMembers>();
};

// Written by one executor. See PeerStatistics.
struct alignas(64) PeerCounters {
  std::atomic<uint64_t> connection_count = 0;
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<uint64_t> hedge_count = 0;
  std::atomic<uint64_t> absent_count = 0;
  std::atomic<uint64_t> error_count = 0;
};

// Collects the replies to the requests of one read. Those that arrive after its destruction are discarded.
struct PeerReplies {
  struct Reply {
    uint64_t tag = 0;
    PeerOutcome outcome = PeerOutcome::kUnavailable;
    Duration latency{};
    std::string_view bytes;  // Of the requested length, if the outcome is kData.
    SharedBytes owner;
  };

  boost::container::small_vector<Reply, 2> replies;
  Signal arrived;
};

// One executor's persistent connection to one peer. It reconnects by itself.
class PeerLink {
 public:
  // Called on the executor.
  PeerLink(PeerEnvironment environment, ChannelKind kind, const Member& member, PeerCounters& counters);

  [[nodiscard]] const std::string& get_address() const { return address_; }
  // The peer has accepted this node, and uses its store.
  [[nodiscard]] bool is_connected() const { return channel_ != nullptr; }
  // Resumes once the first attempt to connect has ended, or at `deadline`.
  Signal::Awaiter wait_for_first_attempt(TimePoint deadline) { return attempt_ended_.wait_for_change(0, deadline); }
  // The recent latency, or the age of the oldest pending request if that is higher.
  [[nodiscard]] Duration estimate_latency(TimePoint now) const;
  // The latest reply had data. Otherwise the latency may not include the peer's disk.
  [[nodiscard]] bool is_delivering() const { return is_delivering_; }
  // For how long requests have been pending without any reply.
  [[nodiscard]] Duration get_silence(TimePoint now) const;

  // These require is_connected(). The reply is kUnavailable if the connection is lost.
  void send_request(PackId pack, ByteRange range, std::weak_ptr<PeerReplies> replies, uint64_t tag, TimePoint now);
  // Sends the request only to measure the latency, unless a request is pending or recent.
  void send_probe(PackId pack, ByteRange range, TimePoint now);

  // A reply failed verification. The link counts as slow until probes have been answered.
  void report_damage(const PageReference& page);
  // Fails the pending requests, and never connects again.
  void close();

 private:
  struct PendingRequest {
    TimePoint send_time;
    std::weak_ptr<PeerReplies> replies;
    uint64_t tag = 0;
    uint32_t length = 0;
    bool is_answered = false;
  };

  Task<> maintain_connection();
  Task<Result<std::unique_ptr<Channel>>> open_channel(bool may_challenge);
  Task<Result<PeerHelloReply>> exchange_hello(Channel& channel, bool requests_challenge);
  Task<Status> receive_replies();
  Status deliver_replies(const SharedBytes& message);
  void finish_request(PendingRequest& request, PeerReplies::Reply reply, TimePoint now);
  void record_latency(Duration latency);
  void disconnect();

  const PeerEnvironment environment_;
  const ChannelKind kind_;
  const MemberId member_id_;
  const std::string address_;
  PeerCounters& counters_;
  // The last processes at `address_` that have passed and failed a challenge.
  NodeId verified_id_ = 0;
  NodeId foreign_id_ = 0;
  Signal attempt_ended_;

  std::shared_ptr<BatchingChannel> channel_;
  std::deque<PendingRequest> pending_;  // By id. The first is not answered.
  uint64_t first_pending_id_ = 0;
  Duration average_latency_{};
  bool is_delivering_ = false;
  TimePoint last_send_time_ = kDistantPast;
  TimePoint last_reply_time_ = kDistantPast;
  TaskGroup tasks_;
};

}  // namespace fstore
