#include "server/session/request_queue.h"

#include <bit>

namespace fstore {
namespace {

using Outcome = ParseResult::Outcome;

constexpr size_t kMaxSmallArgumentCount = 4096;

}  // namespace

void RequestQueue::retain_input() {
  input_.retain_bytes();
  parser_.release_memory();
  input_memory_.set_byte_count(input_.get_capacity_bytes());
}

void RequestQueue::shrink_input() {
  const size_t capacity_bytes = input_.get_bytes().size() + 2 * kReceiveBytes;
  if (capacity_bytes > input_.get_capacity_bytes() / 8 * 7) return;  // This bounds the number of copies.
  input_.reallocate(capacity_bytes);
  input_memory_.set_byte_count(input_.get_capacity_bytes());
}

void RequestQueue::discard_requests() {
  input_.consume_bytes(input_.get_bytes().size());
  deferred_.clear();
  deferred_bytes_ = 0;
}

RequestQueue::ParseStop RequestQueue::parse_requests(RequestBatch& batch, size_t max_count, TimePoint proof_time) {
  while (batch.get_request_count() < max_count) {
    const std::string_view bytes = input_.get_bytes();
    if (bytes.empty() || is_malformed_) return ParseStop::kIncomplete;
    if (large_request_) return ParseStop::kLargeRequest;
    std::vector<std::string_view>& arguments = batch.get_next_arguments();
    ParseResult parsed = parser_.parse_request(bytes, arguments, kMaxSmallArgumentCount);
    if (parsed.outcome == Outcome::kIncomplete) return ParseStop::kIncomplete;
    if (parsed.outcome == Outcome::kRequest && parsed.byte_count > kMaxSmallRequestBytes) {
      parsed = {Outcome::kUncollected, parsed.byte_count, {}, arguments.size()};
    }
    if (parsed.outcome == Outcome::kUncollected) {
      large_request_ = parsed;
      return ParseStop::kLargeRequest;
    }
    const TimePoint arrival_time = input_.get_arrival_time(parsed.byte_count);
    input_.consume_bytes(parsed.byte_count);
    if (parsed.outcome == Outcome::kSkipped) continue;
    if (parsed.outcome != Outcome::kRequest) {
      is_malformed_ = parsed.outcome == Outcome::kMalformed;
      batch.add_request(Error{ErrorCode::kInvalidArgument, std::string(parsed.error)}, is_malformed_, arrival_time);
      break;
    }
    Request& request = batch.add_request(arguments, arrival_time);
    request.byte_count = parsed.byte_count;
    if (!request.is_valid_get() || (request.read.options.is_latest && arrival_time > proof_time)) break;
    if (bytes.front() != '*') break;  // The arguments of an inline request are in the parser.
  }
  return ParseStop::kBatchEnd;
}

std::optional<Request> RequestQueue::peek_request(std::vector<std::string_view>& arguments) const {
  if (!deferred_.empty()) return deferred_.front().request;
  const std::string_view bytes = input_.get_bytes().substr(0, kMaxSmallRequestBytes);
  if (!bytes.starts_with('*') || is_skipping_request()) return std::nullopt;
  const ParseResult parsed = RequestParser::create_for_links().parse_request(bytes, arguments, kMaxSmallArgumentCount);
  if (parsed.outcome != Outcome::kRequest) return std::nullopt;
  Request request(arguments, input_.get_arrival_time(parsed.byte_count));
  request.byte_count = parsed.byte_count;
  return request;
}

std::string RequestQueue::peek_argument(size_t index) const {
  return fstore::peek_argument(input_.get_bytes(), index, 2 * kMaxTableNameBytes);
}

DeferredRequest& RequestQueue::defer_request(const Request& request) {
  deferred_bytes_ += request.byte_count;
  return deferred_.emplace_back(request, pool_);
}

void RequestQueue::remove_first_request() {
  deferred_bytes_ -= deferred_.front().request.byte_count;
  deferred_.pop_front();
}

Task<bool> RequestQueue::defer_large_request(MemoryOwner owner, TimePoint deadline) {
  const auto [outcome, byte_count, error, argument_count] = *large_request_;
  const TimePoint arrival_time = input_.get_arrival_time(byte_count);
  const size_t copied_bytes = std::min(byte_count, input_.get_bytes().size() - byte_count + kReceiveBytes);
  const size_t required_bytes =
      sizeof(DeferredRequest) + argument_count * sizeof(std::string_view) + copied_bytes + byte_count;
  MemoryReservation memory(pool_);
  const bool is_reserved = memory.try_grow(required_bytes, owner) ||
                           co_await memory.wait_to_grow(required_bytes, owner, arrival_time, deadline);
  large_request_.reset();
  if (!is_reserved) {
    input_.consume_bytes(byte_count);
    defer_memory_refusal(arrival_time);
    co_return false;
  }
  std::string bytes = input_.take_bytes(byte_count);
  // The request has taken over the allocation of the input, and the rest of the input has a new one.
  if (input_.get_capacity_bytes() < input_memory_.get_byte_count()) {
    memory.merge(input_memory_);
    memory.transfer_bytes(input_memory_, input_.get_capacity_bytes());
  }
  deferred_bytes_ += byte_count;
  deferred_.emplace_back(std::move(bytes), argument_count, arrival_time, std::move(memory));
  co_return true;
}

Task<bool> RequestQueue::grow_input(MemoryOwner owner, TimePoint deadline) {
  // A value of a power of two bytes fits with the other arguments of its request.
  const size_t input_bytes = input_.get_bytes().size();
  const size_t capacity_bytes =
      std::min(std::bit_ceil(input_bytes + input_bytes / 8), kMaxRequestBytes) + 2 * kReceiveBytes;
  MemoryReservation memory(pool_);
  if (!memory.try_grow(capacity_bytes, owner) &&
      !co_await memory.wait_to_grow(capacity_bytes, owner, input_.get_arrival_time(1), deadline,
                                    MemoryReservation::Purpose::kInput)) {
    co_return false;
  }
  if (has_input_capacity()) co_return true;  // The session has executed requests meanwhile.
  input_.reallocate(capacity_bytes);
  input_memory_.set_byte_count(0);
  input_memory_.merge(memory);
  co_return true;
}

void RequestQueue::refuse_incomplete_request() {
  defer_memory_refusal(input_.get_arrival_time(1));
  input_.consume_bytes(parser_.skip_request());
}

void RequestQueue::defer_memory_refusal(TimePoint arrival_time) {
  defer_request(Request(Error{ErrorCode::kUnavailable, kMemoryTimeoutReason}, false, arrival_time));
}

MemoryUsage RequestQueue::get_memory_usage() const {
  MemoryUsage usage = input_memory_.get_usage();
  for (const DeferredRequest& deferred : deferred_) {
    usage += deferred.memory.get_usage();
    if (deferred.read) usage += deferred.read->pending.get_memory_usage();
  }
  return usage;
}

}  // namespace fstore
