#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "runtime/base/result.h"

namespace fstore::transfer {

// Takes the output of a RecordEncoder. Without finish_output(), nothing that it leaves looks like a complete export.
class ExportOutput {
 public:
  // A regular file appears under `path` only when it is complete. An empty `path` or "-" selects stdout. There, as in
  // any other stream, the output ends inside a record until it is complete, so that an import refuses it.
  // If stdout is a regular file, the output starts with kIncompleteExportMarker instead.
  static Result<std::unique_ptr<ExportOutput>> open_output(const std::string& path,
                                                           const std::atomic<bool>& is_interrupted);
  virtual ~ExportOutput() = default;

  virtual Status write_records(std::string_view records) = 0;
  virtual Status finish_output() = 0;
};

}  // namespace fstore::transfer
