#include "cluster/store_log/store_log.h"

#include "cluster/store_log/seal_guard.h"
#include "cluster/store_log/tail_recovery.h"
#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/format/standby.h"
#include "storage/log/log_objects.h"

namespace fstore {

Task<LogEnd> StoreLog::prove_freshness(std::string own_address) {
  const TimePoint query_time = get_current_time();
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  const bool has_open_generation = root->has_open_generation(replica_.store.get_location());
  // The nodes that a duplicate names are those of its original.
  const bool asks_nodes = !has_open_generation && !root->is_duplicate_at(replica_.store.get_location());
  if (asks_nodes) watcher_.query_nodes(own_address);
  LogEnd end = co_await catch_up();
  end.is_proof &= !has_open_generation;
  if (!end.is_proof || !asks_nodes) co_return end;

  co_await watcher_.wait_for_replies(get_extra_query_timeout());
  while (end.is_proof) {
    const LogSlot slot = std::max(end.free_slot, replica_.engine.get_snapshot()->point.next_slot);
    end.position = replica_.engine.get_snapshot()->point.position;
    const std::vector<std::string> addresses = watcher_.list_nodes_ahead_of(slot);
    if (addresses.empty()) break;
    for (const std::string& address : addresses) {
      if (const Status status = co_await watcher_.check_slot_is_stored(address, slot); !status) {
        replica_.errors.report_error("reading the log", status.error());
        end.is_proof = false;
        co_return end;
      }
    }
    end = co_await catch_up();
    if (end.free_slot > slot) continue;
    // They have found the slot in their store, and this node has then not found it in its own.
    for (const std::string& address : addresses) watcher_.ignore_node(address);
  }
  end.time = query_time;
  co_return end;
}

Duration StoreLog::get_extra_query_timeout() const {
  return has_followed_primary_ || replica_.roots.get_own_first_slot().term > 0 ? Duration() : kStartingNodeQueryDelay;
}

Status StoreLog::check_claim_is_newest(const Root& claim, const LogEnd& end) const {
  if (end.root_term != claim.term) {
    record_rare_branch("candidate superseded while sealing");
    return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}", end.root_term);
  }
  const LogSlot applied_slot = replica_.engine.get_snapshot()->point.next_slot;
  if (end.free_slot.term > claim.term ||
      (applied_slot.term >= claim.term && applied_slot.sequence > claim.get_log_floor())) {
    return make_error(ErrorCode::kPreconditionFailed, "another node has written log objects of term {} or later",
                      claim.term);
  }
  return {};
}

Task<Result<LogEnd>> StoreLog::seal_earlier_terms(SealRequest request) {
  const Root& claim = request.claim;
  TailRecovery recovery(replica_, transport_, claim);
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  const bool has_reported_end =
      request.reported_end && snapshot && snapshot->point.position >= request.reported_end->position;
  // Nodes are ahead of the store while a generation is open, whose members have what the store may have lost.
  if (!request.is_duplicate && !has_reported_end && !claim.generation.is_open()) {
    recovery.query_nodes(request.predecessor_address, get_extra_query_timeout());
  }
  if (!request.is_duplicate && !has_reported_end) recovery.check_own_segments();
  SealGuard guard(replica_, claim);

  tailer_.expect_segments_in_flight();
  LogEndHints hints{request.reported_end};
  std::optional<LogSlot> filled_slot;
  LogSlot newest_slot;
  for (Backoff backoff;;) {
    const LogEnd end = co_await tailer_.catch_up(std::exchange(hints, {request.reported_end}));
    FSTORE_CO_RETURN_IF_ERROR(check_claim_is_newest(claim, end));
    const LogSlot slot = end.free_slot;
    if (slot > newest_slot) {
      newest_slot = slot;
      request.on_progress();
    }
    if (tailer_.get_stored_end().sequence > slot.sequence) continue;
    // The free slot of an outdated root may have been collected.
    co_await request.wait_for_verified_claim();
    if (const Term root_term = replica_.roots.get_newest_root()->term; root_term > claim.term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}", root_term);
    }
    Status status = co_await recovery.restore_own_segments();
    if (status) status = co_await guard.copy_exposed_segments(slot);
    if (!status) {
      replica_.errors.report_error("sealing the log", status.error());
      co_await backoff.sleep();
      continue;
    }
    if (slot.term == claim.term) {
      replica_.roots.begin_own_term(slot);
      // The gap in a standby's root is its source's, and the standby may lack the log before it.
      if (is_standby(claim)) co_return end;
      co_return co_await write_position_gap(claim, end);
    }
    if (std::exchange(filled_slot, std::nullopt) == slot) {
      replica_.errors.report_error(
          "sealing the log", {ErrorCode::kUnavailable,
                              fmt::format("a PUT found '{}' filled, and a GET found it free", get_log_key(slot))});
      co_await backoff.sleep();
    }
    Result<bool> may_seal = co_await recovery.restore_segments(slot);
    if (may_seal == true && end.generation.is_open() && slot.sequence < end.generation.first_sequence) {
      may_seal = make_error(ErrorCode::kCorrupt, "object '{}' is missing; put it back, or run fstore repair",
                            get_log_key(slot));
    }
    if (may_seal != true) {
      if (!may_seal) replica_.errors.report_error("sealing the log", may_seal.error());
      co_await backoff.sleep();
      continue;
    }

    last_sealed_term_ = slot.term;
    guard.record_attempt(slot);
    const Result<std::string> etag =
        co_await create_log_object(replica_.store, slot, share_bytes(encode_object(Seal())));
    if (etag && slot.term + 1 == claim.term) hints.own_first_slot = {claim.term, slot.sequence};
    if (has_error_code(etag, ErrorCode::kPreconditionFailed)) {
      record_rare_branch("slot filled before it was sealed");
    } else if (!etag) {
      replica_.errors.report_error("sealing the log", etag.error());
      co_await backoff.sleep();
      continue;
    }
    filled_slot = slot;
  }
}

Task<Result<LogEnd>> StoreLog::write_position_gap(Root claim, LogEnd end) {
  const SegmentHeader header{claim.database_id, end.free_slot, claim.skip_position_gap(end.position),
                             /*ends_with_cut=*/false, get_wall_time_ms()};
  for (Backoff backoff; end.position < header.previous_position;) {
    const Result<std::string> etag =
        co_await create_log_object(replica_.store, header.slot, SegmentBuilder().finish_segment(header));
    if (!etag) {
      replica_.errors.report_error("writing the log", etag.error());
      co_await backoff.sleep();
    }
    end = co_await catch_up();
    if (end.root_term > claim.term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}", end.root_term);
    }
  }
  co_return end;
}

}  // namespace fstore
