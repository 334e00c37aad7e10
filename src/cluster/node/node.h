#pragma once

#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "cache/memory/memory_limiter.h"
#include "cache/peer/peer_server.h"
#include "cache/peer/peer_source.h"
#include "cluster/membership/shared_cache.h"
#include "cluster/node/cache_eraser.h"
#include "cluster/node/node_api.h"
#include "cluster/node/role_driver.h"
#include "cluster/node/write_inbox.h"
#include "engine/feed/change_feed.h"
#include "engine/prewarm/hot_set_saver.h"
#include "engine/prewarm/prewarmer.h"

namespace fstore {

// One member of the cluster, without its client connections. It starts no threads. It is destroyed after its
// executors have stopped for good, which is equivalent to a crash.
class Node final : public NodeApi {
 public:
  Node(NodeOptions options, const NodeEnvironment& environment);

  // Thread-safe, like the next two.
  void start();
  // Completes if the node cannot go on, such as on a prefix that holds something else. It has one consumer.
  [[nodiscard]] Future<Error> get_fatal_error() const { return errors_.get_fatal_error(); }
  // Refuses further writes and takeovers. Completes when all earlier writes have replies and, if a follower is willing,
  // it has taken over. It also waits for check_log_is_stored() while the stored log advances, and has its result.
  Future<Status> drain();
  // Thread-safe. Fails while log nodes may hold the only copy of writes that this node has acknowledged or taken over.
  [[nodiscard]] Status check_log_is_stored() const { return roles_.check_log_is_stored(); }
  // Thread-safe. See SharedCache.
  Future<Status> hand_over_packs() { return shared_cache_.hand_over_packs(); }

  Engine& get_engine() override { return engine_; }
  Reclaimer& get_reclaimer() override { return reclaimer_; }
  PageFetcher& get_page_fetcher() override { return fetcher_; }
  MemoryAccount& get_client_memory() override { return client_memory_; }
  TenantRegistry& get_tenants() override { return *options_.tenants; }
  [[nodiscard]] NodeStatus get_status() const override;
  void request_freshness(TimePoint time) override { freshness_.request_proof(time); }
  Future<WriteResult> submit_write(ClientId client, Transaction transaction, Term term, TimePoint start_time,
                                   Position token) override;
  Future<FeedBatch> read_changes(FeedRequest request) override { return feed_.read_changes(std::move(request)); }
  Future<Status> promote() override;
  void record_client_contact() override { roles_.record_client_contact(environment_.control.get_time()); }
  Future<ChallengeResponse> answer_challenge(Challenge challenge) override;
  Future<PurgeReply> submit_purge_request(PurgeRequest request) override;
  Executor& get_warm_executor() override { return environment_.warm; }
  void accept_peer(std::unique_ptr<Channel> channel, ChannelKind kind) override {
    peer_server_.accept_peer(std::move(channel), kind);
  }
  Executor& get_control_executor() override { return environment_.control; }
  void accept_subscriber(std::unique_ptr<Channel> channel) override;
  [[nodiscard]] std::vector<SubscriberInfo> list_subscribers() const override;

 private:
  // Passes the channel to the component that its first message is for.
  Task<> dispatch_channel(std::unique_ptr<Channel> channel);
  Task<> record_verified_primaries();
  Task<> reclaim_memory();

  NodeOptions options_;
  NodeEnvironment environment_;
  std::mt19937_64 random_;
  ErrorReporter errors_;
  RootTracker roots_;
  MemoryAccount client_memory_{options_.client_memory_bytes};
  Reclaimer reclaimer_;
  PageCache cache_;
  PlacementHolder placement_;
  PeerIdentity peer_identity_;
  PeerSource peer_source_;
  SharedCache shared_cache_;
  DiskCache* disk_cache_ = shared_cache_.get_disk();  // Null without a disk.
  PeerServer peer_server_;
  PageFetcher fetcher_;
  Engine engine_;
  Adopter adopter_;
  FreshnessSchedule freshness_;
  RecentSegments recent_segments_;
  ChangeFeed feed_;
  Replica replica_;
  Prewarmer prewarmer_;
  HotSetSaver hot_set_saver_;
  std::optional<uint64_t> cached_checkpoint_id_;  // With StartupRole::kCacheOnly.
  std::unique_ptr<HotPageSaver> hot_page_saver_;  // May be null.
  CacheEraser cache_eraser_;

  // Used on the control executor.
  ChallengeResponder responder_;
  PrimaryVerifier primary_verifier_;
  RoleDriver roles_;
  WriteInbox write_inbox_{environment_.control, engine_,
                          [this](ClientWrite write) { roles_.submit_write(std::move(write)); }};
  TaskGroup control_tasks_;

  TaskGroup adoption_tasks_;
  TaskGroup warm_tasks_;
};

}  // namespace fstore
