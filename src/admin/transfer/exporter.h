#pragma once

#include <string>

#include "admin/transfer/record.h"
#include "admin/transfer/table_source.h"

namespace fstore::transfer {

struct ExportOptions {
  SourceOptions source;
  std::string output_path;  // Empty selects stdout.
  FileFormat format = FileFormat::kJsonLines;
};

struct ExportSummary {
  Position position = 0;
  uint64_t table_count = 0;
  uint64_t row_count = 0;
};

// Writes the tables as they were at one position, sorted by name and key. Unless the target is past, that position
// includes every write acknowledged before the call.
Result<ExportSummary> export_tables(DatabaseClient& database, const ExportOptions& options);

}  // namespace fstore::transfer
