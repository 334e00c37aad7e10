#include "admin/cli/root_update.h"

#include <random>

#include "admin/cli/units.h"
#include "runtime/base/backoff.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/store_checker.h"

namespace fstore {
namespace {

// A backup of an outdated root could supersede the one that restores it.
Task<Status> ensure_root_is_current(ObjectStore& store, RootTracker& roots) {
  const Result<StoredRoot> stored = co_await roots.read_root();
  FSTORE_CO_RETURN_IF_ERROR(stored);
  FSTORE_CO_RETURN_IF_ERROR(co_await check_root(store, stored->root, {.roots = &roots}));
  co_return check_settings_are_writable(*roots.get_newest_root());
}

// Returns a root that was stored after the backup of `root`.
Task<Root> back_up_and_read_root(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Root root) {
  for (Backoff backoff;; co_await backoff.sleep()) {
    Status status = co_await store_root_backup(store, root);
    if (status) status = (co_await roots.read_root()).map([](const StoredRoot&) {});
    if (status) co_return *roots.get_newest_root();
    errors.report_error("writing a backup of the root", status.error());
  }
}

Task<Status> check_store(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration timeout) {
  StoreChecker checker(store, roots, errors, timeout, std::random_device()());
  co_await checker.run(true);
  if (checker.get_violation()) co_return tl::unexpected(*checker.get_violation());
  co_return Status();
}

Task<Status> update_and_back_up_root(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                                     absl::FunctionRef<Task<Status>(RootTracker&)> update) {
  for (Backoff backoff;; co_await backoff.sleep()) {
    const Status status = co_await ensure_root_is_current(store, roots);
    if (has_error_code(status, ErrorCode::kUnavailable)) {
      errors.report_error("checking that the root is current", status.error());
      continue;
    }
    FSTORE_CO_RETURN_IF_ERROR(status);
    FSTORE_CO_RETURN_IF_ERROR(co_await update(roots));
    const Root updated = *roots.get_newest_root();
    // Until a copy or a duplicate has a primary, other programs replace its root.
    if (updated.primary_address.empty() || updated.is_duplicate_at(store.get_location())) {
      co_return Status();
    }
    // The store may have applied the update over a later root, which this restores.
    if (!co_await ensure_root_is_current(store, roots)) continue;
    const Root root = co_await back_up_and_read_root(store, roots, errors, *roots.get_newest_root());
    // Otherwise a repair, which raises the term, may have preceded the backup.
    if (root.term == updated.term ||
        (root.stored_format == updated.stored_format && root.history_window_ms == updated.history_window_ms &&
         root.log_nodes == updated.log_nodes)) {
      co_return Status();
    }
  }
}

}  // namespace

Task<Status> update_root_setting(ObjectStore& store, std::string_view setting_name, Duration timeout,
                                 absl::FunctionRef<Task<Status>(RootTracker&)> update, SpaceReclaimer free_space) {
  ErrorReporter errors;
  RootTracker roots(store, errors);
  TaskGroup tasks;
  if (free_space) tasks.spawn(free_space(roots, errors));
  Future<Status> checked = tasks.spawn(check_store(store, roots, errors, timeout));
  co_await checked.wait_until_ready(get_current_time() + timeout);
  if (checked.is_ready()) {
    FSTORE_CO_RETURN_IF_ERROR(checked.take_value());
    Future<Status> updated = tasks.spawn(update_and_back_up_root(store, roots, errors, update));
    co_await updated.wait_until_ready(get_current_time() + timeout);
    if (updated.is_ready()) co_return updated.take_value();
  }
  co_return make_error(errors.is_store_full() ? ErrorCode::kStoreFull : ErrorCode::kUnavailable,
                       "timeout after {}; the {} may still change. {}", format_duration(timeout), setting_name,
                       errors.get_recent_error(get_current_time()));
}

}  // namespace fstore
