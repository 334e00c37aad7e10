#include "cluster/node/role_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/checkpoint/full_store_collector.h"
#include "cluster/node/node_api.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/database_opener.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

using enum RoleState;

constexpr Duration kTickInterval = 25ms;
constexpr Duration kSwitchoverTickInterval = 5ms;
// A former primary that has refused no write for this long assumes that its clients have moved.
constexpr Duration kRedirectionQuietPeriod = 100ms;
constexpr Duration kPromotionTimeout = 30s;
// For the verification of a new primary, on a node that has not handed over to it.
constexpr Duration kVerificationTimeout = 1s;
constexpr Duration kLogEndTimeout = 1s;
constexpr Duration kFailingStartCheckInterval = 5s;
constexpr Duration kMinCatalogCheckInterval = 10s;
constexpr Duration kMaxProbeAge = 4 * kProbeInterval;
constexpr Duration kMaxClientContactAge = 10s;
constexpr int kTrialsPerTimeout = 4;

// These release space or, like renewing a lease, must not be lost for lack of it.
bool is_allowed_when_full(const Mutation& mutation) {
  return mutation.type == Mutation::Type::kDropTable || mutation.type == Mutation::Type::kTruncateTable ||
         mutation.type == Mutation::Type::kChangeLease;
}

// Lists the directory of `key`, after it. In an unused term, that is fast on every store.
Task<Status> check_listing(ObjectStore& store, std::string key) {
  const ListRequest request{
      .prefix = std::string(get_top_directory(key)), .start_after = key, .priority = Priority::kControl};
  co_return (co_await find_first_key(store, request)).map([](const auto& /*first_key*/) {});
}

Task<bool> move_log_to_store(Primary& primary) {
  co_await primary.move_log_to_store();
  co_return true;
}

}  // namespace

RoleDriver::RoleDriver(const NodeOptions& options, const NodeEnvironment& environment, const Replica& replica,
                       ChallengeResponder& responder, PrimaryVerifier& verifier, uint64_t random_seed)
    : options_(options),
      environment_(environment),
      replica_(replica),
      responder_(responder),
      verifier_(verifier),
      random_(random_seed),
      // The jitter makes it less likely that two followers compete.
      machine_(options.failover_timeout + options.failover_timeout * (random_() % 64) / 1024,
               options.role == StartupRole::kPrimary),
      store_checker_(replica.store, replica.roots, replica.errors,
                     std::min(options.min_retention, options.primary.checkpoint.retention), random_()) {}

Task<> RoleDriver::run() {
  enter_state(kStarting, {});
  while (true) {
    const bool is_switching = is_primary_changing() || machine_.get_state() == kRequesting;
    const TimePoint tick_time = get_current_time() + (is_switching ? kSwitchoverTickInterval : kTickInterval);
    if (step_) {
      co_await step_->wait_until_ready(tick_time);
    } else {
      co_await sleep_until(tick_time);
    }
    RoleEvent event = RoleEvent::kTick;
    Status status;
    if (step_ && step_->is_ready()) {
      status = step_->take_value();
      step_.reset();
      event = status ? RoleEvent::kStepSucceeded : RoleEvent::kStepFailed;
    }
    for (RoleState state = machine_.get_state(); machine_.handle_event(event, make_observation());) {
      enter_state(std::exchange(state, machine_.get_state()), status);
      event = RoleEvent::kTick;
    }

    if (follower_ && machine_.should_request_suspension()) follower_->get_subscriber().request_switchover();
    if (primary_ && machine_.get_state() != kLeading && !primary_->get_sequencer().has_unanswered_writes()) {
      publisher_->announce_suspended_writes(is_draining_);
    }
    release_held_writes();
    if (promotions_.empty()) continue;
    answer_promotions(make_error(ErrorCode::kUnavailable, "timeout after {} ms; the takeover may still complete",
                                 to_milliseconds(kPromotionTimeout)),
                      get_current_time());
  }
}

