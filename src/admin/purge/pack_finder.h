#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "storage/format/catalog.h"
#include "storage/object_store/object_store.h"

namespace fstore::purge {

// Returns the packs of `catalog` that hold a page of a dropped table, or a replaced page of one of `tables`. Their live
// bytes are those that a rewrite moves. Unless `tables` are all of the catalog, it reads their interior pages, and the
// directory of each pack that has garbage. Fails with kUnavailable if the catalog is too old for that.
Task<Result<std::vector<PackUsage>>> find_packs_to_rewrite(ObjectStore& store, const Catalog& catalog,
                                                           const absl::btree_set<TableId>& tables);

}  // namespace fstore::purge
