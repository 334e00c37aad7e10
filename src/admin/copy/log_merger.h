#pragma once

#include "admin/bulk_load/pack_uploader.h"
#include "storage/format/catalog.h"
#include "storage/metadata/history_reader.h"

namespace fstore::copy {

// Advances `catalog`, a checkpoint of `root`, along the log to `target`. The rows are sorted in `temporary_directory`,
// and become one more run of each changed table, which `uploader` stores. An error of `check_progress` stops it.
Status merge_log(DatabaseClient& source, const Root& root, const HistoryTarget& target, Catalog& catalog,
                 PackUploader& uploader, const std::string& temporary_directory,
                 absl::FunctionRef<Status()> check_progress);

}  // namespace fstore::copy
