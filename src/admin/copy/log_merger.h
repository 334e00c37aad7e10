#pragma once

#include "admin/bulk_load/pack_uploader.h"
#include "admin/transfer/change_sorter.h"
#include "storage/format/catalog.h"
#include "storage/metadata/history_reader.h"

namespace fstore::copy {

// Advances `catalog`, a checkpoint of `root`, along the log to `target`, except for the rows, which go to `sorter`. An
// error of `check_progress` stops it.
Status sort_log(DatabaseClient& source, const Root& root, const HistoryTarget& target, Catalog& catalog,
                transfer::ChangeSorter& sorter, absl::FunctionRef<Status()> check_progress);

// Makes those rows one more run of each changed table, which `uploader` stores.
Status merge_log(transfer::ChangeSorter& sorter, Catalog& catalog, PackUploader& uploader,
                 absl::FunctionRef<Status()> check_progress);

}  // namespace fstore::copy
