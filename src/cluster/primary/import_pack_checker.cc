#include "cluster/primary/import_pack_checker.h"

#include <algorithm>

#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"
#include "storage/metadata/import_markers.h"
#include "storage/object_store/listing.h"

namespace fstore {

bool ImportPackChecker::attaches_packs(const Transaction& transaction) {
  return std::ranges::find(transaction, Mutation::Type::kAttachPacks, &Mutation::type) != transaction.end();
}

Task<Status> ImportPackChecker::check_packs(const Transaction& transaction, const Leases& leases, TimePoint deadline) {
  std::map<uint64_t, SharedStatus> checks;
  for (const Mutation& mutation : transaction) {
    if (mutation.type != Mutation::Type::kAttachPacks) continue;
    const auto [check, is_new] =
        checks_.emplace(compute_hash(mutation.value), std::make_shared<std::optional<Status>>());
    checks.insert(*check);
    if (!is_new) continue;
    auto packs = decode_valid_value<std::vector<PackUsage>>(mutation.value);
    const auto lease = packs.empty() ? leases.end() : leases.find(get_pack_import(packs.front().pack));
    tasks_.spawn(
        run_check(std::move(packs), lease != leases.end() && is_revocable_import(lease->second), check->second));
  }
  Status result;
  for (const auto& [hash, status] : checks) {
    while (!*status && get_current_time() < deadline) co_await check_finished_.wait(deadline);
    if (!*status) co_return make_error(ErrorCode::kUnavailable, "timeout while listing the packs of the import");
    if (result) result = **status;
  }
  for (const auto& [hash, status] : checks) checks_.erase(hash);
  co_return result;
}

Task<> ImportPackChecker::run_check(std::vector<PackUsage> packs, bool is_revocable, SharedStatus status) {
  Status result;
  if (is_revocable) result = co_await protect_packs(get_pack_import(packs.front().pack));
  if (result) result = co_await find_packs(std::move(packs));
  *status = std::move(result);
  check_finished_.notify_all();
}

Task<Status> ImportPackChecker::protect_packs(LeaseId import) {
  const Status status = co_await prevent_revocation(store_, import, term_);
  if (status) co_return status;
  if (status.error().code == ErrorCode::kNotFound) {
    record_rare_branch("commit of a revoked import refused");
    co_return make_error(ErrorCode::kNotFound,
                         "import {} was discarded when its lease ended on a full store; abort it and import again",
                         import);
  }
  errors_.report_error("committing an import", status.error());
  co_return make_error(ErrorCode::kUnavailable, "the commit of import {} could not be marked in the store", import);
}

// All of `packs` belong to one import.
Task<Status> ImportPackChecker::find_packs(std::vector<PackUsage> packs) {
  std::map<PackId, uint32_t> missing_sizes;
  for (const PackUsage& usage : packs) missing_sizes.emplace(usage.pack, usage.total_bytes);
  const auto remove_listed_pack = [&](const ObjectSummary& object) {
    const auto missing = missing_sizes.find(parse_pack_key(object.key).value_or(0));
    if (missing != missing_sizes.end() && object.size >= missing->second) missing_sizes.erase(missing);
    return !missing_sizes.empty();
  };
  if (!packs.empty() &&
      !co_await visit_objects(store_, {get_pack_key_prefix(packs.front().pack)}, remove_listed_pack)) {
    co_return make_error(ErrorCode::kUnavailable, "the packs of the import could not be listed");
  }
  if (missing_sizes.empty()) co_return Status();
  co_return make_error(ErrorCode::kNotFound, "{} of the {} packs of import {} are not in the primary's store",
                       missing_sizes.size(), packs.size(), get_pack_import(packs.front().pack));
}

}  // namespace fstore
