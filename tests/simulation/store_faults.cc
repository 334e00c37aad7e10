#include "simulation/store_faults.h"

#include <spdlog/spdlog.h>

#include <array>

#include "storage/format/coding.h"
#include "storage/format/object_keys.h"

namespace fstore::simulation {

StoreFaults::StoreFaults(const Executor& clock, uint64_t seed)
    : clock_(clock), random_(seed), max_latency_(random_.draw_duration(1ms, 40ms)) {}

void StoreFaults::add_window(StoreFaultWindow window) {
  static constexpr std::array kKindNames = {"unavailable",      "lost reply",   "late effect",    "stalled request",
                                            "stalled response", "corrupt body", "truncated body", "false not found"};
  static constexpr std::array kOperationNames = {"GET", "PUT", "LIST", "DELETE"};
  spdlog::info("fault: {} for {} ms on {} {}* of node{} with probability {}",
               kKindNames[static_cast<size_t>(window.kind)], to_milliseconds(window.end_time - clock_.get_time()),
               window.operation ? kOperationNames[static_cast<size_t>(*window.operation)] : "any", window.key_prefix,
               window.node_index ? std::to_string(*window.node_index) : "*", window.probability);
  windows_.push_back(std::move(window));
}

void StoreFaults::choose_behavior(size_t node_index, const StoreRequest& request, RequestBehavior& behavior) {
  behavior.request_latency = random_.draw_duration(max_latency_ / 16, max_latency_);
  behavior.response_latency = random_.draw_duration(max_latency_ / 16, max_latency_);
  windows_.remove_if([now = clock_.get_time()](const StoreFaultWindow& window) { return window.end_time <= now; });
  for (StoreFaultWindow& window : windows_) {
    if (window.node_index.value_or(node_index) == node_index &&
        window.operation.value_or(request.operation) == request.operation &&
        request.key.starts_with(window.key_prefix) && random_.draw_chance(window.probability)) {
      apply_fault(window, request, behavior);
    }
  }
  record_delay(behavior);
}

void StoreFaults::record_delay(const RequestBehavior& behavior) {
  completion_time_ = std::max(completion_time_, clock_.get_time() + behavior.request_latency +
                                                    std::max(behavior.response_latency, behavior.effect_delay));
}

void StoreFaults::apply_fault(StoreFaultWindow& window, const StoreRequest& request, RequestBehavior& behavior) {
  const Duration delay = random_.draw_duration(window.min_delay, window.max_delay);
  const bool is_conditional =
      request.operation == StoreOperation::kPut && (request.key == kRootKey || parse_log_key(request.key));
  switch (window.kind) {
    case StoreFaultKind::kUnavailable:
      behavior.fault = StoreFault::kFailRequest;
      behavior.error_code = ErrorCode::kUnavailable;
      break;
    case StoreFaultKind::kFalseNotFound:
      behavior.fault = StoreFault::kFailRequest;
      behavior.error_code = ErrorCode::kNotFound;
      window.end_time = clock_.get_time();
      break;
    case StoreFaultKind::kLostReply:
      behavior.fault = StoreFault::kFailResponse;
      if (is_conditional && random_.draw_chance(0.5)) behavior.error_code = ErrorCode::kPreconditionFailed;
      break;
    case StoreFaultKind::kLateEffect:
      behavior.fault = StoreFault::kFailAndDelay;
      behavior.effect_delay = delay;
      break;
    case StoreFaultKind::kStalledRequest:
      behavior.request_latency += delay;
      break;
    case StoreFaultKind::kStalledResponse:
      behavior.response_latency += delay;
      break;
    case StoreFaultKind::kCorruptBody:
      behavior.fault = StoreFault::kCorruptResponse;
      break;
    case StoreFaultKind::kTruncatedBody:
      behavior.fault = StoreFault::kTruncateResponse;
      // A segment cut to kEnvelopeBytes has the size of a seal.
      behavior.truncated_bytes = random_.draw_value<size_t>({0, kEnvelopeBytes, random_.draw_scaled(1, 1000)});
      break;
  }
}

}  // namespace fstore::simulation
