#pragma once

#include <list>
#include <optional>
#include <string>

#include "simulation/random.h"
#include "support/memory_object_store.h"

namespace fstore::simulation {

enum class StoreFaultKind : uint8_t {
  kUnavailable,
  kLostReply,   // Takes effect and fails; a conditional PUT may report 412, as after an internal retry.
  kLateEffect,  // Fails, and takes effect much later.
  kStalledRequest,
  kStalledResponse,
  kCorruptBody,
  kTruncatedBody,
  kFalseNotFound,  // For one request only.
};
// Of the kinds that any request may suffer any number of times.
inline constexpr size_t kStoreFaultKindCount = 7;

// A period in which some requests suffer a fault.
struct StoreFaultWindow {
  StoreFaultKind kind = StoreFaultKind::kUnavailable;
  TimePoint end_time;
  std::optional<size_t> node_index;  // Absent matches all, like the next one.
  std::optional<StoreOperation> operation;
  std::string key_prefix;
  double probability = 1;
  Duration max_delay = 1ms;
  Duration min_delay = max_delay / 8;
};

// Decides the latency and the fault of every store request.
class StoreFaults {
 public:
  StoreFaults(const Executor& clock, uint64_t seed);

  void add_window(StoreFaultWindow window);
  void clear_windows() { windows_.clear(); }
  void choose_behavior(size_t node_index, const StoreRequest& request, RequestBehavior& behavior);
  // Notes a delay that the caller has added to `behavior`.
  void record_delay(const RequestBehavior& behavior);
  // When all requests so far will have taken effect and completed.
  [[nodiscard]] TimePoint get_completion_time() const { return completion_time_; }

 private:
  void apply_fault(StoreFaultWindow& window, const StoreRequest& request, RequestBehavior& behavior);

  const Executor& clock_;
  Random random_;
  Duration max_latency_;
  std::list<StoreFaultWindow> windows_;
  TimePoint completion_time_;
};

}  // namespace fstore::simulation
