#include "cluster/primary/takeover.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "cluster/store_log/tail_recovery.h"
#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/root_check.h"

namespace fstore {
namespace {

// Gives a duplicate, whose log ends at `position`, an id and positions of its own.
Status separate_from_original(Root& root, std::string_view location, Position position, uint64_t random_bits) {
  const Result<Position> first_position = root.choose_first_position(position, random_bits);
  FSTORE_RETURN_IF_ERROR(first_position);
  const uint64_t original_id = root.get_public_id(root.location);
  root.origins.push_back(
      {original_id, position, *first_position, root.origins.empty() ? 1 : root.origins.back().first_term});
  root.duplicate_id = root.get_public_id(location);
  spdlog::warn(
      "this prefix is a duplicate of database {:016x} in {:?}, and continues as database {:016x} at position {}",
      original_id, root.location, root.duplicate_id, *first_position);
  return {};
}

// Begins the term with an empty segment that advances the log to the duplicate's first position, unless it is there.
Task<Result<Leadership>> write_position_gap(const Replica& replica, LogTailer& tailer, Leadership leadership) {
  const Root& root = leadership.root.root;
  LogEnd& end = leadership.log_end;
  const SegmentHeader header{root.database_id, end.free_slot, root.skip_position_gap(end.position),
                             /*ends_with_cut=*/false, get_wall_time_ms()};
  for (Backoff backoff; end.position < header.previous_position;) {
    const Result<std::string> etag = co_await replica.store.put_object({.key = get_log_key(header.slot),
                                                                        .body = SegmentBuilder().finish_segment(header),
                                                                        .if_absent = true,
                                                                        .priority = Priority::kControl});
    if (!etag) {
      replica.errors.report_error("writing the log", etag.error());
      co_await backoff.sleep();
    }
    end = co_await tailer.catch_up();
    if (end.root_term != root.term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}", end.root_term);
    }
  }
  co_return leadership;
}

// The store may have rolled the root back before `claim`, or have applied `claim` over a later root. Returns once that
// is ruled out, or the root has another term. A missing object may be a false 404, so no failure ends the node.
// The result is that of check_root().
Task<uint64_t> verify_claim(const Replica& replica, Root claim, std::function<void()> on_failure) {
  for (Backoff backoff; replica.roots.get_newest_root()->term == claim.term;) {
    uint64_t applied_end_sequence = 0;
    if (const auto snapshot = replica.engine.get_snapshot()) applied_end_sequence = snapshot->point.next_slot.sequence;
    const Result<uint64_t> last_used_id =
        co_await check_root(replica.store, claim, {&replica.roots, applied_end_sequence});
    if (last_used_id) co_return *last_used_id;
    replica.errors.report_error("checking that the root is current", last_used_id.error());
    on_failure();
    co_await backoff.sleep();
    if (const Result<StoredRoot> stored = co_await replica.roots.read_root();
        stored && stored->root.term == claim.term) {
      claim = stored->root;
    }
  }
  co_return claim.checkpoint.id;
}

// Calls `on_stall` unless it is cancelled first. The timeout doubles with each earlier term that has no checkpoint, so
// that candidates do not depose each other without end on a store that is slow for all of them.
Task<> detect_stalled_step(Root claim, std::function<void()> on_stall) {
  constexpr Duration kStepTimeout = 10s;
  constexpr Term kMaxDoublingCount = 10;
  const Term checkpoint_term = claim.checkpoint_terms.empty() ? 1 : claim.checkpoint_terms.back();
  const Term failed_term_count = claim.term - std::min(claim.term, checkpoint_term + 1);
  co_await sleep_for(kStepTimeout * (1 << std::min(failed_term_count, kMaxDoublingCount)));
  on_stall();
}

}  // namespace

