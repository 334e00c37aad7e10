// The history file format, which docs/benchmarking.md specifies.
#pragma once

#include <absl/functional/function_ref.h>

#include <fstream>
#include <string>

#include "runtime/base/result.h"
#include "tools/history/event.h"

namespace fstore::history {

// The previous values of the fields that are stored as differences.
struct DeltaState {
  uint64_t time = 0;
  uint64_t position = 0;
  uint64_t key = 0;
};

class HistoryWriter {
 public:
  // Creates or truncates the file.
  static Result<HistoryWriter> create_file(const std::string& path);

  // Leaves `event` unchanged; it is mutable because encoding and decoding share their code.
  void append_event(Event& event);
  // Writes the end marker. Reports the failure of any earlier write too.
  Status finish_file();

 private:
  explicit HistoryWriter(const std::string& path) : path_(path), stream_(path, std::ios::binary) {}

  void write_block();

  std::string path_;
  std::ofstream stream_;
  std::string block_;
  DeltaState state_;
};

// Passes each event to `handle_event`. If the file is truncated or corrupt, returns an error after its valid blocks.
Status read_history_file(const std::string& path, absl::FunctionRef<void(Event&&)> handle_event);

}  // namespace fstore::history
