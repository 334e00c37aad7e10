#pragma once

#include <atomic>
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
#include "cluster/primary/primary.h"
#include "cluster/replication/follower.h"
#include "engine/prewarm/hot_set_saver.h"
#include "engine/prewarm/prewarmer.h"
#include "storage/metadata/store_checker.h"

namespace fstore {

enum class StartupRole : uint8_t {
  kFollower,   // Never becomes the primary.
  kCacheOnly,  // A follower that holds packs for its peers, without the log. It needs a disk, and serves no reads.
  kPromotableFollower,  // Takes over when the primary fails, or on request.
  kPrimary,             // Also creates the database, and takes over at once unless the recorded primary is running.
};

struct NodeOptions {
  [[nodiscard]] bool is_promotable() const {
    return role == StartupRole::kPromotableFollower || role == StartupRole::kPrimary;
  }

  StartupRole role = StartupRole::kFollower;
  std::string advertise_address;
  size_t memory_cache_bytes = kGiB;  // Bounds the whole heap, or without NodeEnvironment::heap the page cache only.
  size_t client_memory_bytes = kGiB;
  std::shared_ptr<TenantRegistry> tenants = std::make_shared<TenantRegistry>();
  Duration failover_timeout = 1500ms;
  // A lower bound of every primary's retention. A follower knows only that it exceeds its own snapshot timeout.
  Duration min_retention = 30s;
  SliceOptions slices;
  StoredFormat new_database_format = kNewestStoredFormat;
  KeyNamespace new_database_key_namespace;
  Duration new_database_history_window{};
  DiskCacheOptions disk_cache;  // Unused without NodeEnvironment::disk.
  bool is_peer_hedging_enabled = true;
  MembershipOptions membership;
  PrimaryOptions primary;
  uint64_t random_seed = 0;  // Must differ between all starts of all nodes.
};

// Everything that a node uses of the outside world. The executors may be the same.
struct NodeEnvironment {
  ObjectStore& store;
  Transport& transport;
  Executor& control;            // The log, freshness and changes of role.
  Executor& fetch;              // Readers' cache misses.
  Executor& adoption;           // Adoption's first phase.
  Executor& checkpoint;         // Checkpoints and garbage collection, on the primary.
  Executor& warm = checkpoint;  // Background fetches, fills of the disk, prewarming, and freeing retired memory.
  DiskDevice* disk = nullptr;
  Heap* heap = nullptr;
  std::vector<Executor*> readers;  // Client sessions, and the page reads of peers.
  DiskDevice* hot_page_disk = nullptr;
  HotPageOptions hot_pages;
  Status unused_hot_page_status;  // An error if those of an earlier process could not be deleted.
};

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
  // it has taken over.
  Future<Status> drain();
  // Thread-safe. See SharedCache.
  Future<Status> hand_over_packs() { return shared_cache_.hand_over_packs(); }

  Engine& get_engine() override { return engine_; }
  Reclaimer& get_reclaimer() override { return reclaimer_; }
  PageFetcher& get_page_fetcher() override { return fetcher_; }
  MemoryAccount& get_client_memory() override { return client_memory_; }
  TenantRegistry& get_tenants() override { return *options_.tenants; }
  [[nodiscard]] NodeStatus get_status() const override;
  void request_freshness(TimePoint time) override { freshness_.request_proof(time); }
  Future<WriteResult> submit_write(ClientId client, Transaction transaction, Term term, TimePoint start_time) override;
  Future<Status> promote() override;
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
  Task<> run_roles();
  Task<bool> is_recorded_primary_absent();
  Task<> wait_for_takeover_reason(const Follower& follower);
  // Waits until this node has read the log to its end, and fails if it cannot read the stored catalog or list the log.
  // A node that claimed the term without either would displace one that has them in memory.
  Task<Status> prepare_takeover();
  Task<> check_catalog(Promise<Status> promise);
  // Proves the freshness of a starting primary, which has no Follower, once its takeover is delayed by store errors.
  Task<> serve_reads_during_failing_start();
  Task<Result<Leadership>> acquire_leadership();
  Task<> serve_as_primary(Leadership leadership);
  // Called when another node has taken the term that this one held or tried to claim.
  void yield_to_successor();
  Task<> wait_for_promotion(Promise<Status> promise);
  Task<> finish_writes(Promise<Status> promise);
  Task<> run_challenge(Challenge challenge, Promise<ChallengeResponse> promise);
  // Passes the channel to the component that its first message is for.
  Task<> dispatch_channel(std::unique_ptr<Channel> channel);
  Task<> record_verified_primaries();
  Task<> reclaim_memory();
  Task<> refuse_write(Promise<WriteResult> promise, TimePoint start_time);
  [[nodiscard]] bool is_primary_about_to_be_known() const;
  [[nodiscard]] WriteResult get_write_refusal() const;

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
  Replica replica_;
  std::atomic<bool> is_primary_ = false;
  Prewarmer prewarmer_;
  HotSetSaver hot_set_saver_;
  std::optional<uint64_t> cached_checkpoint_id_;  // With StartupRole::kCacheOnly.
  std::unique_ptr<HotPageSaver> hot_page_saver_;  // May be null.
  CacheEraser cache_eraser_;

  // Used on the control executor.
  LogTailer tailer_;
  StoreChecker store_checker_;
  ChallengeResponder responder_;
  PrimaryVerifier primary_verifier_;
  std::optional<Follower> follower_;
  std::optional<LogPublisher> publisher_;
  FairSemaphore log_capacity_{"the log", kLogCapacityBytes};  // Its statistics outlast a term.
  std::optional<Primary> primary_;
  size_t promotion_request_count_ = 0;
  bool is_switchover_due_ = false;  // Once per promotion, so that failing attempts do not keep writes suspended.
  TimePoint last_write_refusal_time_ = kDistantPast;
  Term initial_term_ = 0;
  uint64_t lost_term_count_ = 0;
  Status preparation_status_;  // Of the last takeover, since the last PROMOTE.
  bool is_draining_ = false;
  Duration first_contact_timeout_;
  Signal role_changed_;
  TaskGroup control_tasks_;

  TaskGroup adoption_tasks_;
  TaskGroup checkpoint_tasks_;
  TaskGroup warm_tasks_;
};

}  // namespace fstore
