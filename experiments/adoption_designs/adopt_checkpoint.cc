// Replaces Adopter::adopt_checkpoint() at link time. The rest of the Adopter, warming included, is the product's.
#include "adoption/adopter.h"
#include "adoption_designs/design.h"
#include "adoption_designs/open_handles.h"
#include "adoption_designs/schema_lock.h"
#include "metadata/stored_objects.h"

namespace fstore {
namespace {

using experiment::design_counters;
using experiment::Planning;
using experiment::SchemaLockGuard;

// Requires the schema lock.
Status commit_plan(Engine& engine, PageFetcher& fetcher, AdoptionPlan plan) {
  FSTORE_RETURN_IF_ERROR(engine.commit_adoption(std::move(plan)));
  if (experiment::get_design().invalidates_all_handles) experiment::invalidate_all_handles(engine, fetcher);
  return {};
}

Task<Status> adopt_by_locked_walk(Engine& engine, PageFetcher& fetcher, ObjectStore& store, const Root& root) {
  SchemaLockGuard lock(SchemaLockGuard::Owner::kAdoption);
  co_await lock.acquire_lock();
  const Result<Catalog> catalog = co_await read_catalog(store, root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  co_return commit_plan(engine, fetcher, AdoptionPlan::prepare(*engine.get_snapshot(), *catalog));
}

Task<Status> adopt_by_rebased_diff(Engine& engine, PageFetcher& fetcher, const Catalog& changes) {
  AdoptionPlan plan = AdoptionPlan::prepare(*engine.get_snapshot(), changes);
  SchemaLockGuard lock(SchemaLockGuard::Owner::kAdoption);
  co_await lock.acquire_lock();
  co_return commit_plan(engine, fetcher, std::move(plan));
}

Task<Status> adopt_by_repeated_walk(Engine& engine, PageFetcher& fetcher, ObjectStore& store, const Root& root) {
  Result<Catalog> catalog;
  for (bool is_retry = false;; is_retry = true) {
    const std::shared_ptr<const Snapshot> snapshot = engine.get_snapshot();
    if (!is_retry || experiment::get_design().planning == Planning::kRepeatedWalk) {
      catalog = co_await read_catalog(store, root);
      FSTORE_CO_RETURN_IF_ERROR(catalog);
    }
    AdoptionPlan plan = AdoptionPlan::prepare(*snapshot, *catalog);
    SchemaLockGuard lock(SchemaLockGuard::Owner::kAdoption);
    co_await lock.acquire_lock();
    if (plan.schema_epoch == engine.get_snapshot()->point.schema_epoch) {
      co_return commit_plan(engine, fetcher, std::move(plan));
    }
    ++design_counters.discarded_plan_count;
  }
}

}  // namespace

Task<Status> Adopter::adopt_checkpoint(const Root& root) {
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  CheckpointWarmer warmer(*snapshot, fetcher_);
  const Result<Catalog> changes = co_await read_changes_and_warm(root, *snapshot, warmer);
  FSTORE_CO_RETURN_IF_ERROR(changes);

  Status status;
  if (const Planning planning = experiment::get_design().planning; planning == Planning::kLockedWalk) {
    status = co_await adopt_by_locked_walk(engine_, fetcher_, store_, root);
  } else if (planning == Planning::kRebasedDiff) {
    status = co_await adopt_by_rebased_diff(engine_, fetcher_, *changes);
  } else {
    status = co_await adopt_by_repeated_walk(engine_, fetcher_, store_, root);
  }
  if (status) co_await warmer.mark_replaced_pages_obsolete({});
  co_return status;
}

}  // namespace fstore
