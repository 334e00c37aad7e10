#include "cluster/node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/checkpoint/full_store_collector.h"
#include "cluster/membership/catalog_follower.h"
#include "cluster/membership/miss_throttle.h"
#include "cluster/primary/failure_detector.h"
#include "cluster/store_log/tail_messages.h"
#include "cluster/store_log/tail_recovery.h"
#include "engine/adoption/import_stager.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/database_opener.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr Duration kFirstMessageTimeout = 5s;
constexpr Duration kReclaimInterval = 20ms;
constexpr int kReclaimsPerCapacityAdjustment = 5;
constexpr Duration kDrainPollInterval = 5ms;
// A former primary that has refused no write for this long assumes that its clients have moved.
constexpr Duration kRedirectionQuietPeriod = 100ms;
constexpr Duration kPromotionTimeout = 30s;
constexpr Duration kSuccessorTimeout = 1s;
constexpr Duration kCatalogRetryDelay = 500ms;
constexpr Duration kFailingStartCheckInterval = 5s;
constexpr int kMaxFirstContactFactor = 32;
// A batch of sparse packs takes at most this fraction of the memory.
constexpr size_t kRewriteMemoryDivisor = 8;
// The same for the packs on their way to the disk.
constexpr size_t kFillMemoryDivisor = 16;

// These release space or, like renewing a lease, must not be lost for lack of it.
bool is_allowed_when_full(const Mutation& mutation) {
  return mutation.type == Mutation::Type::kDropTable || mutation.type == Mutation::Type::kTruncateTable ||
         mutation.type == Mutation::Type::kChangeLease;
}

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
      replica_{environment.store,
               errors_,
               roots_,
               reclaimer_,
               fetcher_,
               engine_,
               adopter_,
               freshness_,
               recent_segments_,
               client_memory_,
               shared_cache_.get_coordinator_client(),
               options_.role == StartupRole::kCacheOnly,
               options_.slices},
      prewarmer_(engine_, environment.store, fetcher_, shared_cache_, get_hot_set_key(options_.advertise_address)),
      hot_set_saver_(engine_.get_key_sampler(), environment.store, prewarmer_, options_.memory_cache_bytes),
      hot_page_saver_(environment.hot_page_disk == nullptr
                          ? nullptr
                          : std::make_unique<HotPageSaver>(engine_, cache_, *environment.hot_page_disk,
                                                           environment.hot_pages, environment.fetch)),
      cache_eraser_(disk_cache_, make_disk_options(options_).fill.release_delay, hot_set_saver_, hot_page_saver_.get(),
                    environment.unused_hot_page_status,
                    [this] {
                      const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
                      return snapshot ? snapshot->checkpoint.id : cached_checkpoint_id_;
                    }),
      tailer_(replica_),
      store_checker_(environment.store, roots_, errors_,
                     std::min(options_.min_retention, options_.primary.checkpoint.retention), options_.random_seed + 1),
      responder_(environment.store, random_()),
      primary_verifier_(replica_, responder_.get_node_id(), options_.is_promotable(), options_.min_retention,
                        random_()),
      first_contact_timeout_(options_.failover_timeout) {
  peer_identity_.set_own_id(responder_.get_node_id());
}

