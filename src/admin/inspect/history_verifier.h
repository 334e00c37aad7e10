#pragma once

#include "admin/inspect/stored_database.h"
#include "admin/inspect/verifier.h"

namespace fstore::inspect {

// Checks what only the history of `root` needs: the catalog of each kept checkpoint, the log up to the next one, and
// every page of the packs that these name, apart from `checked_packs`. A part that leaves the history meanwhile is no
// damage.
Task<Status> verify_history(ObjectStore& store, const Root& root, std::set<PackId> checked_packs, VerifyOptions options,
                            Verification& result);

}  // namespace fstore::inspect
