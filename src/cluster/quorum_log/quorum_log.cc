#include "cluster/quorum_log/quorum_log.h"

#include <spdlog/spdlog.h>

#include "cluster/quorum_log/generation_recovery.h"
#include "cluster/quorum_log/hidden_generation.h"
#include "cluster/quorum_log/segment_restoration.h"
#include "cluster/quorum_log/switching_appender.h"
#include "quorum/client/generation_probe.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/root_check.h"

namespace fstore {
namespace {

constexpr Duration kMemberTimeout = 1s;
constexpr Duration kRootPollInterval = 500ms;
// Below the rate at which a log node takes refused logins for guesses.
constexpr Duration kFailedProbeDelay = 250ms;
// The replaced roots, which running nodes and backups may have, had serials up to an unknown value.
constexpr uint64_t kRestoredSerialStep = 1'000'000;

bool has_same_tail(const Root& first, const Root& second) {
  return first.generation.serial == second.generation.serial &&
         first.floor_batch.get_index_in(first.generation) == second.floor_batch.get_index_in(second.generation);
}

Task<Status> check_recoverable(quorum::MemberLinks& links, std::shared_ptr<const Root> root, std::string location) {
  if (!root->has_open_generation(location) || root->generation.is_loss_accepted) co_return Status();
  co_return co_await quorum::check_generation_is_recoverable(links, get_generation_members(*root, location),
                                                             get_current_time() + kMemberTimeout);
}

// The takeover continues after the wait whatever its outcome, so no other node could finish one sooner.
Task<> wait_for_restoration(Future<bool>& restoration, std::function<void()> on_progress) {
  const TimePoint deadline = get_current_time() + kRestorationTimeout;
  while (!restoration.is_ready() && get_current_time() < deadline) {
    on_progress();
    co_await restoration.wait_until_ready(std::min(deadline, get_current_time() + kHeartbeatInterval));
  }
}

}  // namespace

Task<Result<LogEnd>> QuorumLog::seal_earlier_terms(SealRequest request) {
  const Root claim = request.claim;
  const std::function<void()> on_progress = request.on_progress;
  std::optional<GenerationRecovery> recovery;
  if (claim.generation.is_open()) recovery.emplace(replica_, links_, claim, on_progress);
  const uint64_t predecessor_nonce = request.predecessor_nonce;
  const bool is_planned = request.reported_end.has_value();
  Result<LogEnd> end = co_await StoreLog::seal_earlier_terms(std::move(request));
  FSTORE_CO_RETURN_IF_ERROR(end);
  FSTORE_CO_RETURN_IF_ERROR(co_await restore_hidden_generation(claim.term, predecessor_nonce, *end));
  if (!end->generation.is_open()) co_return end;

  // The verification of the claim may have restored a newer root.
  std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (root->term == claim.term) {
    if (!recovery || !has_same_tail(claim, *root)) recovery.emplace(replica_, links_, *root, on_progress);
    TaskGroup tasks;
    Future<Result<LogEnd>> new_end = tasks.spawn(recovery->store_tail(*end));
    Future<bool> restoration = is_planned || root->generation.is_loss_accepted
                                   ? make_ready_future(true)
                                   : tasks.spawn(restore_generation_segments(replica_, links_, *root));
    for (; root->term == claim.term; root = replica_.roots.get_newest_root()) {
      co_await new_end.wait_until_ready(get_current_time() + kRootPollInterval);
      if (new_end.is_ready()) {
        co_await wait_for_restoration(restoration, on_progress);
        co_return new_end.take_value();
      }
      std::ignore = co_await replica_.roots.read_root();
    }
  }
  co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}", root->term);
}

bool QuorumLog::is_later_generation(quorum::GenerationId id, const Root& claim, uint64_t predecessor_nonce) const {
  // Only if the replaced root had the claimed term already, another node has stored the seal before it.
  const Term last_term = get_last_sealed_term() + 1 == claim.term ? claim.term - 1 : claim.term;
  const LogGeneration& known = claim.generation;
  if (id.term > last_term || id.term < std::max(known.term, get_checkpoint_term(claim))) return false;
  if (id.term == known.term) return follows_nonce(id.nonce, known.nonce);
  // The others are those of a duplicate in another store.
  const EndpointTag tag = get_endpoint_tag(id.nonce);
  return endpoint_tags_.contains(tag) || follows_nonce(id.nonce, make_first_nonce(tag, predecessor_nonce));
}

