#pragma once

#include "runtime/base/task.h"
#include "storage/format/catalog.h"
#include "storage/object_store/object_store.h"

namespace fstore::copy {

// Releases the dropped tables of `catalog` without reading any of their pages, by walking the interior pages of the
// others in `source`. The packs of `own_term` are not there, and have only whole trees of remaining tables. Returns the
// packs that have left the catalog. After an error, the catalog is unchanged.
Task<Result<std::vector<PackId>>> release_dropped_tables(ObjectStore& source, Catalog& catalog, Term own_term);

}  // namespace fstore::copy
