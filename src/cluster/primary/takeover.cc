#include "cluster/primary/takeover.h"

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore {

Task<Result<Leadership>> take_over(const Replica& replica, LogTailer& tailer, StoredRoot current, std::string address,
                                   uint64_t nonce, std::optional<PendingLogWrite>& pending_seal) {
  Root claim = current.root;
  const Term term = ++claim.term;
  const std::string predecessor_address = std::exchange(claim.primary_address, std::move(address));
  claim.primary_nonce = nonce;
  Result<StoredRoot> claimed = co_await replica.roots.replace_root(std::move(current), std::move(claim));
  if (!claimed) record_rare_branch("candidate lost the root update");
  FSTORE_CO_RETURN_IF_ERROR(claimed);

  const SharedBytes seal = share_bytes(encode_object(Seal()));
  Backoff backoff;
  std::optional<LogSlot> filled_slot;
  const auto mark_seal_pending = [&] {
    if (!pending_seal) pending_seal = {get_current_time(), seal->size()};
  };
  while (true) {
    // It passes the seals written so far and then reads the root.
    const LogEnd end = co_await tailer.catch_up(mark_seal_pending);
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
    if (end.free_slot.term == term) {
      replica.roots.begin_own_term(end.free_slot);
      co_return Leadership{std::move(*claimed), end, predecessor_address};
    }
    if (std::exchange(filled_slot, std::nullopt) == end.free_slot) {
      replica.errors.report_error(
          "sealing the log", {ErrorCode::kUnavailable, fmt::format("a PUT found '{}' filled, and a GET found it free",
                                                                   get_log_key(end.free_slot))});
      co_await backoff.sleep();
    }

    if (const Status status = co_await check_log_end(replica.store, claimed->root, end.free_slot, end.position,
                                                     term - 1, LogSearch::kFull);
        !status) {
      replica.errors.report_error("sealing the log", status.error());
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