void Node::start() {
  environment_.control.post([this] {
    control_tasks_.spawn(record_verified_primaries());
    control_tasks_.spawn(recent_segments_.drop_checkpointed_segments(roots_));
    control_tasks_.spawn(run_roles());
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
  environment_.adoption.post([this] { adoption_tasks_.spawn(adopter_.run()); });
  environment_.warm.post([this] {
    // Not on the adoption executor: its low priority would let evicted pages pile up while the CPUs are saturated.
    warm_tasks_.spawn(reclaim_memory());
    warm_tasks_.spawn(prewarmer_.run());
    warm_tasks_.spawn(hot_set_saver_.run());
    if (hot_page_saver_) warm_tasks_.spawn(hot_page_saver_->run());
    warm_tasks_.spawn(delete_abandoned_hot_sets(environment_.store, is_primary_));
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
  while (true) {
    for (int count = 0; count < kReclaimsPerCapacityAdjustment; ++count) {
      co_await sleep_for(kReclaimInterval);
      reclaimer_.collect();
    }
    if (limiter) limiter->adjust_capacity(client_memory_.get_used_bytes());
  }
}

Task<> Node::run_roles() {
  const bool starts_as_primary = options_.role == StartupRole::kPrimary;
  std::optional<Root> new_root;
  if (starts_as_primary) {
    new_root = {.database_id = random_(),
                .stored_format = options_.new_database_format,
                .history_window_ms = static_cast<uint64_t>(to_milliseconds(options_.new_database_history_window)),
                .key_namespace = options_.new_database_key_namespace};
  }
  co_await open_database(environment_.store, roots_, errors_, std::move(new_root));
  initial_term_ = roots_.get_newest_root()->term;
  if (options_.is_promotable()) control_tasks_.spawn(store_checker_.run(starts_as_primary));
  bool takes_over_at_once = starts_as_primary;
  if (starts_as_primary) takes_over_at_once = co_await is_recorded_primary_absent();
  while (true) {
    if (!std::exchange(takes_over_at_once, false)) {
      if (!follower_) {
        follower_.emplace(replica_, environment_.transport, tailer_, primary_verifier_,
                          SubscriberInfo{options_.advertise_address, responder_.get_node_id(), kNewestStoredFormat});
      }
      co_await wait_for_takeover_reason(*follower_);
    }
    Result<Leadership> leadership = co_await acquire_leadership();
    if (leadership) {
      co_await serve_as_primary(std::move(*leadership));
    } else if (store_checker_.get_violation()) {
      if (!follower_) errors_.report_fatal_error(*store_checker_.get_violation());
      role_changed_.notify_all();
    } else if (leadership.error().code == ErrorCode::kPreconditionFailed) {
      spdlog::info("did not take over: {}", leadership.error().message);
    } else {
      errors_.report_error("taking over", leadership.error());
    }
    publisher_.reset();
  }
}

Task<bool> Node::is_recorded_primary_absent() {
  const std::shared_ptr<const Root> root = roots_.get_newest_root();
  if (root->term == 0 || root->primary_address == options_.advertise_address) co_return true;
  co_return !co_await is_primary_answering(environment_.transport, *root, options_.failover_timeout);
}

Task<> Node::wait_for_takeover_reason(const Follower& follower) {
  // The jitter makes it unlikely that two followers compete.
  const Duration jitter = options_.failover_timeout * (random_() % 128) / 1024;
  FailureDetector detector(replica_, options_.failover_timeout + jitter, first_contact_timeout_ + jitter, random_());
  while (true) {
    co_await sleep_for(FailureDetector::kCheckInterval);
    if (is_draining_) continue;
    if (promotion_request_count_ > 0) co_return;
    if (!options_.is_promotable() || store_checker_.get_violation()) continue;
    // As if the recorded primary had not answered at the start.
    if (options_.role == StartupRole::kPrimary && roots_.get_newest_root()->term == initial_term_ &&
        primary_verifier_.get_identity() == PrimaryIdentity::kForeign) {
      co_return;
    }
    const PrimaryContact& contact = follower.get_primary_contact();
    if (contact.is_connected) first_contact_timeout_ = options_.failover_timeout;
    if (is_primary_stopping(contact, roots_.get_newest_root()->term)) {
      is_switchover_due_ = contact.is_connected;  // The request tells the primary that a successor is coming.
      co_return;
    }
    if (detector.has_primary_failed(contact)) co_return;
  }
}

Task<Status> Node::prepare_takeover() {
  TaskGroup announcement;
  if (follower_ && preparation_status_) announcement.spawn(announce_successor(follower_->get_subscriber()));
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  bool checks_listing = false;
  if (!snapshot || get_current_time() - snapshot->freshness.servable.time > options_.failover_timeout) {
    co_await tailer_.catch_up();
  } else if (follower_ && follower_->get_primary_contact().is_connected &&
             get_current_time() - follower_->get_primary_contact().suspension_time > kSuccessorTimeout) {
    // A primary that has suspended its writes must not wait for this.
    checks_listing = true;
  }
  if (!follower_) co_return Status();  // It has just loaded the catalog.
  const Promise<Status> promise;
  environment_.checkpoint.post([this, promise] { checkpoint_tasks_.spawn(check_catalog(promise)); });
  Result<std::optional<std::string>> listed_key;
  if (checks_listing) {
    // The stream's proofs need no listing, but the takeover does. That of the unused term is fast on every store.
    listed_key = co_await find_first_key(environment_.store,
                                         {.prefix = "log/",
                                          .start_after = get_log_key({roots_.get_newest_root()->term + 1, 0}),
                                          .priority = Priority::kControl});
  }
  Status status = co_await promise.get_future();
  if (status && !listed_key) status = tl::unexpected(listed_key.error());
  preparation_status_ = status;
  if (status) co_return status;
  role_changed_.notify_all();
  co_await sleep_for(kCatalogRetryDelay);
  co_return status;
}

Task<> Node::check_catalog(Promise<Status> promise) {
  const std::shared_ptr<const Root> root = roots_.get_newest_root();
  promise.set_value(co_await visit_catalog_manifests(environment_.store, *root, [](const Manifest& /*manifest*/) {}));
}

Task<> Node::serve_reads_during_failing_start() {
  // Clients may take `serving` for the end of an ordinary start, however slow that is.
  do {
    co_await sleep_for(kFailingStartCheckInterval);
  } while (errors_.get_recent_error(get_current_time()).empty());
  while (true) {
    const LogEnd end = co_await tailer_.catch_up();
    engine_.certify_freshness(end.get_freshness());
    errors_.mark_started();
    co_await freshness_.wait_until_due(end.time);
  }
}

Task<Result<Leadership>> Node::acquire_leadership() {
  const std::shared_ptr<const Root> observed_root = roots_.get_newest_root();
  FSTORE_CO_RETURN_IF_ERROR(co_await prepare_takeover());
  Result<StoredRoot> current = co_await roots_.read_root();
  FSTORE_CO_RETURN_IF_ERROR(current);
  if (current->root.term != observed_root->term && promotion_request_count_ == 0) {
    co_return make_error(ErrorCode::kPreconditionFailed, "{} took over first", current->root.primary_address);
  }
  TaskGroup collection;
  collection.spawn(
      collect_garbage_when_store_is_full(environment_.store, roots_, errors_, {options_.primary.checkpoint.retention}));
  if (!follower_) collection.spawn(serve_reads_during_failing_start());
  // The check does not finish while this node's PUTs fail, and it must then follow a node that can write.
  Future<Status> check = collection.spawn(store_checker_.wait_for_result());
  while (!check.is_ready()) {
    co_await check.wait_until_ready(get_current_time() + options_.failover_timeout);
    if (check.is_ready()) break;
    if (const Result<StoredRoot> stored = co_await roots_.read_root();
        stored && stored->root.term != current->root.term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "{} took over first", stored->root.primary_address);
    }
  }
  FSTORE_CO_RETURN_IF_ERROR(check.take_value());
  const auto has_primary_recovered = [this, term = current->root.term] {
    return follower_ && promotion_request_count_ == 0 && !is_primary_stopping(follower_->get_primary_contact(), term) &&
           is_primary_healthy(follower_->get_primary_contact(), term, options_.failover_timeout);
  };
  if (has_primary_recovered()) co_return make_error(ErrorCode::kPreconditionFailed, "the primary has recovered");
  std::optional<ReportedLogEnd> reported_end;
  if (std::exchange(is_switchover_due_, false) && follower_ && roots_.get_newest_root()->term == current->root.term)
    reported_end = co_await suspend_primary_writes(follower_->get_subscriber());
  spdlog::info("taking over from term {}", current->root.term);
  publisher_.emplace(replica_, responder_, current->root.term + 1, options_.membership);
  Result<Leadership> leadership =
      co_await take_over(replica_, environment_.transport, tailer_, *current, options_.advertise_address, random_(),
                         publisher_->get_pending_seal(), reported_end, has_primary_recovered);
  // A checkpoint of the current primary also makes the attempt fail, but leaves the term unchanged.
  if (!leadership && roots_.get_newest_root()->term != current->root.term) yield_to_successor();
  co_return leadership;
}

Task<> Node::serve_as_primary(Leadership leadership) {
  follower_.reset();
  const Term term = leadership.root.root.term;
  primary_verifier_.begin_own_term(term);
  is_primary_ = true;
  engine_.certify_freshness(leadership.log_end.get_freshness());
  errors_.mark_started();
  PrimaryOptions options = options_.primary;
  options.checkpoint.max_rewritten_pack_count =
      options_.memory_cache_bytes / kRewriteMemoryDivisor / options.checkpoint.pack_bytes;
  options.checkpoint.backlog_limit_bytes =
      std::min(options.checkpoint.backlog_limit_bytes, options.overlay_limit_bytes);
  // The other candidate that caused the backoff has not been reachable since, and sees activity only in the store.
  if (first_contact_timeout_ > options_.failover_timeout &&
      leadership.predecessor_address != options_.advertise_address) {
    options.keepalive_interval = options_.failover_timeout;
  }
  Primary& primary = primary_.emplace(replica_, options, leadership, *publisher_, *options_.tenants, log_capacity_,
                                      environment_.checkpoint, random_());
  // The signal came during the takeover. A follower succeeds only a primary that announces its shutdown.
  if (is_draining_) primary.get_write_suspension().begin_shutdown();
  const LocalCoordinatorLink link(publisher_->get_cache_coordinator(), shared_cache_.get_coordinator_client());
  role_changed_.notify_all();
  spdlog::info("primary of term {} from position {}", term, leadership.log_end.position);

  co_await primary.wait_until_deposed();
  record_rare_branch("primary stepped down");
  spdlog::warn("no longer the primary: another node took over from term {}", term);
  is_primary_ = false;
  primary.step_down();
  primary_.reset();
  yield_to_successor();
}

void Node::yield_to_successor() {
  // Two promotable nodes that reach the store but not each other would otherwise depose each other continually.
  first_contact_timeout_ = std::min(2 * first_contact_timeout_, kMaxFirstContactFactor * options_.failover_timeout);
  // Fails the pending promotions: two candidates that both retried would supersede each other indefinitely.
  ++lost_term_count_;
  role_changed_.notify_all();
}

NodeStatus Node::get_status() const {
  NodeStatus status{.is_primary = is_primary_,
                    .is_warm = replica_.is_cache_only ? disk_cache_->is_filled() : prewarmer_.is_warm(),
                    .last_store_error = errors_.get_recent_error(environment_.control.get_time()),
                    .store_traffic = environment_.store.get_traffic(),
                    .node_id = responder_.get_node_id()};
  status.peers = peer_source_.get_statistics();
  status.peers.hedge_count = fetcher_.get_hedge_count();
  peer_server_.add_statistics(status.peers);
  status.disk = shared_cache_.get_statistics();
  status.placement = placement_.get_placement();
  status.log_queue = log_capacity_.get_statistics();
  status.is_loading_hot_pages = hot_page_saver_ && hot_page_saver_->is_loading(environment_.control.get_time());
  status.is_cache_only = replica_.is_cache_only;
  if (const std::shared_ptr<const Root> root = roots_.get_newest_root()) {
    status.term = root->term;
    status.claim_id = root->primary_nonce;
    status.recorded_primary_address = root->primary_address;
    status.may_be_replaced = !primary_verifier_.has_recent_proof(root->term, environment_.control.get_time());
    if (const std::optional<NodeId> primary_id = primary_verifier_.find_confirmed_primary(root->term)) {
      if (!status.may_be_replaced) status.primary_address = root->primary_address;
      status.primary_id = *primary_id;
    } else {
      status.primary_error = primary_verifier_.get_last_error();
    }
    status.stored_format = root->stored_format;
    status.history = get_history_status(*root, environment_.control.get_wall_time_ms());
    status.database_id = root->get_public_id(environment_.store.get_location());
    status.newest_checkpoint_id = root->checkpoint.id;
  }
  return status;
}

Future<WriteResult> Node::submit_write(ClientId client, Transaction transaction, Term term, TimePoint start_time) {
  Promise<WriteResult> promise;
  Future<WriteResult> future = promise.get_future();
  environment_.control.post(
      [this, client, term, start_time, transaction = std::move(transaction), promise = std::move(promise)]() mutable {
        if (!primary_ || is_draining_ || primary_->get_write_suspension().is_active()) {
          return control_tasks_.spawn(refuse_write(std::move(promise), start_time));
        }
        // Only READONLY makes a Sentinel client search for the primary. One that names a term compares the nodes
        // itself.
        if (term != kAnyTerm ? term != primary_->get_term()
                             : publisher_->get_probe_time() != kDistantPast &&
                                   !primary_verifier_.has_recent_proof(primary_->get_term(), get_current_time())) {
          return promise.set_value({WriteResult::Outcome::kReadOnly});
        }
        if (primary_->is_store_full() && !std::ranges::all_of(transaction, is_allowed_when_full)) {
          return promise.set_value({WriteResult::Outcome::kUnavailable, 0, "the store is full"});
        }
        promise = make_import_revocable(replica_, transaction, std::move(promise),
                                        start_time + options_.primary.write_timeout, control_tasks_);
        if (primary_->is_log_tail_full() && !std::ranges::all_of(transaction, is_allowed_when_full)) {
          return promise.set_value(
              {WriteResult::Outcome::kUnavailable, 0, "the log after the newest checkpoint is too long"});
        }
        primary_->get_sequencer().submit_write(client, std::move(transaction), std::move(promise), start_time);
      });
  return future;
}

Task<> Node::refuse_write(Promise<WriteResult> promise, TimePoint start_time) {
  const TimePoint deadline = start_time + std::min(kSuccessorTimeout, options_.primary.write_timeout / 2);
  while (is_primary_about_to_be_known() && get_current_time() < deadline) {
    co_await primary_verifier_.get_change_signal().wait(deadline);
  }
  last_write_refusal_time_ = get_current_time();
  promise.set_value(get_write_refusal());
}

bool Node::is_primary_about_to_be_known() const {
  if (!follower_) return primary_ && primary_->get_write_suspension().is_switchover_pending();
  const std::shared_ptr<const Root> root = roots_.get_newest_root();
  // A primary that met its successor's seal learns that node's address only from the next read of the root.
  if (root->primary_address == options_.advertise_address) return lost_term_count_ > 0;
  return root->term > 0 && primary_verifier_.is_pending(root->term);
}

WriteResult Node::get_write_refusal() const {
  using Outcome = WriteResult::Outcome;
  const NodeStatus status = get_status();
  if (primary_) return {Outcome::kReadOnly};  // Its writes are suspended, and no successor is known.
  if (status.term > 0 && status.recorded_primary_address != options_.advertise_address && follower_) {
    return {Outcome::kReadOnly, 0, status.primary_address};
  }
  if (engine_.get_readable_snapshot() == nullptr) return {Outcome::kLoading, 0, status.get_loading_reason()};
  return {Outcome::kUnavailable, 0, "the primary is changing"};
}

Future<Status> Node::promote() {
  if (!options_.is_promotable()) {
    return make_ready_future<Status>(
        make_error(ErrorCode::kInvalidArgument, "this follower was started without --promotable"));
  }
  const Promise<Status> promise;
  environment_.control.post([this, promise] { control_tasks_.spawn(wait_for_promotion(promise)); });
  return promise.get_future();
}

Task<> Node::wait_for_promotion(Promise<Status> promise) {
  const TimePoint deadline = get_current_time() + kPromotionTimeout;
  ++promotion_request_count_;
  is_switchover_due_ = !primary_;
  preparation_status_ = {};
  const auto has_lost = [this, earlier_count = lost_term_count_] { return lost_term_count_ != earlier_count; };
  const std::optional<Error>& violation = store_checker_.get_violation();
  while (!primary_ && !has_lost() && !violation && preparation_status_ && get_current_time() < deadline) {
    co_await role_changed_.wait(deadline);
  }
  --promotion_request_count_;
  if (primary_) co_return promise.set_value({});
  if (violation) co_return promise.set_value(tl::unexpected(*violation));
  if (!preparation_status_) {
    co_return promise.set_value(
        make_error(ErrorCode::kUnavailable, "the stored catalog or log is unreadable; see last_store_error"));
  }
  if (has_lost()) {
    co_return promise.set_value(
        make_error(ErrorCode::kUnavailable, "{} took over at the same time", get_status().recorded_primary_address));
  }
  promise.set_value(make_error(ErrorCode::kUnavailable, "timeout after {} ms; the takeover may still complete",
                               to_milliseconds(kPromotionTimeout)));
}

Future<ChallengeResponse> Node::answer_challenge(Challenge challenge) {
  const Promise<ChallengeResponse> promise;
  environment_.control.post([this, challenge, promise] { control_tasks_.spawn(run_challenge(challenge, promise)); });
  return promise.get_future();
}

Task<> Node::run_challenge(Challenge challenge, Promise<ChallengeResponse> promise) {
  // An object in a prefix without a root would make the first primary refuse that prefix.
  if (roots_.get_newest_root() == nullptr) co_return promise.set_value({});
  promise.set_value(co_await responder_.answer_challenge(challenge));
}

Future<PurgeReply> Node::submit_purge_request(PurgeRequest request) {
  Promise<PurgeReply> promise;
  if (request.step == PurgeStep::kCache) {
    environment_.warm.post([this, promise, checkpoint_id = request.checkpoint_id]() mutable {
      promise.set_value(cache_eraser_.poll_erasure(checkpoint_id));
    });
  } else {
    environment_.control.post([this, promise, request = std::move(request)]() mutable {
      if (primary_ && !primary_->is_store_full()) return primary_->submit_purge_request(std::move(request), promise);
      promise.set_value(
          make_error(ErrorCode::kUnavailable, "{}", primary_ ? "the store is full" : "this node is not the primary"));
    });
  }
  return promise.get_future();
}

Future<Status> Node::drain() {
  const Promise<Status> promise;
  environment_.control.post([this, promise] { control_tasks_.spawn(finish_writes(promise)); });
  return promise.get_future();
}

Task<> Node::finish_writes(Promise<Status> promise) {
  is_draining_ = true;
  if (!primary_) co_return promise.set_value({});
  primary_->get_write_suspension().begin_shutdown();
  while (primary_ && primary_->get_write_suspension().is_switchover_pending()) co_await sleep_for(kDrainPollInterval);
  // A write that meets a closing connection is indeterminate for its client, so the clients are redirected first.
  const TimePoint deadline = get_current_time() + (primary_ ? 0s : kSuccessorTimeout);
  while (get_current_time() < deadline &&
         (is_primary_about_to_be_known() || get_current_time() - last_write_refusal_time_ < kRedirectionQuietPeriod)) {
    co_await sleep_for(kDrainPollInterval);
  }
  promise.set_value({});
}

void Node::accept_subscriber(std::unique_ptr<Channel> channel) {
  control_tasks_.spawn(dispatch_channel(std::move(channel)));
}

Task<> Node::dispatch_channel(std::unique_ptr<Channel> channel) {
  const Result<SharedBytes> message = co_await channel->receive_message(kFirstMessageTimeout);
  if (!message) co_return;
  if (has_message_type<TailRequest>(**message)) {
    co_await answer_tail_request(replica_, std::move(channel), *message);
  } else if (publisher_) {
    publisher_->add_subscriber(std::move(channel), *message);
  }
}

std::vector<SubscriberInfo> Node::list_subscribers() const {
  return publisher_ ? publisher_->list_subscribers() : std::vector<SubscriberInfo>();
}

}  // namespace fstore