Task<Status> QuorumLog::restore_hidden_generation(Term term, uint64_t predecessor_nonce, LogEnd& end) {
  const std::string location = replica_.store.get_location();
  StoredRoot current = replica_.roots.get_last_stored_root();
  const Root claim = current.root;
  if (claim.term != term)
    co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}", claim.term);
  if (claim.is_duplicate_at(location)) co_return Status();
  GenerationSearch search{claim.get_public_id(location), claim.log_nodes.addresses, nullptr, end};
  search.skips_overlap = claim.generation.is_open() && !claim.generation.is_loss_accepted;
  search.is_later = [&](quorum::GenerationId id) { return is_later_generation(id, claim, predecessor_nonce); };
  const std::optional<LogGeneration> generation = co_await find_hidden_generation(links_, std::move(search));
  if (!generation) co_return Status();

  record_rare_branch("hidden generation restored");
  spdlog::error("the log nodes continue the log in a generation of term {} that the root does not name; recovering it",
                generation->term);
  Root root = claim;
  root.generation = *generation;
  root.generation.is_loss_accepted = claim.generation.is_loss_accepted;
  root.generation.serial = claim.generation.serial + kRestoredSerialStep;
  const Result<StoredRoot> stored = co_await replica_.roots.replace_root(std::move(current), std::move(root));
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (generation->term == term) {
    co_return make_error(ErrorCode::kPreconditionFailed, "another node has been the primary of term {}", term);
  }
  end.generation = stored->root.generation;
  end.is_proof = false;
  co_return Status();
}

Task<std::optional<uint64_t>> QuorumLog::confirm_generation(TimePoint deadline) {
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  const std::string location = replica_.store.get_location();
  if (!root->has_open_generation(location)) co_return std::nullopt;
  const quorum::GenerationMembers members = get_generation_members(*root, location);
  if (!co_await quorum::confirm_generation_is_open(proof_links_, members, deadline)) co_return std::nullopt;
  co_return root->generation.nonce;
}

// The root names the generation before and after `start_time`, so each position that was visible then is in the store,
// or committed on that generation. Any two members include one that has such a batch.
Task<LogEnd> QuorumLog::prove_freshness(std::string own_address) {
  const TimePoint start_time = get_current_time();
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  const std::string location = replica_.store.get_location();
  if (!root->has_open_generation(location) || start_time < next_probe_time_)
    co_return co_await StoreLog::prove_freshness(std::move(own_address));

  const quorum::GenerationMembers members = get_generation_members(*root, location);
  TaskGroup tasks;
  Future<Result<std::optional<Position>>> probe =
      tasks.spawn(quorum::confirm_generation_is_open(proof_links_, members, start_time + kMemberTimeout));
  LogEnd end = co_await StoreLog::prove_freshness(std::move(own_address));
  // The members cannot show that the store has lost a segment before their first batch.
  if (end.generation != root->generation || end.root_term != root->generation.term || end.generation.is_loss_accepted ||
      end.free_slot.sequence < end.generation.first_sequence) {
    co_return end;
  }
  // Unreachable members must not delay the next read of the log.
  co_await probe.wait_until_ready(start_time + kProbeInterval);
  if (!probe.is_ready()) co_return end;
  const std::optional<Position> position = probe.take_value().value_or(std::nullopt);
  if (!position) {
    next_probe_time_ = start_time + kFailedProbeDelay;
    co_return end;
  }
  record_rare_branch("freshness proven without the primary");
  end.time = start_time;
  end.position = std::max(end.position, *position);
  end.is_proof = true;
  co_return end;
}

Task<Status> QuorumLog::check_takeover() {
  const std::string location = replica_.store.get_location();
  if (co_await check_recoverable(links_, replica_.roots.get_newest_root(), location)) co_return Status();
  // The primary may have replaced the generation since this node last read the root, or before a rollback.
  const Result<StoredRoot> stored = co_await replica_.roots.read_root();
  FSTORE_CO_RETURN_IF_ERROR(stored);
  FSTORE_CO_RETURN_IF_ERROR(
      co_await check_root(replica_.store, stored->root, {&replica_.roots, 0, /*is_reader=*/true}));
  const Status status = co_await check_recoverable(links_, replica_.roots.get_newest_root(), location);
  if (status) co_return status;
  co_return make_error(ErrorCode::kUnavailable,
                       "{}; start the missing log nodes, or run fstore log --recover if they are lost",
                       status.error().message);
}

// Only a verified primary's term is noted.
void QuorumLog::note_started_term(Term term) {
  StoreLog::note_started_term(term);
  if (term == tagged_term_) return;
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  if (!root->generation.is_open() || root->generation.term != term) return;
  endpoint_tags_.insert(get_endpoint_tag(root->generation.nonce));
  tagged_term_ = term;
}

std::unique_ptr<LogAppender> QuorumLog::open_appender(const LogEnd& end, AppenderCallbacks callbacks) {
  return std::make_unique<SwitchingAppender>(replica_, transport_, links_, end, endpoint_tags_, std::move(callbacks),
                                             [this](LogStatus status) {
                                               const MutexLock lock(mutex_);
                                               status_ = std::move(status);
                                             });
}

LogStatus QuorumLog::get_status() const {
  const MutexLock lock(mutex_);
  return status_;
}

}  // namespace fstore
