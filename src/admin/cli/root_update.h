#pragma once

#include <absl/functional/function_ref.h>

#include "storage/metadata/root_tracker.h"

namespace fstore {

// Checks the store's conditional writes, and then runs `update`, which changes the setting `setting_name` in the root.
Task<Status> update_root_setting(ObjectStore& store, std::string_view setting_name, Duration timeout,
                                 absl::FunctionRef<Task<Status>(RootTracker&)> update);

}  // namespace fstore
