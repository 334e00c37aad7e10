#include "cluster/node/node.h"

#include <algorithm>
#include <utility>

#include "cluster/membership/catalog_follower.h"
#include "cluster/membership/miss_throttle.h"
#include "cluster/node/exit_check.h"
#include "cluster/store_log/tail_messages.h"
#include "cluster/store_log/tail_recovery.h"
#include "engine/adoption/import_stager.h"
#include "runtime/base/posted_task.h"
#include "storage/format/standby.h"

namespace fstore {
namespace {

constexpr Duration kFirstMessageTimeout = 5s;
constexpr Duration kReclaimInterval = 20ms;
constexpr int kReclaimsPerCapacityAdjustment = 5;
// A scan has passed the pages that it fetched within these 300 ms.
constexpr uint64_t kAdjustmentsPerAging = 3;
// The packs on their way to the disk take at most this fraction of the memory.
constexpr size_t kFillMemoryDivisor = 16;

DiskCacheOptions make_disk_options(const NodeOptions& options) {
  DiskCacheOptions disk_options = options.disk_cache;
  // A snapshot can be pinned until the adoption that follows the release.
  disk_options.fill.release_delay = options.min_retention + options.min_retention / 3;
  disk_options.fill.buffer_bytes =
      std::min(disk_options.fill.buffer_bytes, options.memory_cache_bytes / kFillMemoryDivisor);
  return disk_options;
}

std::vector<CacheSource*> list_cache_sources(DiskCache* disk, PeerSource& peers) {
  if (disk == nullptr) return {&peers};
  return {&disk->get_source(), &peers};
}

PeerSource::Executors list_peer_executors(const NodeOptions& options, const NodeEnvironment& environment) {
  PeerSource::Executors executors{
      environment.readers,
      {&environment.fetch, &environment.adoption, &environment.checkpoint, &environment.warm},
      environment.warm};
  if (options.role == StartupRole::kCacheOnly) executors.readers.clear();
  // A primary reads the conditions of writes there.
  if (options.is_promotable()) executors.readers.push_back(&environment.control);
  return executors;
}

}  // namespace

Node::Node(NodeOptions options, const NodeEnvironment& environment)
    : options_(std::move(options)),
      environment_(environment),
      random_(options_.random_seed),
      roots_(environment.store, errors_),
      cache_(options_.memory_cache_bytes, reclaimer_),
      peer_source_({environment.transport, environment.store, peer_identity_}, placement_,
                   list_peer_executors(options_, environment)),
      shared_cache_(options_.membership, make_disk_options(options_), options_.advertise_address,
                    {environment.control, environment.warm, environment.store, errors_, environment.disk, peer_source_,
                     placement_, options_.role != StartupRole::kCacheOnly},
                    options_.random_seed + 2),
      peer_server_(
          disk_cache_ ? &disk_cache_->get_source() : nullptr, cache_, peer_identity_,
          [this] { return answer_challenge({}); },
          [this](Channel& channel) { return shared_cache_.serve_holdings(channel); }),
      fetcher_(environment.fetch, environment.warm, environment.store, cache_,
               list_cache_sources(disk_cache_, peer_source_), options_.is_peer_hedging_enabled),
      engine_(reclaimer_, environment.adoption),
      adopter_(engine_, environment.store, fetcher_, shared_cache_, roots_, errors_,
               options_.primary.overlay_limit_bytes, options_.min_retention),
      feed_(environment.feed, environment.store, roots_, engine_,
            {options_.memory_cache_bytes, options_.min_retention}),
      replica_{environment.store,
               errors_,
               roots_,
               reclaimer_,
               fetcher_,
               engine_,
               adopter_,
               freshness_,
               recent_segments_,
               feed_,
               client_memory_,
               shared_cache_.get_coordinator_client(),
               options_.role == StartupRole::kCacheOnly,
               options_.slices},
      prewarmer_(engine_, environment.store, fetcher_, shared_cache_, get_hot_set_key(options_.advertise_address)),
      hot_set_saver_(engine_.get_key_sampler(), environment.store, prewarmer_, options_.memory_cache_bytes),
      hot_page_saver_(environment.hot_page_disk == nullptr
                          ? nullptr
                          : std::make_unique<HotPageSaver>(engine_, fetcher_, *environment.hot_page_disk,
                                                           environment.hot_pages, environment.fetch)),
      cache_eraser_(disk_cache_, make_disk_options(options_).fill.release_delay, hot_set_saver_, hot_page_saver_.get(),
                    environment.unused_hot_page_status,
                    [this] {
                      const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
                      return snapshot ? snapshot->checkpoint.id : cached_checkpoint_id_;
                    }),
      responder_(environment.store, random_()),
      primary_verifier_(replica_, responder_.get_node_id(), options_.is_promotable(), options_.min_retention,
                        random_()),
      roles_(options_, environment_, replica_, responder_, primary_verifier_, random_()) {
  peer_identity_.set_own_id(responder_.get_node_id());
}

void Node::start() {
  environment_.control.post([this] {
    control_tasks_.spawn(record_verified_primaries());
    control_tasks_.spawn(recent_segments_.drop_checkpointed_segments(roots_));
    control_tasks_.spawn(roles_.run());
  });
  peer_source_.start();
  shared_cache_.start();
  environment_.warm.post([this] {
    warm_tasks_.spawn(cache_eraser_.run_missed_erasures(environment_.store, options_.advertise_address, placement_));
  });
  if (replica_.is_cache_only) {
    FSTORE_CHECK(disk_cache_ != nullptr);
    return environment_.warm.post([this] {
      warm_tasks_.spawn(follow_catalog(environment_.store, roots_, errors_, shared_cache_, cached_checkpoint_id_));
    });
  }
  feed_.start();
  environment_.adoption.post([this] { adoption_tasks_.spawn(adopter_.run()); });
  environment_.warm.post([this] {
    // Not on the adoption executor: its low priority would let evicted pages pile up while the CPUs are saturated.
    warm_tasks_.spawn(reclaim_memory());
    warm_tasks_.spawn(prewarmer_.run(hot_page_saver_.get()));
    warm_tasks_.spawn(hot_set_saver_.run());
    if (hot_page_saver_) warm_tasks_.spawn(hot_page_saver_->run());
    warm_tasks_.spawn(delete_abandoned_hot_sets(environment_.store, roles_.is_primary()));
    if (disk_cache_) warm_tasks_.spawn(throttle_misses(shared_cache_, placement_, environment_.store, fetcher_));
    warm_tasks_.spawn(follow_imports(engine_, environment_.store, errors_, shared_cache_));
  });
}

Task<> Node::record_verified_primaries() {
  while (true) {
    co_await primary_verifier_.get_change_signal().wait();
    const NodeId primary_id = primary_verifier_.find_confirmed_primary(roots_.get_newest_root()->term).value_or(0);
    if (primary_id != 0) peer_identity_.add_verified_primary(primary_id);
  }
}

Task<> Node::reclaim_memory() {
  std::optional<MemoryLimiter> limiter;
  if (environment_.heap != nullptr) limiter.emplace(cache_, *environment_.heap, options_.memory_cache_bytes);
  for (uint64_t adjustment_count = 0;; ++adjustment_count) {
    for (int count = 0; count < kReclaimsPerCapacityAdjustment; ++count) {
      co_await sleep_for(kReclaimInterval);
      reclaimer_.collect();
    }
    if (limiter) limiter->adjust_capacity(client_memory_.get_used_bytes());
    if (adjustment_count % kAdjustmentsPerAging == 0) cache_.age_new_entries();
  }
}

NodeStatus Node::get_status() const {
  NodeStatus status{.is_primary = roles_.is_primary(),
                    .is_warm = replica_.is_cache_only ? disk_cache_->is_filled() : prewarmer_.is_warm(),
                    .last_store_error = errors_.get_recent_error(environment_.control.get_time()),
                    .store_traffic = environment_.store.get_traffic(),
                    .node_id = responder_.get_node_id()};
  status.peers = peer_source_.get_statistics();
  status.peers.hedge_count = fetcher_.get_hedge_count();
  peer_server_.add_statistics(status.peers);
  status.disk = shared_cache_.get_statistics();
  status.placement = placement_.get_placement();
  status.log = roles_.get_log_status();
  status.log_queue = roles_.get_log_statistics();
  status.is_loading_hot_pages = hot_page_saver_ && hot_page_saver_->is_loading(environment_.control.get_time());
  status.prewarm_progress = prewarmer_.get_progress();
  status.is_cache_only = replica_.is_cache_only;
  if (const std::shared_ptr<const Root> root = roots_.get_newest_root()) {
    status.term = root->term;
    status.claim_id = root->primary_nonce;
    status.recorded_primary_address = root->primary_address;
    status.may_be_replaced = !primary_verifier_.has_recent_proof(root->term, environment_.control.get_time());
    status.is_replaced = primary_verifier_.has_reported_successor(root->term);
    if (const std::optional<NodeId> primary_id = primary_verifier_.find_confirmed_primary(root->term)) {
      if (!status.may_be_replaced) status.primary_address = root->primary_address;
      status.primary_id = *primary_id;
    } else {
      status.primary_error = primary_verifier_.get_last_error();
    }
    status.stored_format = root->stored_format;
    status.follows_standby = is_unclaimed_standby(*root);
    status.is_promotable = options_.is_promotable();
    status.log.settings = root->log_nodes;
    status.log.generation = root->generation;
    status.log.stored_position = engine_.get_stored_position();
    status.history = get_history_status(*root, environment_.control.get_wall_time_ms());
    status.database_id = root->get_public_id(environment_.store.get_location());
    status.newest_checkpoint_id = root->checkpoint.id;
  }
  return status;
}

Future<WriteResult> Node::submit_write(ClientId client, Transaction transaction, Term term, TimePoint start_time,
                                       Position token) {
  ClientWrite write{client, std::move(transaction), term, start_time, token};
  Future<WriteResult> future = write.reply.get_future();
  write_inbox_.add_write(std::move(write));
  return future;
}

Future<Status> Node::promote() { return post_task(environment_.control, control_tasks_, roles_.promote()); }

Future<ChallengeResponse> Node::answer_challenge(Challenge challenge) {
  // An object in a prefix without a root would make the first primary refuse that prefix.
  if (roots_.get_newest_root() == nullptr) return make_ready_future(ChallengeResponse());
  return post_task(environment_.control, control_tasks_, responder_.answer_challenge(challenge));
}

Future<PurgeReply> Node::submit_purge_request(PurgeRequest request) {
  Promise<PurgeReply> promise;
  if (request.step == PurgeStep::kCache) {
    environment_.warm.post([this, promise, checkpoint_id = request.checkpoint_id]() mutable {
      promise.set_value(cache_eraser_.poll_erasure(checkpoint_id));
    });
  } else {
    environment_.control.post([this, promise, request = std::move(request)]() mutable {
      roles_.submit_purge_request(std::move(request), promise);
    });
  }
  return promise.get_future();
}

Future<Status> Node::drain() {
  environment_.control.post([this] { replica_.membership.announce_stop(); });
  return post_task(environment_.control, control_tasks_, roles_.drain());
}

void Node::accept_subscriber(std::unique_ptr<Channel> channel) {
  control_tasks_.spawn(dispatch_channel(std::move(channel)));
}

Task<> Node::dispatch_channel(std::unique_ptr<Channel> channel) {
  const Result<SharedBytes> message = co_await channel->receive_message(kFirstMessageTimeout);
  if (!message) co_return;
  if (has_message_type<TailRequest>(**message)) {
    co_await answer_tail_requests(replica_, std::move(channel), *message);
  } else if (has_message_type<ContactRequest>(**message)) {
    co_await roles_.answer_contact_request(std::move(channel), *message);
  } else if (LogPublisher* publisher = roles_.get_publisher()) {
    publisher->add_subscriber(std::move(channel), *message);
  }
}

std::vector<SubscriberInfo> Node::list_subscribers() const {
  return roles_.get_publisher() ? roles_.get_publisher()->list_subscribers() : std::vector<SubscriberInfo>();
}

}  // namespace fstore
