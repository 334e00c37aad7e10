#pragma once

#include <functional>
#include <set>

#include "cluster/checkpoint/background_reader.h"
#include "cluster/checkpoint/catalog_tables.h"
#include "cluster/checkpoint/checkpoint_context.h"

namespace fstore {

// Calls `visit` for each page of `tables`. It reads only interior pages, and stops at the first unreadable one. If
// `tables` changes meanwhile, each table is walked in the state that it has when its turn comes.
//
// With `damaged_tables`, it instead skips what lies below a limited number of unreadable pages, and adds their tables.
Task<Status> visit_live_pages(const CheckpointContext& context, BackgroundReader& reader, const CatalogTables& tables,
                              std::function<void(TableId, const PageReference&)> visit,
                              std::set<TableId>* damaged_tables = nullptr);

}  // namespace fstore
