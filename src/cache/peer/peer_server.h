#pragma once

#include <atomic>

#include "cache/fetch/pack_reader.h"
#include "cache/peer/peer_identity.h"
#include "cache/peer/peer_protocol.h"
#include "cache/peer/peer_statistics.h"

namespace fstore {

// Answers peers from the local disk, on the executor that received the request. It never asks another source, and
// depends on no snapshot, so it also works while the node recovers or drains.
class PeerServer {
 public:
  // Thread-safe.
  using ChallengeHandler = absl::AnyInvocable<Future<ChallengeResponse>()>;

  // `disk` may be null.
  PeerServer(PackReader* disk, const PeerIdentity& identity, ChallengeHandler answer_challenge,
             std::span<Executor* const> readers, Executor& background);

  // Called on one of the executors, to which `channel` belongs.
  void accept_peer(std::unique_ptr<Channel> channel, ChannelKind kind);
  // Thread-safe. Sets the server's fields.
  void add_statistics(PeerStatistics& statistics) const;

 private:
  struct alignas(64) Worker {
    explicit Worker(Executor& worker_executor) : executor(worker_executor) {}
    void reserve_capacity(uint32_t length);
    void release_capacity(uint32_t length);

    Executor& executor;
    size_t pending_bytes = 0;      // Of the disk reads.
    TimePoint backlog_start_time;  // Since then, half of the capacity has been in use.
    // Background requests start in the order of their tickets. A connection holds one at a time, so all take turns.
    uint64_t next_ticket = 0;
    uint64_t current_ticket = 0;
    Signal capacity_changed;
    std::atomic<uint64_t> served_request_count = 0;
    std::atomic<uint64_t> served_bytes = 0;
    std::atomic<uint64_t> refused_request_count = 0;
    TaskGroup tasks;
  };
  using Connection = std::shared_ptr<BatchingChannel>;

  Task<> serve_connection(Worker& worker, Connection connection, Priority priority);
  Task<Status> verify_requester(Channel& channel);
  Task<Status> serve_requests(Worker& worker, const Connection& connection, Priority priority);
  static Task<> wait_for_capacity(Worker& worker, const BatchingChannel& connection);
  Task<> serve_request(Worker& worker, Connection connection, PeerRequest request, Priority priority);
  Task<> verify_page(Worker& worker, PageReference page);

  PackReader* disk_;
  const PeerIdentity& identity_;
  ChallengeHandler answer_challenge_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fstore
