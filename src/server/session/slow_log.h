#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <vector>

#include "engine/reads/read_request.h"
#include "server/session/client_registry.h"

namespace fstore {

struct SlowRead {
  uint64_t id = 0;
  TimePoint end_time;
  Duration duration{};
  // Parts of `duration`. The rest was spent on the CPU, or waiting for it.
  Duration earlier_requests_wait{};
  ReadWaits waits;
  std::string_view page_source;  // The slowest that was asked.
  std::string_view command;
  std::string table;
  std::optional<std::string> key;  // Its first bytes.
  ClientIdentity client;
};

// The newest slow reads of a node. Thread-safe.
class SlowLog {
 public:
  static constexpr size_t kMaxEntryCount = 128;

  // Assigns the id.
  void add_entry(SlowRead entry);
  // Newest first.
  [[nodiscard]] std::vector<std::shared_ptr<const SlowRead>> list_entries() const;
  void remove_entries(absl::FunctionRef<bool(const SlowRead&)> is_removed);

 private:
  mutable Mutex mutex_;
  uint64_t next_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::deque<std::shared_ptr<const SlowRead>> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
