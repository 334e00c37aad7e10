#pragma once

#include <string>

#include "admin/bulk_load/database_client.h"
#include "admin/transfer/record.h"

namespace fstore::transfer {

struct ExportOptions {
  std::string prefix;       // Of the tables' names.
  std::string output_path;  // Empty selects stdout.
  FileFormat format = FileFormat::kJsonLines;
  size_t thread_count = 16;  // They mostly wait for the store.
  Duration lease_duration = 5min;
};

struct ExportSummary {
  Position position = 0;
  uint64_t table_count = 0;
  uint64_t row_count = 0;
};

// Writes the tables as they were at one position that includes every write acknowledged before the call, sorted by
// name and key. It reads one checkpoint from the store, whose packs a lease protects.
Result<ExportSummary> export_tables(DatabaseClient& database, const ExportOptions& options);

}  // namespace fstore::transfer
