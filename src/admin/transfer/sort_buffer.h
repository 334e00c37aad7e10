#pragma once

#include <vector>

#include "admin/transfer/sorted_run.h"

namespace fstore::transfer {

// Collects one thread's rows in memory, and writes them as a sorted run whenever it is full.
class SortBuffer {
 public:
  // It uses `capacity_bytes`, which is below 4 GiB, or more for a single row.
  SortBuffer(RunFile& file, RowOrder order, size_t capacity_bytes)
      : file_(file), order_(order), capacity_bytes_(capacity_bytes) {}

  Status add_row(uint32_t table_index, const Row& row, Origin origin);
  // Returns the runs of the rows added since the last call.
  Result<std::vector<SortedRun>> flush_runs();

 private:
  // Most comparisons need only these, and not the rows, which are far apart.
  struct Entry {
    std::array<uint64_t, 2> key_prefix;  // Big-endian, padded with zeros.
    uint32_t table_index;
    uint32_t offset;
  };

  Status write_run();

  RunFile& file_;
  RowOrder order_;
  size_t capacity_bytes_;
  std::string rows_;
  std::vector<Entry> entries_;
  std::vector<SortedRun> runs_;
};

}  // namespace fstore::transfer