Task<Result<Leadership>> take_over(const Replica& replica, Transport& transport, LogTailer& tailer, StoredRoot current,
                                   std::string address, uint64_t nonce, std::optional<PendingLogWrite>& pending_seal,
                                   std::optional<ReportedLogEnd> reported_end,
                                   std::function<bool()> should_abandon_claim) {
  const std::string location = replica.store.get_location();
  Root claim = migrate_root(current.root, location);
  const Term term = ++claim.term;
  const std::string predecessor_address = std::exchange(claim.primary_address, std::move(address));
  claim.primary_nonce = nonce;
  const bool is_duplicate = claim.is_duplicate_at(location);
  if (is_duplicate) {
    const LogEnd end = co_await tailer.catch_up();
    FSTORE_CO_RETURN_IF_ERROR(separate_from_original(claim, location, end.position, nonce));
  }
  if (!claim.location.empty()) claim.location = location;
  TailRecovery recovery(replica, transport, claim);
  Result<StoredRoot> claimed =
      co_await replica.roots.replace_root(std::move(current), std::move(claim), std::move(should_abandon_claim));
  if (!claimed) record_rare_branch("candidate lost the root update");
  FSTORE_CO_RETURN_IF_ERROR(claimed);
  // After the claim, the old primary acknowledges only segments that precede the seal.
  if (reported_end && (reported_end->term + 1 != term || get_current_time() >= reported_end->expiry_time)) {
    reported_end.reset();
  }
  // The nodes that a duplicate lists are those of its original.
  if (!is_duplicate) recovery.query_nodes(predecessor_address);

  const SharedBytes seal = share_bytes(encode_object(Seal()));
  Backoff backoff;
  std::optional<LogSlot> filled_slot;
  const auto mark_seal_pending = [&] {
    if (!pending_seal) pending_seal = {get_current_time(), seal->size()};
  };
  TaskGroup tasks;
  // A duplicate may have received a later manifest of its original without the log.
  std::optional<Future<uint64_t>> verification;
  if (!is_duplicate) verification = tasks.spawn(verify_claim(replica, claimed->root, mark_seal_pending));
  uint64_t last_used_id = 0;
  while (true) {
    TaskGroup stall_detection;
    stall_detection.spawn(detect_stalled_step(claimed->root, mark_seal_pending));
    // It passes the seals written so far and then reads the root.
    const LogEnd end = co_await tailer.catch_up(mark_seal_pending, reported_end);
    if (end.root_term != term) {
      record_rare_branch("candidate superseded while sealing");
      co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}", end.root_term);
    }
    const LogSlot applied_slot = replica.engine.get_snapshot()->point.next_slot;
    if (end.free_slot.term > term ||
        (applied_slot.term >= term && applied_slot.sequence > claimed->root.get_log_floor())) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node has written log objects of term {} or later",
                           term);
    }
    if (applied_slot.sequence > end.free_slot.sequence) continue;
    // The free slot of an outdated root may have been collected.
    if (verification) {
      last_used_id = co_await *verification;
      verification.reset();
    }
    if (const Term root_term = replica.roots.get_newest_root()->term; root_term > term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}", root_term);
    }
    if (end.free_slot.term == term) {
      claimed = co_await skip_used_checkpoint_ids(replica.store, replica.roots, replica.errors, *claimed, last_used_id);
      FSTORE_CO_RETURN_IF_ERROR(claimed);
      replica.roots.begin_own_term(end.free_slot);
      co_return co_await write_position_gap(replica, tailer, {std::move(*claimed), end, predecessor_address});
    }
    if (std::exchange(filled_slot, std::nullopt) == end.free_slot) {
      replica.errors.report_error(
          "sealing the log", {ErrorCode::kUnavailable, fmt::format("a PUT found '{}' filled, and a GET found it free",
                                                                   get_log_key(end.free_slot))});
      co_await backoff.sleep();
    }
    const Result<bool> may_seal = co_await recovery.restore_segments(end.free_slot);
    if (may_seal != true) {
      if (!may_seal) replica.errors.report_error("sealing the log", may_seal.error());
      mark_seal_pending();
      co_await backoff.sleep();
      continue;
    }

    mark_seal_pending();
    const Result<std::string> etag = co_await replica.store.put_object(
        {.key = get_log_key(end.free_slot), .body = seal, .if_absent = true, .priority = Priority::kControl});
    if (has_error_code(etag, ErrorCode::kPreconditionFailed)) {
      record_rare_branch("slot filled before it was sealed");
    } else if (!etag) {
      replica.errors.report_error("sealing the log", etag.error());
      co_await backoff.sleep();
      continue;
    }
    filled_slot = end.free_slot;
    pending_seal.reset();
  }
}

}  // namespace fstore
