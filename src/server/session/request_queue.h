#pragma once

#include <list>

#include "server/resp/input_buffer.h"
#include "server/session/request_batch.h"

namespace fstore {

// A larger request is parsed only after its memory has been reserved.
inline constexpr size_t kMaxSmallRequestBytes = 2 * kReceiveBytes;

// The requests of one session that have not been executed, and their memory: first the deferred requests, then the
// input that is not parsed yet. A request that executes at once passes from the input through a RequestBatch.
class RequestQueue {
 public:
  enum class ParseStop : uint8_t { kBatchEnd, kIncomplete, kLargeRequest };

  explicit RequestQueue(std::shared_ptr<MemoryPool> pool) : pool_(std::move(pool)), input_memory_(pool_) {}

  // `bytes` must stay valid until retain_input().
  void append_input(std::string_view bytes, TimePoint now) { input_.append_bytes(bytes, now); }
  // Copies what is left of borrowed input. No batch may still refer to the input.
  void retain_input();
  void discard_requests();
  // True if another queue could take over the input: it starts with a request, and needs no grant of memory.
  [[nodiscard]] bool is_input_movable() const {
    return !is_malformed_ && !is_skipping_request() && input_.get_bytes().size() <= kMaxSmallRequestBytes;
  }
  // For an empty queue. `previous` has no deferred request, and is_input_movable().
  void copy_input(const RequestQueue& previous) {
    input_.copy_input(previous.input_);
    retain_input();
  }

  [[nodiscard]] bool is_empty() const { return deferred_.empty() && input_.get_bytes().empty(); }
  [[nodiscard]] size_t get_byte_count() const { return deferred_bytes_ + input_.get_bytes().size(); }
  [[nodiscard]] bool has_deferred_requests() const { return !deferred_.empty(); }
  [[nodiscard]] size_t get_deferred_bytes() const { return deferred_bytes_; }
  [[nodiscard]] bool is_malformed() const { return is_malformed_; }
  [[nodiscard]] bool is_skipping_request() const { return parser_.is_skipping(); }
  void allow_router_options() { parser_ = RequestParser::create_for_links(); }
  [[nodiscard]] const InputBuffer& get_input() const { return input_; }
  [[nodiscard]] TimePoint get_oldest_arrival_time() const {
    return deferred_.empty() ? input_.get_arrival_time(1) : deferred_.front().request.read.arrival_time;
  }

  // Moves consecutive gets and at most one other request from the input to `batch`.
  // The batch also ends with a LATEST get that has arrived after `proof_time`.
  ParseStop parse_requests(RequestBatch& batch, size_t max_count, TimePoint proof_time);
  // The next request, which stays in the queue. Nothing if it is incomplete, large or not in the array format.
  [[nodiscard]] std::optional<Request> peek_request(std::vector<std::string_view>& arguments) const;
  // The command name (`index` 0) or the next argument (1) of the first unparsed request, which may be incomplete. Empty
  // if it is too long for a table name.
  [[nodiscard]] std::string peek_argument(size_t index) const;

  std::list<DeferredRequest>& get_deferred_requests() { return deferred_; }
  DeferredRequest& defer_request(const Request& request);
  void remove_first_request();
  // After kLargeRequest, when no request is deferred. Defers it, or defers a refusal and returns false if it gets no
  // memory until `deadline`.
  Task<bool> defer_large_request(MemoryOwner owner, TimePoint deadline);

  // True if the bytes of one more receive call need no reservation, or have one.
  [[nodiscard]] bool has_input_capacity() const {
    return input_.get_bytes().size() < kReceiveBytes || input_.get_free_bytes() >= kReceiveBytes;
  }
  // Any session may hold this much input without a grant.
  void move_small_input_to_pool() {
    if (input_.get_capacity_bytes() <= kMaxSmallRequestBytes) input_memory_.move_to_pool();
  }
  // Frees the unused capacity of a large input. No batch may still refer to the input.
  void shrink_input();
  // Returns false at `deadline`.
  Task<bool> grow_input(MemoryOwner owner, TimePoint deadline);
  // For an incomplete request that has got no memory, when none is deferred: defers a refusal, and skips its input.
  void refuse_incomplete_request();

  [[nodiscard]] MemoryUsage get_memory_usage() const;

 private:
  void defer_memory_refusal(TimePoint arrival_time);

  std::shared_ptr<MemoryPool> pool_;
  InputBuffer input_;
  MemoryReservation input_memory_;
  RequestParser parser_;
  bool is_malformed_ = false;
  std::optional<ParseResult> large_request_;  // It starts the input.
  size_t deferred_bytes_ = 0;
  std::list<DeferredRequest> deferred_;
};

}  // namespace fstore
