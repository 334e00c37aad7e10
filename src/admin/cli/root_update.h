#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "storage/metadata/root_tracker.h"

namespace fstore {

using SpaceReclaimer = std::function<Task<>(RootTracker&, ErrorReporter&)>;

// Checks the store's conditional writes, and then runs `update`, which changes the setting `setting_name` in the root.
// It succeeds once a backup of the root has the change too, and repeats `update` if a repair has undone it before.
// `free_space`, if any, runs meanwhile. A timeout is kStoreFull if the store is full by then, and else kUnavailable.
// `timeout` applies to the check and to the update separately.
Task<Status> update_root_setting(ObjectStore& store, std::string_view setting_name, Duration timeout,
                                 absl::FunctionRef<Task<Status>(RootTracker&)> update, SpaceReclaimer free_space = {});

}  // namespace fstore
