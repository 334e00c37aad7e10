#pragma once

#include <cmath>
#include <memory>
#include <string>
#include <vector>

#include "admission/memory_account.h"
#include "admission/tenant_registry.h"
#include "cache/disk/disk_statistics.h"
#include "cache/fetch/page_fetcher.h"
#include "cache/peer/peer_statistics.h"
#include "cache/peer/placement.h"
#include "cluster/checkpoint/purge_request.h"
#include "cluster/primary/write.h"
#include "cluster/replication/log_status.h"
#include "cluster/replication/subscriber_info.h"
#include "engine/core/engine.h"
#include "engine/feed/feed_request.h"
#include "runtime/base/future.h"
#include "runtime/net/transport.h"
#include "storage/metadata/history_policy.h"
#include "storage/object_store/object_store.h"

namespace fstore {

inline constexpr Term kAnyTerm = 0;

struct NodeStatus {
  // True if the node can serve its full load, or can gain nothing by waiting.
  [[nodiscard]] bool is_usable() const {
    return (is_warm || (disk.is_covered() && prewarm_progress >= 1)) && !is_loading_hot_pages;
  }
  // The share of its full load that a node can serve before it is usable. See journal/readiness.md.
  [[nodiscard]] double get_load_share() const {
    // An empty memory takes about four times the device reads of a full one.
    constexpr double kEmptyMemoryShare = 0.25;
    return std::lerp(kEmptyMemoryShare, 1.0, prewarm_progress) * (is_warm ? 1 : disk.get_covered_load_share());
  }
  // For the reply LOADING.
  [[nodiscard]] const char* get_loading_reason() const {
    return is_cache_only ? "the node runs with --cache-only, and serves no clients" : "the node is recovering";
  }

  bool is_primary = false;
  bool is_warm = false;
  double prewarm_progress = 0;  // Of the memory. It reaches 1 only at the end.
  Term term = 0;
  std::string primary_address;   // Empty unless the node at that address is known to be this database's.
  std::string last_store_error;  // Empty while the node reaches the store.
  StoreTraffic store_traffic;
  uint64_t database_id = 0;
  uint64_t claim_id = 0;                 // Root::primary_nonce of `term`.
  uint64_t newest_checkpoint_id = 0;     // Published, but not necessarily adopted.
  std::string recorded_primary_address;  // In the root. Another database may be using it.
  StoredFormat stored_format = StoredFormat::k1;
  HistoryStatus history;
  DiskCacheStatistics disk;
  std::shared_ptr<const Placement> placement = std::make_shared<const Placement>();
  bool is_cache_only = false;
  bool is_loading_hot_pages = false;
  PeerStatistics peers;
  QueueStatistics log_queue;
  LogStatus log;
  bool is_promotable = false;
  bool follows_standby = false;  // Which has no primary on purpose.
  NodeId node_id = 0;
  NodeId primary_id = 0;      // Of the verified node at `recorded_primary_address`, or 0.
  std::string primary_error;  // Why `primary_id` is 0.
  // The node has no recent proof that `term` is current, so `primary_address` is empty.
  bool may_be_replaced = false;
  bool is_replaced = false;  // Another node has reported a later term since that proof.
};

// What client sessions use of a node. Thread-safe, except where noted.
class NodeApi {
 public:
  virtual ~NodeApi() = default;

  virtual Engine& get_engine() = 0;
  virtual Reclaimer& get_reclaimer() = 0;
  virtual PageFetcher& get_page_fetcher() = 0;
  virtual MemoryAccount& get_client_memory() = 0;
  virtual TenantRegistry& get_tenants() = 0;
  [[nodiscard]] virtual NodeStatus get_status() const = 0;

  // Asks for a snapshot whose two freshness bounds have times of at least `time`, which is not in the future. It is
  // cheap to repeat. The snapshot is published when the primary or the store has answered, and possibly never.
  virtual void request_freshness(TimePoint time) = 0;

  // Completes within the write timeout, counted from `start_time`. A primary refuses it unless `term` is its own or
  // kAnyTerm, and unless its log has the position `token`, as every log has 0.
  virtual Future<WriteResult> submit_write(ClientId client, Transaction transaction, Term term, TimePoint start_time,
                                           Position token) = 0;
  // Completes at the latest a second after the request's deadline.
  virtual Future<FeedBatch> read_changes(FeedRequest request) = 0;
  // Completes when this node is the primary, or the attempt has failed.
  virtual Future<Status> promote() = 0;
  // A client or a router has asked for the primary, which shows that this node is not isolated.
  virtual void record_client_contact() {}
  virtual Future<ChallengeResponse> answer_challenge(Challenge challenge) = 0;
  // It may never complete.
  virtual Future<PurgeReply> submit_purge_request(PurgeRequest request) = 0;

  virtual Executor& get_warm_executor() = 0;
  // Called on a reader's executor for kClientReads, and on the warm executor for kBackgroundReads.
  virtual void accept_peer(std::unique_ptr<Channel> channel, ChannelKind kind) = 0;

  virtual Executor& get_control_executor() = 0;
  // Called on the control executor.
  virtual void accept_subscriber(std::unique_ptr<Channel> channel) = 0;
  // Called on the control executor.
  [[nodiscard]] virtual std::vector<SubscriberInfo> list_subscribers() const { return {}; }
};

}  // namespace fstore
