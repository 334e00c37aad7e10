// What `fstore inspect` reports, as the JSON that --json prints. Table names are escaped to printable text.
#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "admin/inspect/verifier.h"

namespace fstore::inspect {

// The first and the last have the arrays "damage" and "notes". The others fail if they meet damage.
Task<Result<boost::json::object>> report_summary(ObjectStore& store);
// The checkpoints that the root retains, oldest first.
Task<Result<boost::json::object>> report_checkpoints(ObjectStore& store);
// The tables of a checkpoint, by default the newest, whose names start with `prefix`.
Task<Result<boost::json::object>> report_tables(ObjectStore& store, std::optional<uint64_t> checkpoint_id,
                                                std::string prefix);
// The tables that differ between two checkpoints and have had a name that starts with `prefix`.
Task<Result<boost::json::object>> report_difference(ObjectStore& store, uint64_t from_id, uint64_t to_id,
                                                    std::string prefix);
Task<Result<boost::json::object>> report_verification(ObjectStore& store, VerifyOptions options);

}  // namespace fstore::inspect