RoleObservation RoleDriver::make_observation() const {
  RoleObservation result{get_current_time(), is_draining_, !promotions_.empty()};
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (!root) return result;
  result.term = root->term;
  const Term checkpoint_term = root->checkpoint_terms.empty() ? 1 : root->checkpoint_terms.back();
  result.failed_term_count = root->term - std::min(root->term, checkpoint_term);
  if (const auto snapshot = options_.is_promotable() ? replica_.engine.get_snapshot() : nullptr) {
    result.can_fail_over = !store_checker_.get_violation();
    result.log_sequence = snapshot->get_end_sequence();
  }
  if (primary_) {
    result.switchover_request_time = publisher_->get_switchover_request_time();
    result.has_unanswered_writes = primary_->get_sequencer().has_unanswered_writes();
    result.has_followers = is_draining_ && !publisher_->list_subscribers().empty();
  }
  if (!follower_) return result;

  const PrimaryContact& contact = follower_->get_primary_contact();
  if (contact.term != root->term) return result;
  result.is_primary_foreign = verifier_.get_identity() == PrimaryIdentity::kForeign;
  result.contact_time = contact.rejection_time;
  // A restarted primary sends heartbeats for the next term even while it cannot claim that term.
  if (contact.heartbeat.term != root->term) return result;
  const TimePoint heartbeat_time = contact.is_applying_segment ? result.now : contact.heartbeat_time;
  result.contact_time = std::max(result.contact_time, heartbeat_time);
  result.verified_contact_time = contact.confirmed_heartbeat_time;
  result.exit_time = contact.exit_time;
  result.is_primary_stopping = contact.suspension.is_stopping;
  result.commit_duration = std::chrono::milliseconds(contact.heartbeat.last_commit_ms);
  if (const std::optional<StalledWork> work = find_primary_stall()) {
    result.stall = {contact.heartbeat_time - work->start_age, contact.heartbeat_time - work->last_age,
                    work->kind == StalledWork::Kind::kCheckpoint};
  }
  return result;
}

std::optional<StalledWork> RoleDriver::find_primary_stall() const {
  if (!follower_) return std::nullopt;
  return find_stalled_work(follower_->get_primary_contact().heartbeat, options_.failover_timeout);
}

void RoleDriver::enter_state(RoleState previous, const Status& step_status) {
  step_tasks_.cancel_all();
  const bool is_step_cancelled = std::exchange(step_, std::nullopt).has_value();
  const auto start_step = [this](Task<Status> step) { step_ = step_tasks_.spawn(std::move(step)); };
  const RoleState state = machine_.get_state();
  if (primary_ && state != kLeading) hold_returned_writes(primary_->get_sequencer().take_unsequenced_writes());
  switch (state) {
    case kStarting:
      return start_step(open_database_and_check_vacancy());
    case kFollowing:
      if (previous == kRequesting || previous == kClaiming) {
        const std::string winner = replica_.roots.get_newest_root()->primary_address;
        spdlog::info("did not take over: {} took over first", winner);
        answer_promotions(make_error(ErrorCode::kUnavailable, "{} took over at the same time", winner));
      }
      return start_following();
    case kBackingOff:
      if (const std::optional<Error>& violation = store_checker_.get_violation()) {
        if (machine_.get_takeover_reason() == TakeoverReason::kVacancy) replica_.errors.report_fatal_error(*violation);
        answer_promotions(tl::unexpected(*violation));
      } else if (has_error_code(step_status, ErrorCode::kPreconditionFailed)) {
        spdlog::info("did not take over: {}", step_status.error().message);
      } else {
        replica_.errors.report_error("taking over", step_status.error());
        answer_promotions(
            make_error(ErrorCode::kUnavailable, "the stored catalog or log is unreadable; see last_store_error"));
      }
      return start_following();
    case kComparing:
      return start_step(compare_with_primary());
    case kPreparing:
      return start_step(prepare_takeover());
    case kPrepared:
      return;
    case kRequesting:
      return start_step(wait_for_suspension());
    case kClaiming:
      if (is_step_cancelled) {
        spdlog::warn("the primary has not suspended its writes, so those in flight may be indeterminate");
      }
      return start_step(claim_term());
    case kLeading:
      if (const auto leadership = std::exchange(leadership_, std::nullopt)) {
        start_leading(*leadership);
      } else {
        record_rare_branch("writes resumed without a switchover");
        spdlog::warn("resuming writes: no follower has taken over");
      }
      return start_step(wait_until_deposed());
    case kSuspended:
    case kStopping:
      spdlog::info("suspending writes: {}", is_draining_ ? "this node is stopping" : "a follower is being promoted");
      [[fallthrough]];
    case kStopped:
      return start_step(wait_until_deposed());
    case kResigning:
      return start_step(decide_writes_in_flight());
  }
}

