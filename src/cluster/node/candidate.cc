#include "cluster/node/candidate.h"

#include <algorithm>

#include "cluster/node/exit_check.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/database_opener.h"
#include "storage/metadata/store_challenge.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr Duration kLogEndTimeout = 1s;
constexpr Duration kMinCatalogCheckInterval = 10s;
constexpr int kTrialsPerTimeout = 4;
// After the end of the log is found, which takes longer than the read of the nodes' addresses.
constexpr Duration kExitCheckTimeout = 400ms;
constexpr Duration kPartitionReportInterval = 1s;
constexpr Duration kStoreProbeInterval = 1s;
// Besides the silence, a pause of expiry covers the primary's last cut, and this many sequential requests of the
// candidate.
constexpr Duration kLastCutDelay = 2s;
constexpr int kPreparationRequestCount = 12;

// Lists the directory of `key`, after it. In an unused term, that is fast on every store.
Task<Status> check_listing(ObjectStore& store, std::string key) {
  const ListRequest request{
      .prefix = std::string(get_top_directory(key)), .start_after = key, .priority = Priority::kControl};
  co_return (co_await find_first_key(store, request)).map([](const auto& /*first_key*/) {});
}

}  // namespace

Candidate::Candidate(const NodeOptions& options, const NodeEnvironment& environment, const Replica& replica, Log& log,
                     uint64_t random_seed)
    : options_(options),
      environment_(environment),
      replica_(replica),
      log_(log),
      store_checker_(replica.store, replica.roots, replica.errors,
                     std::min(options.min_retention, options.primary.checkpoint.retention), random_seed) {}

Task<Status> Candidate::open_database_and_check_vacancy(uint64_t new_database_id) {
  const bool starts_as_primary = options_.role == StartupRole::kPrimary;
  std::optional<Root> new_root;
  if (starts_as_primary) new_root = options_.make_new_root(new_database_id);
  co_await open_database(replica_.store, replica_.roots, replica_.errors, std::move(new_root));
  if (options_.is_promotable()) tasks_.spawn(store_checker_.run(starts_as_primary));
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (starts_as_primary) {
    if (root->term == 0 || root->primary_address == options_.advertise_address) co_return Status();
    if (!co_await is_primary_answering(environment_.transport, *root, options_.failover_timeout)) co_return Status();
  }
  co_return make_error(ErrorCode::kPreconditionFailed, "the node starts as a follower");
}

Task<Status> Candidate::compare_with_primary(StalledWork work, uint32_t serial) {
  const TimePoint next_time = get_current_time() + options_.failover_timeout / kTrialsPerTimeout;
  const Status status = co_await run_trial(replica_, log_, std::move(work), serial);
  co_await sleep_until(next_time);
  co_return status;
}

