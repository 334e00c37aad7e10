// The requests of an inspection. None of them writes.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <string>

#include "storage/object_store/object_store.h"

namespace fstore::inspect {

inline constexpr int kMaxCorruptReadCount = 6;

using ObjectSizes = std::map<std::string, uint64_t>;  // By key.
using Checker = absl::AnyInvocable<Status(const SharedBytes&)>;

Task<Result<ObjectSizes>> list_all_objects(ObjectStore& store, std::string prefix);

// Reads an object and passes it to `check`. After kCorrupt it reads again, since the damage may be in transit.
Task<Status> check_object(ObjectStore& store, GetRequest request, Checker check);

// Runs `run_item` for each index below `item_count`, at most `concurrency` at a time. Stops at the first error.
Task<Status> run_concurrently(size_t item_count, size_t concurrency, absl::FunctionRef<Task<Status>(size_t)> run_item);

}  // namespace fstore::inspect