void RoleDriver::start_following() {
  role_tasks_.cancel_all();
  stop_leading();
  publisher_.reset();
  create_follower();
}

void RoleDriver::create_follower() {
  if (follower_) return;
  follower_ = std::make_unique<Follower>(
      replica_, environment_.transport, log_, verifier_,
      SubscriberInfo{options_.advertise_address, responder_.get_node_id(), kNewestStoredFormat});
}

void RoleDriver::start_leading(const Leadership& leadership) {
  role_tasks_.cancel_all();
  follower_.reset();
  own_term_ = leadership.root.root.term;
  verifier_.begin_own_term(own_term_);
  is_primary_ = true;
  replica_.engine.certify_freshness(leadership.log_end.get_freshness());
  replica_.errors.mark_started();
  primary_ = std::make_unique<Primary>(replica_, log_, options_.get_primary_options(), leadership, *publisher_,
                                       *options_.tenants, log_capacity_, environment_.checkpoint, random_());
  coordinator_link_.emplace(publisher_->get_cache_coordinator(), replica_.membership);
  const std::string& predecessor = leadership.predecessor_address;
  role_tasks_.spawn(veto_takeovers(!predecessor.empty() && predecessor != options_.advertise_address));
  spdlog::info("primary of term {} from position {}", own_term_, leadership.log_end.position);
  answer_promotions({});
}

void RoleDriver::stop_leading() {
  if (!primary_) return;
  record_rare_branch("primary stepped down");
  spdlog::warn("no longer the primary: another node took over from term {}", own_term_);
  is_primary_ = false;
  hold_returned_writes(primary_->step_down());
  primary_.reset();
  coordinator_link_.reset();
}

Task<Status> RoleDriver::open_database_and_check_vacancy() {
  const bool starts_as_primary = options_.role == StartupRole::kPrimary;
  std::optional<Root> new_root;
  if (starts_as_primary) new_root = options_.make_new_root(random_());
  co_await open_database(replica_.store, replica_.roots, replica_.errors, std::move(new_root));
  if (options_.is_promotable()) tasks_.spawn(store_checker_.run(starts_as_primary));
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (starts_as_primary) {
    if (root->term == 0 || root->primary_address == options_.advertise_address) co_return Status();
    if (!co_await is_primary_answering(environment_.transport, *root, options_.failover_timeout)) co_return Status();
  }
  co_return make_error(ErrorCode::kPreconditionFailed, "the node starts as a follower");
}

Task<Status> RoleDriver::compare_with_primary() {
  const TimePoint next_time = get_current_time() + options_.failover_timeout / kTrialsPerTimeout;
  const Status status = co_await run_trial(replica_, log_, find_primary_stall().value_or(StalledWork()),
                                           static_cast<uint32_t>(random_()));
  co_await sleep_until(next_time);
  co_return status;
}

