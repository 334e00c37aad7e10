#pragma once

#include "admin/bulk_load/database_client.h"
#include "admin/copy/pack_copier.h"
#include "storage/metadata/history_reader.h"

namespace fstore::copy {

struct CopyOptions {
  S3Options destination{.retries_refusals = true};
  HistoryTarget target;
  size_t concurrency = PackCopyOptions().concurrency;
  size_t verified_percent = PackCopyOptions().verified_percent;
  std::string temporary_directory = "/tmp";
  Duration lease_duration = 5min;
};

struct CopySummary {
  Root root;
  size_t table_count = 0;
  PackCopySummary packs;
  size_t deleted_object_count = 0;
  bool is_bucket_versioned = false;  // Also false if the store does not tell.
};

// Fails with kUnavailable if `database` has no primary that could grant a lease.
Status ping_primary(DatabaseClient& database);

// Makes the destination an independent database with the source's state at the target. Without a past target, that
// state has every write that was acknowledged before the call. The source needs no running primary.
Result<CopySummary> copy_database(DatabaseClient& source, const CopyOptions& options);

}  // namespace fstore::copy
