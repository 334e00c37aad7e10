#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <tuple>

#include "cache/fetch/latency_estimator.h"
#include "cache/fetch/range_reader.h"
#include "cache/peer/batch_delay.h"
#include "cache/peer/member.h"
#include "cache/peer/peer_connector.h"

namespace fstore {

// Written by one executor. See PeerStatistics.
struct alignas(64) PeerCounters {
  std::atomic<uint64_t> connection_count = 0;
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<uint64_t> absent_count = 0;
  std::atomic<uint64_t> error_count = 0;
};

// One executor's persistent connection to one peer. It reconnects by itself.
class PeerLink final : public RangeReader {
 public:
  // Called on the executor.
  PeerLink(const PeerEnvironment& environment, ChannelKind kind, const Member& member, PeerCounters& counters);

  // Thread-safe, like the next one.
  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] HistogramCounts get_latencies() const { return latencies_.get_counts(); }

  [[nodiscard]] PageTier get_tier() const override { return PageTier::kPeer; }
  // The recent latency, or the age of the oldest pending request if that is higher.
  [[nodiscard]] std::optional<Duration> estimate_latency(TimePoint now) const override;
  void start_read(RangeRead& read) override;
  [[nodiscard]] bool has_delayed_batch() const override { return channel_ && channel_->has_delayed_batch(); }
  void start_probe(PackId pack, ByteRange range, TimePoint now) override;

  // See PeerClient.
  Task<Result<SharedBytes>> read_chunks(PackId pack, ByteRange range, RequestContext request);

  // Fails the pending reads, and never connects again.
  void close();

 private:
  // Reads with equal keys share a request. With the tenant and the flag, none waits or is refused for another's load.
  using SharingKey = std::tuple<PackId, uint64_t /*offset*/, uint64_t /*length*/, TenantId, bool /*is_sheddable*/>;

  struct PendingRequest {
    [[nodiscard]] bool accepts_reply(const PeerReplyHeader& header) const;

    TimePoint send_time;
    uint32_t length = 0;
    bool has_page_key = false;
    bool is_answered = false;
    RangeReadList reads;  // Empty for a probe, and once the reads are cancelled.
    std::optional<SharingKey> sharing_key;
  };

  // The first attempt to connect has begun recently, so a read may wait for it.
  [[nodiscard]] bool is_connecting(TimePoint now) const;
  // For how long requests have been pending without any reply.
  [[nodiscard]] Duration get_silence(TimePoint now) const;
  PendingRequest& send_request(PeerRequest request, TimePoint now);
  Task<> forward_chunks(RangeRead& read);
  Task<> maintain_connection();
  // Returns once the connection should be replaced.
  Task<> monitor_replies(const Future<Status>& end);
  Task<Status> receive_replies();
  Status deliver_replies(std::string_view records);
  void finish_request(PendingRequest& request, PeerOutcome outcome, std::string_view bytes, TimePoint now);
  void finish_read(RangeRead& read, RangeOutcome outcome, std::string_view bytes, TimePoint now);
  void record_failure(TimePoint now);
  void disconnect();

  PeerConnector connector_;
  const std::string address_;
  const Duration check_interval_;
  PeerCounters& counters_;
  const TimePoint creation_time_ = get_current_time();
  Signal attempt_ended_;

  std::shared_ptr<BatchingChannel> channel_;  // Set while the peer has accepted this node, and uses its store.
  std::deque<PendingRequest> pending_;        // By id. The first is not answered.
  uint64_t first_pending_id_ = 0;
  boost::unordered_flat_map<SharingKey, PendingRequest*> shared_requests_;  // The unanswered ones for single pages.
  LatencyEstimator latency_;
  std::optional<BatchDelay> batch_delay_;  // For clients' reads.
  DurationHistogram latencies_;
  TimePoint last_reply_time_ = kDistantPast;
  bool is_silent_ = false;  // Its reads have failed for lack of replies.
  bool is_monitoring_ = false;
  Signal monitoring_needed_;
  std::list<RangeReadList> chunked_reads_;  // One for each call of forward_chunks().
  TaskGroup tasks_;
};

}  // namespace fstore