// A node that claimed the term without the stored catalog or log would displace one that has them in memory.
Task<Status> RoleDriver::prepare_takeover() {
  using enum TakeoverReason;
  const TakeoverReason reason = machine_.get_takeover_reason();
  const Term term = replica_.roots.get_newest_root()->term;
  reported_end_.reset();
  role_tasks_.spawn(collect_garbage_when_store_is_full(replica_.store, replica_.roots, replica_.errors,
                                                       {options_.primary.checkpoint.retention}));
  // A claim would depose a primary that may still commit, without enabling this node to.
  FSTORE_CO_RETURN_IF_ERROR(co_await log_.check_takeover());
  if (!follower_) {
    role_tasks_.spawn(follow_if_start_fails());
    co_await log_.catch_up();  // It has then loaded the catalog too.
    co_return co_await store_checker_.wait_for_result();
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await store_checker_.wait_for_result());  // It began when the node started.

  // While no primary commits, the catalog counts only if its check ends in time.
  const bool is_urgent = reason == kExit || reason == kSilence;
  Future<Status> catalog = make_ready_future(Status());
  if (!is_urgent || (reason == kSilence && get_current_time() - catalog_check_time_ > kMinCatalogCheckInterval)) {
    catalog = start_catalog_check();
  }
  if (reason == kSilence) {
    // A former primary may be the isolated one, so it takes the role back only from a node that clients do not reach.
    const Reachability own = get_reachability();
    const LogSlot slot{term, replica_.engine.get_snapshot()->get_end_sequence()};
    co_await announce_takeover(replica_.store, slot, machine_.has_lost_term() ? own : Reachability::kFollowers);
  }
  if (reason == kPromotion && is_fresh()) {
    // The stream's proofs need no listing, but the takeover does. A stopping primary must not wait for this.
    TaskGroup tasks;
    Future<Status> log = tasks.spawn(check_listing(replica_.store, get_log_key({term + 1, 0})));
    Future<Status> checkpoints = tasks.spawn(check_listing(replica_.store, get_manifest_key({term + 1, 0})));
    FSTORE_CO_RETURN_IF_ERROR(co_await replica_.roots.read_root());
    FSTORE_CO_RETURN_IF_ERROR(co_await log);
    FSTORE_CO_RETURN_IF_ERROR(co_await checkpoints);
  } else if (is_urgent || !is_fresh()) {
    co_await log_.catch_up();
  }
  if (is_urgent && !catalog.is_ready()) co_return Status();
  const Status status = co_await catalog;
  if (!status) catalog_check_time_ = kDistantPast;
  co_return status;
}

bool RoleDriver::is_fresh() const {
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  return snapshot && get_current_time() - snapshot->freshness.servable.time <= options_.failover_timeout;
}

Future<Status> RoleDriver::start_catalog_check() {
  catalog_check_time_ = get_current_time();
  const Promise<Status> promise;
  environment_.checkpoint.post([this, promise] {
    checkpoint_tasks_.cancel_all();
    checkpoint_tasks_.spawn(check_catalog(promise));
  });
  return promise.get_future();
}

Task<> RoleDriver::check_catalog(Promise<Status> promise) {
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  promise.set_value(co_await visit_catalog_manifests(replica_.store, *root, [](const Manifest& /*manifest*/) {}));
}

// Clients may take `serving` for the end of an ordinary start, however slow that is. So a starting primary serves reads
// before its takeover only once that is delayed by store errors.
Task<> RoleDriver::follow_if_start_fails() {
  do {
    co_await sleep_for(kFailingStartCheckInterval);
  } while (replica_.errors.get_recent_error(get_current_time()).empty());
  create_follower();
}

Task<Status> RoleDriver::wait_for_suspension() {
  create_follower();
  LogSubscriber& subscriber = follower_->get_subscriber();
  const PrimaryContact& contact = subscriber.get_contact();
  for (const TimePoint start_time = get_current_time(); contact.suspension_time <= start_time;) {
    co_await sleep_for(kSwitchoverTickInterval);
  }
  record_rare_branch("primary suspended its writes");
  // The request precedes the probe on the stream, so the reply holds for the whole suspension.
  const TimePoint probe_time = get_current_time();
  subscriber.request_switchover();
  replica_.freshness.request_proof(probe_time);
  while (contact.answered_probe_time < probe_time) {
    if (!contact.is_connected || get_current_time() - probe_time >= kLogEndTimeout) co_return Status();
    co_await sleep_for(kSwitchoverTickInterval);
  }
  reported_end_ = {contact.term, contact.sent_position, probe_time + RoleMachine::kSuspensionTimeout};
  co_return Status();
}

Task<Status> RoleDriver::claim_term() {
  const Term term = machine_.get_attempt_term();
  const Result<StoredRoot> current = co_await replica_.roots.read_root();
  FSTORE_CO_RETURN_IF_ERROR(current);
  if (current->root.term != term || machine_.should_abandon_claim()) {
    co_return make_error(ErrorCode::kPreconditionFailed, "term {} has a primary", current->root.term);
  }
  const std::string_view reason = describe_takeover_reason(machine_.get_takeover_reason());
  record_rare_branch(reason);
  spdlog::info("taking over from term {} ({})", term, reason);
  publisher_ = std::make_unique<LogPublisher>(replica_, responder_, term + 1, options_.membership);
  Result<Leadership> leadership = co_await take_over(
      replica_, log_, *current, options_.advertise_address, random_(), reported_end_,
      [this] { return machine_.should_abandon_claim(); }, [this] { publisher_->record_takeover_progress(); });
  FSTORE_CO_RETURN_IF_ERROR(leadership);
  leadership_ = std::move(*leadership);
  co_return Status();
}

