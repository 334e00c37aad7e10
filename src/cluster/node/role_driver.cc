#include "cluster/node/role_driver.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/checkpoint/full_store_collector.h"
#include "cluster/node/exit_check.h"
#include "cluster/primary/notice_responder.h"
#include "runtime/base/coverage.h"
#include "storage/format/standby.h"
#include "storage/metadata/root_backup.h"

namespace fstore {
namespace {

using enum RoleState;

constexpr Duration kTickInterval = 25ms;
constexpr Duration kPromotionTimeout = 30s;
constexpr Duration kFailingStartCheckInterval = 5s;
constexpr Duration kMaxProbeAge = 4 * kProbeInterval;
constexpr Duration kMaxClientContactAge = 10s;
// Without progress. Below the 30 s after which systemd and Kubernetes kill the process, which could then report
// nothing.
constexpr Duration kLogUploadTimeout = 20s;
constexpr Duration kDrainRootPollInterval = 100ms;
constexpr int kSuccessorChecksPerTimeout = 2;

Task<bool> move_log_to_store(Primary& primary) {
  co_await primary.move_log_to_store();
  co_return true;
}

Task<bool> decide_writes(Primary& primary) {
  co_await primary.decide_writes_in_flight();
  co_return true;
}

// The copier raises the term of a standby, which is no claim of another node.
Term get_claimed_term(const Root& root) { return is_unclaimed_standby(root) ? 0 : root.term; }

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
      candidate_(options, environment, replica, log_, random_()),
      write_gate_(replica, machine_, components_, verifier, options.advertise_address, options.primary.write_timeout) {}

Task<> RoleDriver::run() {
  enter_state(kStarting, {});
  while (true) {
    const bool is_switching = write_gate_.is_primary_changing() || machine_.get_state() == kRequesting;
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

    has_live_primary_ = components_.primary || machine_.has_live_primary() ||
                        (has_live_primary_ && is_draining_ && machine_.get_state() != kClaiming);
    if (components_.follower && machine_.should_request_suspension())
      components_.follower->get_subscriber().request_switchover();
    if (machine_.should_report_partition())
      candidate_.report_partition(machine_.get_silence_timeout(), get_min_vetoing_reachability());
    if (machine_.should_probe_store()) candidate_.start_store_probe(random_());
    if (components_.primary && machine_.get_state() != kLeading &&
        !components_.primary->get_sequencer().has_unanswered_writes()) {
      components_.publisher->announce_suspended_writes(is_draining_);
    }
    write_gate_.release_held_writes();
  }
}

RoleObservation RoleDriver::make_observation() const {
  RoleObservation result{get_current_time(), is_draining_, get_current_time() < promotion_deadline_};
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (!root) return result;
  result.term = get_claimed_term(*root);
  result.failed_term_count = root->term - std::min(root->term, get_checkpoint_term(*root));
  if (const auto snapshot = options_.is_promotable() ? replica_.engine.get_snapshot() : nullptr) {
    // A standby has no primary on purpose, and its source may be running.
    result.can_fail_over = !candidate_.get_store_violation() && !is_unclaimed_standby(*root);
    result.log_sequence = snapshot->get_end_sequence();
    result.log_position = snapshot->point.position;
    result.stored_position = replica_.engine.get_stored_position();
    result.probe_start_time = candidate_.get_probe_start_time();
  }
  if (components_.primary) {
    result.switchover_request_time = components_.publisher->get_switchover_request_time();
    result.has_unanswered_writes = components_.primary->get_sequencer().has_unanswered_writes();
    result.has_followers = is_draining_ && !components_.publisher->list_subscribers().empty();
  }
  if (!components_.follower) return result;

  const PrimaryContact& contact = components_.follower->get_primary_contact();
  if (contact.term != root->term) return result;
  result.is_primary_foreign = verifier_.get_identity() == PrimaryIdentity::kForeign;
  result.contact_time = contact.is_rejected ? result.now : contact.rejection_time;
  result.veto_time = candidate_.get_veto_time();
  // A restarted primary sends heartbeats for the next term even while it cannot claim that term.
  if (contact.heartbeat.term != root->term) return result;
  const TimePoint heartbeat_time = contact.is_applying_segment ? result.now : contact.heartbeat_time;
  result.contact_time = std::max({result.contact_time, heartbeat_time, contact.segment_time});
  result.verified_contact_time = std::max(contact.confirmed_heartbeat_time, contact.segment_time);
  result.exit_time = contact.exit_time;
  result.is_exit_refuted = contact.exit_time <= candidate_.get_exit_refutation_time();
  result.is_primary_stopping = contact.suspension.is_stopping;
  result.commit_duration = std::chrono::milliseconds(contact.heartbeat.last_commit_ms);
  if (const std::optional<StalledWork> work = find_primary_stall()) {
    result.stall = {contact.heartbeat_time - work->start_age, contact.heartbeat_time - work->last_age,
                    work->kind == StalledWork::Kind::kCheckpoint};
  }
  return result;
}

std::optional<StalledWork> RoleDriver::find_primary_stall() const {
  if (!components_.follower) return std::nullopt;
  return find_stalled_work(components_.follower->get_primary_contact().heartbeat, options_.failover_timeout);
}

void RoleDriver::enter_state(RoleState previous, const Status& step_status) {
  step_tasks_.cancel_all();
  const bool is_step_cancelled = std::exchange(step_, std::nullopt).has_value();
  const auto start_step = [this](Task<Status> step) { step_ = step_tasks_.spawn(std::move(step)); };
  const RoleState state = machine_.get_state();
  if (components_.primary) components_.primary->set_suspended(state != kLeading);
  if (components_.primary && state != kLeading)
    write_gate_.hold_returned_writes(components_.primary->get_sequencer().take_unsequenced_writes());
  switch (state) {
    case kStarting:
      return start_step(candidate_.open_database_and_check_vacancy(random_()));
    case kFollowing:
      if (previous == kRequesting || previous == kClaiming) {
        const std::string winner = replica_.roots.get_newest_root()->primary_address;
        spdlog::info("did not take over: {} took over first", winner);
        answer_promotions(make_error(ErrorCode::kUnavailable, "{} took over at the same time", winner));
      }
      return start_following();
    case kBackingOff:
      if (const std::optional<Error>& violation = candidate_.get_store_violation()) {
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
      return start_step(candidate_.compare_with_primary(find_primary_stall().value_or(StalledWork()),
                                                        static_cast<uint32_t>(random_())));
    case kPreparing:
      return start_step(prepare_takeover());
    case kPrepared:
      return;
    case kRequesting:
      create_follower();
      return start_step(candidate_.wait_for_suspension(components_.follower->get_subscriber()));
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
      spdlog::info("suspending writes: {}", is_draining_ ? "this node is stopping" : "a follower is being promoted");
      return start_step(wait_until_deposed());
    case kStopped:
      log_move_ = role_tasks_.spawn(move_log_to_store(*components_.primary));
      return start_step(wait_until_deposed());
    case kResigning:
      return start_step(decide_writes_in_flight());
  }
}

void RoleDriver::start_following() {
  role_tasks_.cancel_all();
  stop_leading();
  components_.publisher.reset();
  create_follower();
}

void RoleDriver::create_follower() {
  if (components_.follower) return;
  components_.follower = std::make_unique<Follower>(
      replica_, environment_.transport, log_, verifier_,
      SubscriberInfo{options_.advertise_address, responder_.get_node_id(), kNewestStoredFormat, replica_.is_cache_only,
                     options_.get_max_overlay_bytes()});
}

void RoleDriver::start_leading(const Leadership& leadership) {
  role_tasks_.cancel_all();
  components_.follower.reset();
  components_.own_term = leadership.root.root.term;
  verifier_.begin_own_term(components_.own_term);
  last_led_term_ = components_.own_term;
  is_primary_ = true;
  certify_freshness(replica_, leadership.log_end.get_freshness());
  replica_.errors.mark_started();
  components_.primary = std::make_unique<Primary>(replica_, log_, options_.get_primary_options(), leadership,
                                                  *components_.publisher, *options_.tenants, log_capacity_,
                                                  environment_.checkpoint, environment_.checkpoint_workers, random_());
  coordinator_link_.emplace(components_.publisher->get_cache_coordinator(), replica_.membership);
  const std::string& predecessor = leadership.predecessor_address;
  role_tasks_.spawn(respond_to_notices({replica_, *components_.primary, *components_.publisher, components_.own_term,
                                        !predecessor.empty() && predecessor != options_.advertise_address,
                                        [this] { return get_reachability(); }, [this] { return write_time_; }}));
  spdlog::info("primary of term {} from position {}", components_.own_term, leadership.log_end.position);
  answer_promotions({});
}

void RoleDriver::stop_leading() {
  if (!components_.primary) return;
  record_rare_branch("primary stepped down");
  spdlog::warn("no longer the primary: another node took over from term {}", components_.own_term);
  is_primary_ = false;
  write_gate_.hold_returned_writes(components_.primary->step_down());
  components_.primary.reset();
  coordinator_link_.reset();
}

Task<Status> RoleDriver::prepare_takeover() {
  role_tasks_.spawn(collect_garbage_when_store_is_full(replica_.store, replica_.roots, replica_.errors,
                                                       {options_.primary.checkpoint.retention}));
  if (!components_.follower) role_tasks_.spawn(follow_if_start_fails());
  const PrimaryContact* contact = components_.follower ? &components_.follower->get_primary_contact() : nullptr;
  return candidate_.prepare_takeover(machine_.get_takeover_reason(), contact, get_min_vetoing_reachability());
}

// Clients may take `serving` for the end of an ordinary start, however slow that is. So a starting primary serves reads
// before its takeover only once that is delayed by store errors.
Task<> RoleDriver::follow_if_start_fails() {
  do {
    co_await sleep_for(kFailingStartCheckInterval);
  } while (replica_.errors.get_recent_error(get_current_time()).empty());
  create_follower();
}

Task<Status> RoleDriver::claim_term() {
  const Result<StoredRoot> current = co_await replica_.roots.read_root();
  FSTORE_CO_RETURN_IF_ERROR(current);
  const Term term = current->root.term;
  if (get_claimed_term(current->root) != machine_.get_attempt_term() || machine_.should_abandon_claim()) {
    co_return make_error(ErrorCode::kPreconditionFailed, "term {} has a primary", term);
  }
  const std::string_view reason = describe_takeover_reason(machine_.get_takeover_reason());
  record_rare_branch(reason);
  spdlog::info("taking over from term {} ({})", term, reason);
  last_claimed_term_ = term + 1;
  components_.publisher = std::make_unique<LogPublisher>(replica_, responder_, term + 1, options_.membership);
  Result<Leadership> leadership = co_await take_over(
      replica_, log_, *current, options_.advertise_address, random_(), candidate_.get_reported_end(),
      [this] { return machine_.should_abandon_claim(); },
      [this] { components_.publisher->record_takeover_progress(); });
  if (const std::shared_ptr<const Root> newest = replica_.roots.get_newest_root();
      !leadership && newest->term != term && is_unclaimed_standby(*newest)) {
    co_return co_await claim_term();
  }
  FSTORE_CO_RETURN_IF_ERROR(leadership);
  leadership_ = std::move(*leadership);
  co_return Status();
}

Task<Status> RoleDriver::wait_until_deposed() const {
  co_await components_.primary->wait_until_deposed();
  co_return Status();
}

Task<Status> RoleDriver::decide_writes_in_flight() const {
  if (components_.publisher->get_switchover_request_time() == kDistantPast) co_return Status();
  TaskGroup tasks;
  Future<bool> decision = tasks.spawn(decide_writes(*components_.primary));
  // Only the successor's log decides them, and this node may have to replace a successor that has failed.
  while (true) {
    co_await decision.wait_until_ready(get_current_time() + options_.failover_timeout / kSuccessorChecksPerTimeout);
    if (decision.is_ready()) co_return Status();
    const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
    if (!co_await is_primary_answering(environment_.transport, *root, options_.failover_timeout)) co_return Status();
  }
}

Reachability RoleDriver::get_reachability() const {
  const TimePoint now = get_current_time();
  if (components_.primary && now - components_.publisher->get_probe_time() <= kMaxProbeAge)
    return Reachability::kFollowers;
  return now - client_contact_time_.load() <= kMaxClientContactAge ? Reachability::kClients : Reachability::kStore;
}

// A former primary may be the isolated one, so it takes the role back only from a node that clients do not reach.
Reachability RoleDriver::get_min_vetoing_reachability() const {
  return machine_.has_lost_term() ? get_reachability() : Reachability::kFollowers;
}

Task<> RoleDriver::answer_contact_request(std::unique_ptr<Channel> channel, SharedBytes message) const {
  return report_contact(std::move(channel), std::move(message), [this] {
    return components_.follower ? &components_.follower->get_primary_contact() : nullptr;
  });
}

void RoleDriver::submit_write(ClientWrite write) {
  record_client_contact(write.start_time);
  write_time_ = write.start_time;
  write_gate_.submit_write(std::move(write));
}

void RoleDriver::submit_purge_request(PurgeRequest request, Promise<PurgeReply> reply) const {
  if (components_.primary && !components_.primary->is_store_full()) {
    return components_.primary->submit_purge_request(std::move(request), std::move(reply));
  }
  reply.set_value(make_error(ErrorCode::kUnavailable, "{}",
                             components_.primary ? "the store is full" : "this node is not the primary"));
}

Task<Status> RoleDriver::promote() {
  if (!options_.is_promotable()) {
    co_return make_error(ErrorCode::kInvalidArgument, "this follower was started without --promotable");
  }
  const TimePoint request_time = get_current_time();
  const TimePoint deadline = request_time + kPromotionTimeout;
  // A primary may have been replaced without its knowledge. It then finds that out, and takes over like any follower.
  for (; components_.primary && !is_draining_; co_await sleep_for(kSwitchoverTickInterval)) {
    const bool is_confirmed = replica_.engine.get_snapshot()->freshness.servable.time >= request_time;
    if (is_confirmed && machine_.get_state() == kLeading) co_return Status();
    if (get_current_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "timeout after {} ms; this node cannot confirm that it is the primary",
                           to_milliseconds(kPromotionTimeout));
    }
    replica_.freshness.request_proof(request_time);
  }
  if (is_draining_) co_return make_error(ErrorCode::kUnavailable, "this node is stopping");
  promotion_deadline_ = std::max(promotion_deadline_, deadline);
  const uint64_t generation = promotion_answered_.get_generation();
  co_await promotion_answered_.wait(deadline);
  if (promotion_answered_.get_generation() != generation) co_return promotion_status_;
  co_return make_error(ErrorCode::kUnavailable, "timeout after {} ms; the takeover may still complete",
                       to_milliseconds(kPromotionTimeout));
}

void RoleDriver::answer_promotions(Status status) {
  promotion_deadline_ = kDistantPast;
  promotion_status_ = std::move(status);
  promotion_answered_.notify_all();
}

Task<Status> RoleDriver::drain() {
  is_draining_ = true;
  const bool was_primary = components_.primary != nullptr;
  while (was_primary && ((components_.primary && machine_.get_state() != kStopped) || write_gate_.has_held_writes())) {
    co_await sleep_for(kSwitchoverTickInterval);
  }
  co_await wait_for_stored_log();
  if (was_primary) co_await write_gate_.wait_for_redirection();
  co_return check_log_is_stored();
}

bool RoleDriver::is_log_upload_pending() const {
  if (components_.primary) return machine_.get_state() != kStopped || !log_move_ || !log_move_->is_ready();
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (!root && !replica_.errors.get_recent_error(get_current_time()).empty()) return false;
  if (machine_.get_state() != kClaiming) return !check_log_is_stored();
  // The claim may have deposed the only other node that would store the log.
  return root->generation.is_open() || !root->log_nodes.addresses.empty();
}

Task<> RoleDriver::wait_for_stored_log() {
  TaskGroup root_reads;
  Position stored_position = replica_.engine.get_stored_position();
  TimePoint read_time = get_current_time();
  for (TimePoint progress_time = read_time; is_log_upload_pending(); co_await sleep_for(kSwitchoverTickInterval)) {
    const TimePoint now = get_current_time();
    const Position position = replica_.engine.get_stored_position();
    if (std::exchange(stored_position, position) != position) progress_time = now;
    if (now - progress_time >= kLogUploadTimeout) co_return;
    // Only the root shows that a successor has replaced the generation.
    if (!components_.publisher && root_reads.get_task_count() == 0 && now - read_time >= kDrainRootPollInterval) {
      read_time = now;
      root_reads.spawn(replica_.roots.read_root());
    }
  }
}

// A generation is replaced only once the store has all its batches.
Status RoleDriver::check_log_is_stored() const {
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (!root && options_.role == StartupRole::kPrimary) {
    return make_error(ErrorCode::kUnavailable,
                      "stopped before it had read the root: if the database has log nodes, the last writes may be only "
                      "there; keep their disks, and start a primary to store them");
  }
  if (!root || !root->has_open_generation(replica_.store.get_location())) return {};
  const bool has_claimed = root->term == last_claimed_term_ && root->primary_address == options_.advertise_address;
  // Without the drain, this node would take over and store the log.
  const bool is_successor = options_.is_promotable() && !has_live_primary_;
  if (!has_claimed && !is_successor && root->generation.term != last_led_term_) return {};
  return make_error(ErrorCode::kUnavailable,
                    "stopped before the store had the whole log: the writes after position {} may be only on the log "
                    "nodes {}; keep their disks, and start a primary to store them",
                    replica_.engine.get_stored_position(), fmt::join(root->generation.members, ", "));
}

}  // namespace fstore
