// In a versioned bucket, a DELETE or an overwriting PUT only makes the object's content a noncurrent version.
#pragma once

#include "admin/purge/database_rewriter.h"

namespace fstore::purge {

struct VersionSummary {
  bool is_bucket_versioned = false;
  size_t deleted_count = 0;
  std::vector<std::string> doubtful_keys;  // Their spared versions may be those of a discarded history.
};

// Permanently deletes the noncurrent versions that can hold rows, keys or table names. It spares those of lost and
// damaged objects, since they may be the only means to repair the database. No primary has to run, but only one that
// has just written a checkpoint shows that no segment is lost after the log's end: `is_log_complete`.
Task<Result<VersionSummary>> delete_old_versions(ObjectStore& store, RewriteOptions options, bool is_log_complete);

}  // namespace fstore::purge