Task<Status> RoleDriver::wait_until_deposed() {
  co_await primary_->wait_until_deposed();
  co_return Status();
}

Task<Status> RoleDriver::decide_writes_in_flight() {
  if (publisher_->get_switchover_request_time() != kDistantPast) co_await primary_->decide_writes_in_flight();
  co_return Status();
}

Reachability RoleDriver::get_reachability() const {
  const TimePoint now = get_current_time();
  if (primary_ && now - publisher_->get_probe_time() <= kMaxProbeAge) return Reachability::kFollowers;
  return now - client_contact_time_.load() <= kMaxClientContactAge ? Reachability::kClients : Reachability::kStore;
}

Task<> RoleDriver::veto_takeovers(bool has_predecessor) {
  const auto get_sequence = [this] { return replica_.engine.get_snapshot()->get_end_sequence(); };
  while (true) {
    const LogSlot slot{own_term_, get_sequence()};
    co_await sleep_for(kTakeoverNoticePollInterval);
    const Reachability reachability = get_reachability();
    // Only a node that has lost a term accepts the veto of a primary without followers.
    if (get_sequence() != slot.sequence || (reachability != Reachability::kFollowers && !has_predecessor)) continue;
    if (!co_await should_veto_takeover(replica_.store, slot, reachability)) continue;
    record_rare_branch("primary vetoed a takeover");
    primary_->advance_log();
    while (get_sequence() == slot.sequence) co_await sleep_for(kTickInterval);
  }
}

bool RoleDriver::is_primary_changing() const {
  const RoleState state = machine_.get_state();
  // A delayed claim can take effect after the suspension has expired.
  if (state == kLeading && publisher_->get_switchover_request_time() != kDistantPast) {
    return replica_.freshness.has_reported_successor(own_term_, kDistantPast);
  }
  if (!follower_) return state == kSuspended || state == kStopping || state == kResigning;
  // The old primary may learn of a planned claim, and close the stream, before this node gets the store's reply.
  if (state == kClaiming && machine_.is_takeover_planned()) return true;
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  // A primary that met its successor's seal learns that node's address only from the next read of the root.
  if (root->primary_address == options_.advertise_address) {
    return root->term == own_term_ || (state == kClaiming && root->term > machine_.get_attempt_term());
  }
  return root->term > 0 && verifier_.is_pending(root->term);
}

void RoleDriver::submit_write(ClientWrite write) {
  record_client_contact(write.start_time);
  if (!is_primary_changing() && held_writes_.empty()) return execute_write(std::move(write));
  // The rest of the write timeout is left for the commit.
  Duration timeout = options_.primary.write_timeout / 2;
  const bool is_predecessor = own_term_ != 0 && replica_.roots.get_newest_root()->term <= own_term_ + 1;
  if (!publisher_ && !is_predecessor) timeout = std::min(timeout, kVerificationTimeout);
  held_writes_.push_back({write.start_time + timeout, std::move(write)});
}

// `writes` arrived before those that are held already.
void RoleDriver::hold_returned_writes(std::vector<ClientWrite> writes) {
  for (ClientWrite& write : std::views::reverse(writes)) {
    write.term = own_term_;
    held_writes_.push_front({write.start_time + options_.primary.write_timeout / 2, std::move(write)});
  }
}

void RoleDriver::release_held_writes() {
  if (held_writes_.empty()) return;
  const TimePoint max_deadline = is_primary_changing() ? get_current_time() : kNoDeadline;
  for (Waiting<ClientWrite>& held : std::exchange(held_writes_, {})) {
    if (held.deadline > max_deadline) {
      held_writes_.push_back(std::move(held));
    } else {
      execute_write(std::move(held.request));
    }
  }
}

