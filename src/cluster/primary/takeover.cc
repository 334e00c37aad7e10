#include "cluster/primary/takeover.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "runtime/base/task_group.h"
#include "storage/format/standby.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/skipped_terms.h"

namespace fstore {
namespace {

// Gives a duplicate, whose log ends at `position`, an id and positions of its own.
Status separate_from_original(Root& root, std::string_view location, Position position, uint64_t random_bits) {
  const Result<Position> first_position = root.choose_first_position(position, random_bits);
  FSTORE_RETURN_IF_ERROR(first_position);
  const std::string original_location = root.location;
  const uint64_t original_id = root.get_public_id(original_location);
  root.origins.push_back(
      {original_id, position, *first_position, root.origins.empty() ? 1 : root.origins.back().first_term});
  root.duplicate_id = root.get_public_id(location);
  root.location = location;
  root.log_nodes = {};
  if (root.generation.is_open()) root.generation = {root.generation.serial + 1};
  spdlog::warn(
      "this prefix is a duplicate of database {:016x} in {:?}, and continues as database {:016x} at position {}",
      original_id, original_location, root.duplicate_id, *first_position);
  return {};
}

// Returns the root by which this node claims the term after that of `root`.
Task<Result<Root>> make_claim(Log& log, Root root, std::string location, std::string address, uint64_t nonce) {
  Root claim = migrate_root(root, location);
  ++claim.term;
  claim.primary_address = std::move(address);
  claim.primary_nonce = nonce;
  // The log of a standby grows until it is sealed, so the start of its position gap is not known yet.
  if (claim.is_duplicate_at(location) && !is_standby(claim)) {
    const LogEnd end = co_await log.catch_up();
    FSTORE_CO_RETURN_IF_ERROR(separate_from_original(claim, location, end.position, nonce));
  }
  co_return claim;
}

// Repeats a claim that has lost to an update within the same term, such as a checkpoint.
Task<Result<StoredRoot>> store_claim(const Replica& replica, Log& log, StoredRoot current, std::string address,
                                     uint64_t nonce, std::function<bool()> should_abandon_claim) {
  const Term previous_term = current.root.term;
  while (true) {
    Result<Root> claim = co_await make_claim(log, current.root, replica.store.get_location(), address, nonce);
    FSTORE_CO_RETURN_IF_ERROR(claim);
    Result<StoredRoot> claimed = co_await replica.roots.replace_root(current, std::move(*claim), should_abandon_claim);
    if (claimed) co_return claimed;
    record_rare_branch("candidate lost the root update");
    current = replica.roots.get_last_stored_root();  // The failed update has read it.
    if (replica.roots.get_newest_root()->term != previous_term || should_abandon_claim()) co_return claimed;
    record_rare_branch("claim repeated after an update in the same term");
  }
}

// The store may have rolled the root back before `claim`, or have applied `claim` over a later root. Returns once that
// is ruled out, or the root has another term. A missing object may be a false 404, so no failure ends the node.
// The result is that of check_root().
Task<uint64_t> verify_claim(const Replica& replica, Root claim, std::function<void()> on_progress) {
  for (Backoff backoff; replica.roots.get_newest_root()->term == claim.term;) {
    uint64_t applied_end_sequence = 0;
    if (const auto snapshot = replica.engine.get_snapshot()) applied_end_sequence = snapshot->point.next_slot.sequence;
    const Result<uint64_t> last_used_id =
        co_await check_root(replica.store, claim, {&replica.roots, applied_end_sequence});
    if (last_used_id) {
      on_progress();
      co_return *last_used_id;
    }
    replica.errors.report_error("checking that the root is current", last_used_id.error());
    co_await backoff.sleep();
    if (const Result<StoredRoot> stored = co_await replica.roots.read_root();
        stored && stored->root.term == claim.term) {
      claim = stored->root;
    }
  }
  co_return claim.checkpoint.id;
}

Task<> wait_until_ready(Future<uint64_t> future) { co_await future.wait_until_ready(kNoDeadline); }

}  // namespace

Task<Result<Leadership>> take_over(const Replica& replica, Log& log, StoredRoot current, std::string address,
                                   uint64_t nonce, std::optional<ReportedLogEnd> reported_end,
                                   std::function<bool()> should_abandon_claim, std::function<void()> on_progress) {
  const std::string predecessor_address = current.root.primary_address;
  const uint64_t predecessor_nonce = current.root.primary_nonce;
  const bool is_duplicate = current.root.is_duplicate_at(replica.store.get_location());
  Result<StoredRoot> claimed = co_await store_claim(replica, log, std::move(current), std::move(address), nonce,
                                                    std::move(should_abandon_claim));
  FSTORE_CO_RETURN_IF_ERROR(claimed);
  on_progress();
  // After the claim, the old primary acknowledges only batches that precede the seal.
  if (reported_end &&
      (reported_end->term + 1 != claimed->root.term || get_current_time() >= reported_end->expiry_time)) {
    reported_end.reset();
  }

  TaskGroup tasks;
  // A duplicate may have received a later manifest of its original without the log.
  Future<uint64_t> last_used_id = is_duplicate ? make_ready_future(claimed->root.checkpoint.id)
                                               : tasks.spawn(verify_claim(replica, claimed->root, on_progress));
  const auto seal_log = [&] {
    return log.seal_earlier_terms({claimed->root, predecessor_address, is_duplicate, reported_end,
                                   [&] { return wait_until_ready(last_used_id); }, on_progress, predecessor_nonce});
  };
  Result<LogEnd> end = co_await seal_log();
  FSTORE_CO_RETURN_IF_ERROR(end);
  if (Root root = claimed->root; is_standby(root)) {
    for (Backoff backoff; replica.roots.get_newest_root()->term == root.term; co_await backoff.sleep()) {
      const Status status = co_await seal_skipped_terms(replica.store, root);
      if (status) break;
      replica.errors.report_error("sealing the skipped terms", status.error());
    }
    FSTORE_CO_RETURN_IF_ERROR(separate_from_original(root, replica.store.get_location(), end->position, nonce));
    claimed = co_await replica.roots.replace_root(std::move(*claimed), std::move(root));
    FSTORE_CO_RETURN_IF_ERROR(claimed);
    end = co_await seal_log();  // Writes the segment that follows the gap.
    FSTORE_CO_RETURN_IF_ERROR(end);
  }
  claimed = co_await skip_used_checkpoint_ids(replica.store, replica.roots, replica.errors, *claimed,
                                              last_used_id.take_value());
  FSTORE_CO_RETURN_IF_ERROR(claimed);
  co_return Leadership{std::move(*claimed), *end, predecessor_address};
}

}  // namespace fstore
