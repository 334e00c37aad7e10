#pragma once

#include <algorithm>

#include "admin/bulk_load/import_commit.h"
#include "admin/transfer/input_reader.h"
#include "runtime/base/executor.h"

namespace fstore::transfer {

enum class DuplicatePolicy : uint8_t { kRefuse, kKeepFirst, kKeepLast };

struct ImportOptions {
  static constexpr size_t kMinMemoryPerThread = 48 * kMiB;
  static constexpr size_t kMaxMemoryPerThread = 256 * kMiB;

  InputOptions input;
  ExistingTables existing_tables = ExistingTables::kRefuse;
  DuplicatePolicy duplicate_policy = DuplicatePolicy::kRefuse;
  bool is_staged = false;  // Leaves the commit to commit_staged_imports().
  size_t memory_limit = kGiB;
  size_t max_thread_count = 8;
  std::string temporary_directory = "/tmp";
  std::string resume_directory;  // If set, it replaces the temporary directory.
  Duration lease_duration = 1h;

  [[nodiscard]] size_t get_thread_count() const {
    return std::clamp<size_t>(memory_limit / kMinMemoryPerThread, 1, max_thread_count);
  }
  [[nodiscard]] size_t get_memory_per_thread() const {
    return std::min(memory_limit / get_thread_count(), kMaxMemoryPerThread);
  }
};

}  // namespace fstore::transfer