// A node that claimed the term without the stored catalog or log would displace one that has them in memory.
Task<Status> Candidate::prepare_takeover(TakeoverReason reason, const PrimaryContact* contact,
                                         Reachability min_vetoing_reachability) {
  using enum TakeoverReason;
  const Term term = replica_.roots.get_newest_root()->term;
  const uint64_t reported_sequence = contact != nullptr ? contact->heartbeat.stored_sequence : 0;
  reported_end_.reset();
  // A claim would depose a primary that may still commit, without enabling this node to.
  FSTORE_CO_RETURN_IF_ERROR(co_await log_.check_takeover());
  if (contact == nullptr) {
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
  if (reason == kExit) co_await check_exit();
  if (reason == kSilence) co_await check_silence(reported_sequence, min_vetoing_reachability);
  if (reason == kPromotion && is_fresh()) {
    // The stream's proofs need no listing, but the takeover does. A stopping primary must not wait for this.
    TaskGroup tasks;
    Future<Status> log = tasks.spawn(check_listing(replica_.store, get_log_key({term + 1, 0})));
    Future<Status> checkpoints = tasks.spawn(check_listing(replica_.store, get_manifest_key({term + 1, 0})));
    FSTORE_CO_RETURN_IF_ERROR(co_await replica_.roots.read_root());
    FSTORE_CO_RETURN_IF_ERROR(co_await log);
    FSTORE_CO_RETURN_IF_ERROR(co_await checkpoints);
  } else if (!is_urgent && !is_fresh()) {
    co_await log_.catch_up();
  }
  if (is_urgent && !catalog.is_ready()) co_return Status();
  const Status status = co_await catalog;
  if (!status) catalog_check_time_ = kDistantPast;
  co_return status;
}

Task<> Candidate::check_exit() {
  TaskGroup tasks;
  Future<bool> is_confirmed = tasks.spawn(confirm_exit(replica_, environment_.transport, options_.advertise_address));
  co_await log_.catch_up();
  co_await is_confirmed.wait_until_ready(get_current_time() + kExitCheckTimeout);
  if (!is_confirmed.is_ready() || is_confirmed.take_value()) co_return;
  record_rare_branch("exit of the primary not confirmed");
  exit_refutation_time_ = get_current_time();
}

Task<> Candidate::check_silence(uint64_t reported_sequence, Reachability min_vetoing_reachability) {
  const std::vector<LogSlot> slots = list_notice_slots(replica_, reported_sequence);
  co_await announce_takeover(replica_.store, slots, min_vetoing_reachability);
  TaskGroup tasks;
  Future<std::set<std::string>> reads = tasks.spawn(read_vetoes(replica_.store, slots));
  co_await log_.catch_up();
  const std::set<std::string> vetoes = co_await reads;
  if (std::ranges::includes(known_vetoes_, vetoes)) co_return;
  known_vetoes_ = vetoes;
  veto_time_ = get_current_time();
}

void Candidate::report_partition(Duration silence_timeout, Reachability min_vetoing_reachability) {
  if (report_tasks_.get_task_count() > 0 || min_vetoing_reachability == Reachability::kStore) return;
  report_tasks_.spawn(store_partition_report(silence_timeout, min_vetoing_reachability));
}

Task<> Candidate::store_partition_report(Duration silence_timeout, Reachability min_vetoing_reachability) {
  const Term term = replica_.roots.get_newest_root()->term;
  if (co_await log_.check_takeover()) {
    const Duration pause = 2 * silence_timeout + kLastCutDelay + kPreparationRequestCount * report_duration_;
    const TimePoint start_time = get_current_time();
    const PartitionReport report{to_probe_time(start_time), min_vetoing_reachability,
                                 static_cast<uint64_t>(to_milliseconds(pause))};
    if (co_await write_partition_report(replica_.store, term, report))
      report_duration_ = get_current_time() - start_time;
  }
  co_await sleep_for(kPartitionReportInterval);
}

void Candidate::start_store_probe(uint64_t random_bits) {
  if (probe_tasks_.get_task_count() == 0) probe_tasks_.spawn(probe_store(random_bits));
}

Task<> Candidate::probe_store(uint64_t random_bits) {
  const TimePoint start_time = probe_start_time_.emplace(get_current_time());
  const Result<Challenge> challenge = co_await write_challenge(replica_.store, random_bits);
  probe_start_time_.reset();
  if (challenge) std::ignore = replica_.store.delete_object(get_challenge_key(challenge->object_id));
  co_await sleep_until(start_time + kStoreProbeInterval);
}

bool Candidate::is_fresh() const {
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  return snapshot && get_current_time() - snapshot->freshness.servable.time <= options_.failover_timeout;
}

Future<Status> Candidate::start_catalog_check() {
  catalog_check_time_ = get_current_time();
  const Promise<Status> promise;
  environment_.checkpoint.post([this, promise] {
    checkpoint_tasks_.cancel_all();
    checkpoint_tasks_.spawn(check_catalog(promise));
  });
  return promise.get_future();
}

Task<> Candidate::check_catalog(Promise<Status> promise) {
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  promise.set_value(co_await visit_catalog_manifests(replica_.store, *root, [](const Manifest& /*manifest*/) {}));
}

Task<Status> Candidate::wait_for_suspension(LogSubscriber& subscriber) {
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

}  // namespace fstore
