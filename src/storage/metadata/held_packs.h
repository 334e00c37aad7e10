#pragma once

#include "storage/format/catalog.h"
#include "storage/format/root.h"
#include "storage/metadata/error_reporter.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// The packs that the history needs, and that the newest checkpoint does not have.
using HeldPacks = absl::btree_map<PackId, ReleasedPack>;

// `catalog` has the packs of the newest checkpoint of `root`.
Task<Result<HeldPacks>> read_held_packs(ObjectStore& store, const Root& root, const Catalog& catalog);

// The same without the stored list. Where a kept catalog is unreadable, it has every stored pack that may be needed.
Task<Result<HeldPacks>> list_possibly_held_packs(ObjectStore& store, const Root& root, const Catalog& catalog);

// Uses the first of these two that succeeds, with retries.
Task<HeldPacks> recover_held_packs(ObjectStore& store, const Root& root, const Catalog& catalog, ErrorReporter& errors);

}  // namespace fstore
