#include "admin/cli/root_update.h"

#include <random>

#include "admin/cli/units.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/store_checker.h"

namespace fstore {
namespace {

Task<Status> check_store_and_update(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration timeout,
                                    absl::FunctionRef<Task<Status>(RootTracker&)> update) {
  StoreChecker checker(store, roots, errors, timeout, std::random_device()());
  co_await checker.run(true);
  if (checker.get_violation()) co_return tl::unexpected(*checker.get_violation());
  co_return co_await update(roots);
}

}  // namespace

Task<Status> update_root_setting(ObjectStore& store, std::string_view setting_name, Duration timeout,
                                 absl::FunctionRef<Task<Status>(RootTracker&)> update, SpaceReclaimer free_space) {
  ErrorReporter errors;
  RootTracker roots(store, errors);
  TaskGroup tasks;
  if (free_space) tasks.spawn(free_space(roots, errors));
  Future<Status> updated = tasks.spawn(check_store_and_update(store, roots, errors, timeout, update));
  co_await updated.wait_until_ready(get_current_time() + timeout);
  if (updated.is_ready()) co_return updated.take_value();
  co_return make_error(errors.is_store_full() ? ErrorCode::kStoreFull : ErrorCode::kUnavailable,
                       "timeout after {}; the {} may still change. {}", format_duration(timeout), setting_name,
                       errors.get_recent_error(get_current_time()));
}

}  // namespace fstore