void RoleDriver::execute_write(ClientWrite write) {
  using enum WriteResult::Outcome;
  if (!primary_ || machine_.get_state() != kLeading) {
    write_refusal_time_ = get_current_time();
    return write.reply.set_value(get_write_refusal());
  }
  if (write.term != kAnyTerm && write.term != own_term_) return write.reply.set_value({kReadOnly});
  // Only READONLY makes a Sentinel client search for the primary. One that names a term compares the nodes itself.
  const bool has_had_followers = publisher_->get_probe_time() != kDistantPast;
  if (write.term == kAnyTerm && has_had_followers && !verifier_.has_recent_proof(own_term_, get_current_time())) {
    return write.reply.set_value({kReadOnly});
  }
  const auto needs_space = [&] { return !std::ranges::all_of(write.transaction, is_allowed_when_full); };
  if (primary_->is_store_full() && needs_space()) return write.reply.set_value({kUnavailable, 0, "the store is full"});
  write.reply = make_import_revocable(replica_, write.transaction, std::move(write.reply),
                                      write.start_time + options_.primary.write_timeout, tasks_);
  if (primary_->is_log_tail_full() && needs_space()) {
    return write.reply.set_value({kUnavailable, 0, "the log after the newest checkpoint is too long"});
  }
  primary_->get_sequencer().submit_write(write.client, std::move(write.transaction), std::move(write.reply),
                                         write.start_time);
}

WriteResult RoleDriver::get_write_refusal() const {
  using enum WriteResult::Outcome;
  if (primary_) return {kReadOnly};  // Its writes are suspended, and no successor is known.
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (follower_ && root->term > 0 && root->primary_address != options_.advertise_address) {
    const bool is_named =
        verifier_.find_confirmed_primary(root->term) && verifier_.has_recent_proof(root->term, get_current_time());
    return {kReadOnly, 0, is_named ? root->primary_address : ""};
  }
  if (replica_.engine.get_readable_snapshot() != nullptr) return {kUnavailable, 0, "the primary is changing"};
  return {kLoading, 0, NodeStatus{.is_cache_only = replica_.is_cache_only}.get_loading_reason()};
}

void RoleDriver::submit_purge_request(PurgeRequest request, Promise<PurgeReply> reply) {
  if (primary_ && !primary_->is_store_full()) {
    return primary_->submit_purge_request(std::move(request), std::move(reply));
  }
  reply.set_value(
      make_error(ErrorCode::kUnavailable, "{}", primary_ ? "the store is full" : "this node is not the primary"));
}

void RoleDriver::promote(Promise<Status> reply) {
  if (primary_) return reply.set_value({});
  promotions_.push_back({get_current_time() + kPromotionTimeout, std::move(reply)});
}

void RoleDriver::answer_promotions(const Status& status, TimePoint max_deadline) {
  for (; !promotions_.empty() && promotions_.front().deadline <= max_deadline; promotions_.pop_front()) {
    promotions_.front().request.set_value(status);
  }
}

Task<> RoleDriver::drain(Promise<Status> reply) {
  is_draining_ = true;
  if (!primary_) co_return reply.set_value({});
  while ((primary_ && machine_.get_state() != kStopped) || !held_writes_.empty()) {
    co_await sleep_for(kSwitchoverTickInterval);
  }
  // Without a successor, the bucket is to be the whole database.
  const TimePoint store_deadline = get_current_time() + options_.primary.write_timeout / 2;
  if (primary_) {
    const Future<bool> is_stored = role_tasks_.spawn(move_log_to_store(*primary_));
    while (primary_ && !is_stored.is_ready() && get_current_time() < store_deadline) {
      co_await sleep_for(kSwitchoverTickInterval);
    }
  }
  // A write that meets a closing connection is indeterminate for its client, so the clients are redirected first.
  const TimePoint deadline = get_current_time() + (primary_ ? 0s : kVerificationTimeout);
  while (get_current_time() < deadline &&
         (is_primary_changing() || get_current_time() - write_refusal_time_ < kRedirectionQuietPeriod)) {
    co_await sleep_for(kSwitchoverTickInterval);
  }
  reply.set_value({});
}

}  // namespace fstore
