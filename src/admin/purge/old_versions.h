// In a versioned bucket, a DELETE or an overwriting PUT only makes the object's content a noncurrent version.
#pragma once

#include "admin/purge/database_rewriter.h"

namespace fstore::purge {

struct VersionSummary {
  bool is_bucket_versioned = false;
  size_t deleted_count = 0;
};

// Permanently deletes the noncurrent versions that can hold rows, keys or table names. It spares those of objects that
// the database or its history needs, since they may be the only means to repair it. No primary has to run.
Task<Result<VersionSummary>> delete_old_versions(ObjectStore& store, RewriteOptions options);

}  // namespace fstore::purge
