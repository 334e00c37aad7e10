#pragma once

#include <optional>

#include "storage/metadata/root_tracker.h"

namespace fstore {

// Returns once `roots` has seen the database's root. If the prefix is empty, it creates a database with
// `new_root` or, without one, waits for a primary to do so. A prefix that holds anything else is a fatal error.
Task<> open_database(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, std::optional<Root> new_root);

}  // namespace fstore
