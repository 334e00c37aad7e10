#include "server/session/session.h"

#include "server/session/authorization.h"

namespace fstore {
namespace {

using ParseStop = RequestQueue::ParseStop;

// Work is measured in bytes copied.
constexpr size_t kRequestCostBytes = kKiB;
constexpr size_t kArgumentCostBytes = 128;
constexpr size_t kScanCostBytes = 8 * kKiB;
constexpr size_t kRefusalsPerRead = 8;  // In the same CPU time, at least.

// All that a client may send until it is authenticated.
constexpr size_t kMaxAnonymousInputBytes = 16 * kKiB;
constexpr std::string_view kTlsHandshakePrefix = "\x16\x03";
// A client that has taken more than this is reading its replies, so it needs no memory for further requests to go on.
constexpr size_t kMaxSocketBufferBytes = 16 * kMiB;
// Of the requests that are parsed ahead.
constexpr size_t kMaxPrefetchCount = 128;
constexpr size_t kMaxPrefetchInputBytes = 32 * kKiB;

// The requests after it may be for another user or in another protocol.
bool is_login(const Request& request) {
  return request.command != nullptr &&
         (request.command->id == CommandId::kAuth || request.command->id == CommandId::kHello);
}

}  // namespace

Session::Session(SessionWorker& worker, Callback on_change, const Session* previous)
    : worker_(worker),
      replies_(worker.reads.memory, worker.spare_output),
      executor_(
          worker, replies_,
          [this] {
            capacity_changed_.notify_all();
            reserve_input();
            on_change_();
          },
          previous != nullptr ? &previous->executor_ : nullptr),
      requests_(worker.reads.memory),
      on_change_(std::move(on_change)) {
  ++worker_.context.session_count;
}

Session::~Session() { --worker_.context.session_count; }

Session::Reception Session::start_receive(std::string_view bytes, TimePoint now, RequestBatch* batch) {
  if (!is_open() || is_input_closed_) return {};
  if (requests_.get_input().get_stream_offset() == 0 && requests_.is_empty() &&
      bytes.starts_with(kTlsHandshakePrefix)) {
    executor_.close_session("this port does not use TLS", "ERR");
    return {};
  }
  requests_.append_input(bytes, now);
  if (blocker_ != Blocker::kNone) {
    overload_.record_arrival(requests_.get_byte_count(), now);
    if (blocker_ == Blocker::kRequest && wait_ == Wait::kRead) prefetch_reads();
    requests_.retain_input();
    reserve_input();
    return {};
  }
  Reception reception{.time = now, .input_bytes = requests_.get_byte_count()};
  if (batch != nullptr && get_login().is_authenticated() && !overload_.is_overloading(now) && !is_at_capacity() &&
      !executor_.get_reader().get_session().is_in_snapshot()) {
    reception.batch = batch;
    reception.begin_index = batch->get_request_count();
    requests_.parse_requests(*batch, get_login().get_permissions());
    reception.end_index = batch->get_request_count();
  }
  return reception;
}

void Session::finish_receive(const Reception& reception) {
  if (reception.input_bytes == 0) return;
  blocker_ = run_turn({reception.time, worker_.turn_quota.get_short_turn_bytes()}, &reception);
  if (blocker_ != Blocker::kNone) {
    overload_.start_backlog(reception.input_bytes, reception.time);
    tasks_.spawn(continue_execution());
  }
  reserve_input();
}

void Session::close_input() {
  is_input_closed_ = true;
  notice_end_of_input();
}

void Session::consume_output(size_t byte_count) {
  replies_.consume_front(byte_count);
  bytes_sent_over_limit_ = is_over_memory_limit() ? bytes_sent_over_limit_ + byte_count : 0;
  if (blocker_ == Blocker::kCapacity && !is_at_capacity()) capacity_changed_.notify_all();
}

Session::State Session::get_state() const {
  if (blocker_ != Blocker::kNone || executor_.has_pending_writes()) return State::kOpen;
  return is_open() && is_input_closed_ ? State::kClosed : executor_.get_final_state();
}

MemoryUsage Session::get_memory_usage() const {
  MemoryUsage usage = requests_.get_memory_usage();
  usage += replies_.get_memory_usage();
  return usage += executor_.get_writer().get_memory_usage();
}

bool Session::is_waiting_for_client() const {
  return replies_.get_byte_count() > 0 ||
         (blocker_ == Blocker::kNone && !is_growing_input_ && !executor_.has_pending_writes());
}

Session::Blocker Session::run_turn(Turn turn, const Reception* reception) {
  const ReadSection section(worker_.reads.reader);
  yield_memory();
  replies_.borrow_spare_buffer();
  if (get_login().is_authenticated()) anonymous_offset_ = requests_.get_input().get_stream_offset();
  executor_.refresh_login();
  Blocker blocker = Blocker::kNone;
  if (reception != nullptr && reception->batch != nullptr) {
    blocker = execute_batch(*reception->batch, reception->begin_index, reception->end_index, turn);
  }
  if (blocker == Blocker::kNone) blocker = execute_requests(turn);
  if (blocker == Blocker::kRequest && wait_ == Wait::kRead) prefetch_reads();
  if (!is_open()) requests_.discard_requests();
  requests_.retain_input();
  replies_.return_spare_buffer();
  yield_memory();
  return blocker;
}

Session::Blocker Session::execute_requests(Turn& turn) {
  while (!requests_.is_empty() && is_open()) {
    if (is_at_capacity()) return Blocker::kCapacity;
    if (!turn.refuses_reads && overload_.is_overloading(turn.start_time) &&
        worker_.turn_quota.is_exhausted(turn.work_bytes, turn.start_time - requests_.get_oldest_arrival_time())) {
      turn.refuses_reads = true;
      turn.max_work_bytes = turn.work_bytes + kRefusalsPerRead * kTurnBytes;
    }
    if (turn.work_bytes >= turn.max_work_bytes) return Blocker::kFairness;
    if (!requests_.get_deferred_requests().empty()) {
      if (const Blocker blocker = execute_deferred_request(turn); blocker != Blocker::kNone) return blocker;
      continue;
    }
    RequestBatch& batch = worker_.batch;
    batch.clear();
    const bool is_anonymous = !get_login().is_authenticated();
    const ParseStop stop =
        requests_.parse_requests(batch, get_login().get_permissions(), is_anonymous ? 1 : kMaxBatchSize);
    if (is_anonymous && !check_anonymous_input(stop)) break;
    if (batch.get_request_count() == 0)
      return stop == ParseStop::kLargeRequest ? Blocker::kLargeRequest : Blocker::kNone;
    if (!turn.refuses_reads) batch.look_up_rows(executor_.get_reader().get_session().select_snapshot());
    if (const Blocker blocker = execute_batch(batch, 0, batch.get_request_count(), turn); blocker != Blocker::kNone) {
      return blocker;
    }
  }
  return Blocker::kNone;
}

// A get whose row has been looked up costs little more to serve than to refuse or to defer, so a turn does not end
// within a batch.
Session::Blocker Session::execute_batch(RequestBatch& batch, size_t begin_index, size_t end_index, Turn& turn) {
  for (size_t index = begin_index; index < end_index && is_open(); ++index) {
    if (index > begin_index && is_at_capacity()) {
      defer_requests(batch, index, end_index, false);
      return Blocker::kCapacity;
    }
    Request& request = batch.get_request(index);
    FirstLookup lookup = batch.get_lookup(index);
    const size_t reply_bytes = replies_.get_byte_count();
    wait_ = executor_.try_execute(request, lookup, turn.start_time, turn.refuses_reads);
    record_work(request, reply_bytes, turn);
    if (wait_ == Wait::kNone) continue;
    DeferredRequest& deferred = requests_.defer_request(request);
    if (wait_ == Wait::kRead) executor_.get_reader().start_read(deferred, lookup);
    defer_requests(batch, index + 1, end_index, wait_ == Wait::kRead);
    return Blocker::kRequest;
  }
  return Blocker::kNone;
}

Session::Blocker Session::execute_deferred_request(Turn& turn) {
  DeferredRequest& deferred = requests_.get_deferred_requests().front();
  FirstLookup lookup;
  const size_t reply_bytes = replies_.get_byte_count();
  wait_ = executor_.try_execute(deferred, lookup, turn.start_time, turn.refuses_reads);
  record_work(deferred.request, reply_bytes, turn);
  if (wait_ == Wait::kRead) executor_.get_reader().start_read(deferred, lookup);
  if (wait_ != Wait::kNone) return Blocker::kRequest;
  finish_deferred_request();
  return Blocker::kNone;
}

void Session::record_work(const Request& request, size_t previous_reply_bytes, Turn& turn) {
  turn.work_bytes += kRequestCostBytes + kArgumentCostBytes * request.arguments.size();
  if (turn.refuses_reads) return;
  turn.work_bytes += replies_.get_byte_count() - previous_reply_bytes +
                     (request.read.type == ReadRequest::Type::kScan ? kScanCostBytes : 0);
}

void Session::finish_deferred_request() {
  DeferredRequest& deferred = requests_.get_deferred_requests().front();
  // A large request has reserved the memory of its reply.
  const bool is_large = deferred.request.byte_count > kMaxSmallRequestBytes;
  if (is_large) replies_.get_memory().merge(deferred.memory);
  requests_.remove_first_request();
  if (is_large) replies_.release_unused_memory();
}

// What a finished request leaves behind would keep the queue exceeded until the next request has grown, and so on for
// a whole pipeline.
void Session::yield_memory() {
  if (!is_over_memory_limit()) return;
  requests_.move_small_input_to_pool();
  executor_.get_writer().move_writes_to_output_share();
  if (!replies_.get_memory().try_move_to_output_share()) replies_.get_memory().move_to_pool();
}

bool Session::check_anonymous_input(ParseStop stop) {
  const InputBuffer& input = requests_.get_input();
  const size_t unparsed_bytes =
      stop == ParseStop::kBatchEnd && !requests_.is_malformed() ? 0 : input.get_bytes().size();
  if (!requests_.is_skipping_request() &&
      input.get_stream_offset() + unparsed_bytes - anonymous_offset_ <= kMaxAnonymousInputBytes) {
    return true;
  }
  executor_.close_session("Authentication required; the input before AUTH exceeds the limit of 16 KiB.", "NOAUTH");
  worker_.counters.denied_requests.increment();
  return false;
}

Task<> Session::continue_execution() {
  // A slow read can finish without suspending, so several turns could otherwise run without a yield.
  constexpr int kMaxTurnsPerYield = 8;
  const ReadSession& reads = executor_.get_reader().get_session();
  for (int turn_count = 1; blocker_ != Blocker::kNone; ++turn_count) {
    if (blocker_ == Blocker::kFairness || turn_count % kMaxTurnsPerYield == 0) co_await yield_to_executor();
    while (blocker_ == Blocker::kCapacity && is_at_capacity()) co_await capacity_changed_.wait();
    const uint32_t wait_count = reads.get_wait_count();
    if (blocker_ == Blocker::kLargeRequest) co_await requests_.defer_large_request(executor_.get_memory_owner());
    if (blocker_ == Blocker::kRequest && co_await executor_.wait(wait_, requests_.get_deferred_requests().front())) {
      finish_deferred_request();
    }
    const bool has_needed_only_cpu =
        blocker_ == Blocker::kFairness || (blocker_ == Blocker::kCapacity && !executor_.has_pending_writes()) ||
        (blocker_ == Blocker::kRequest && wait_ == Wait::kRead && reads.get_wait_count() == wait_count);
    blocker_ = run_turn(start_next_turn(has_needed_only_cpu));
    reserve_input();
    on_change_();
  }
}

Session::Turn Session::start_next_turn(bool has_needed_only_cpu) {
  const TimePoint now = worker_.executor.get_time();
  if (!has_needed_only_cpu) {
    overload_.record_wait();
  } else if (worker_.turn_quota.is_saturated()) {
    overload_.record_turn(requests_.get_byte_count(), now - requests_.get_oldest_arrival_time(), now);
  }
  // A read of several slices has used up the quota.
  const size_t work_bytes = has_needed_only_cpu && blocker_ == Blocker::kRequest ? kTurnBytes : 0;
  const size_t turn_bytes = overload_.is_open_loop() ? worker_.turn_quota.get_short_turn_bytes() : kTurnBytes;
  return {.start_time = now, .max_work_bytes = work_bytes + turn_bytes, .work_bytes = work_bytes};
}

void Session::prefetch_reads() {
  std::list<DeferredRequest>& deferred = requests_.get_deferred_requests();
  if (deferred.back().is_examined && requests_.get_input().get_bytes().empty()) return;
  if (overload_.is_overloading(worker_.executor.get_time())) return;  // These reads will probably be refused.
  const ReadSection section(worker_.reads.reader);
  auto entry = deferred.end();
  while (!std::prev(entry)->is_examined) --entry;  // The first is the read that waits, which is examined.
  for (; entry != deferred.end(); ++entry) {
    if (!try_prefetch_read(*entry, {})) return;
  }
  SessionReader& reader = executor_.get_reader();
  RequestBatch& batch = worker_.batch;
  while (deferred.back().is_examined && !is_login(deferred.back().request) && deferred.size() <= kMaxPrefetchCount &&
         requests_.get_deferred_bytes() - deferred.front().request.byte_count < kMaxPrefetchInputBytes &&
         reader.can_prefetch()) {
    batch.clear();
    const ParseStop stop = requests_.parse_requests(batch, get_login().get_permissions());
    batch.look_up_rows(reader.get_session().select_snapshot());
    defer_requests(batch, 0, batch.get_request_count(), true);
    if (stop != ParseStop::kBatchEnd) return;
  }
}

void Session::defer_requests(RequestBatch& batch, size_t begin_index, size_t end_index, bool prefetches) {
  for (size_t index = begin_index; index < end_index; ++index) {
    DeferredRequest& deferred = requests_.defer_request(batch.get_request(index));
    prefetches = prefetches && try_prefetch_read(deferred, batch.get_lookup(index));
  }
}

// Returns false if the request is to be examined again later.
bool Session::try_prefetch_read(DeferredRequest& deferred, const FirstLookup& lookup) {
  const Request& request = deferred.request;
  if (request.is_valid_read() && request.read.reads_rows() &&
      (worker_.context.options.authenticator == nullptr ||
       check_permissions(*request.command, request.arguments, get_login().get_permissions()))) {
    if (!executor_.get_reader().can_prefetch()) return false;
    executor_.get_reader().start_prefetch(deferred, lookup);
  }
  deferred.is_examined = true;
  return true;
}

bool Session::needs_input() const {
  if (!is_open() || is_input_closed_) return false;
  if (blocker_ == Blocker::kNone) return true;
  if (!get_login().is_authenticated()) return false;
  // Many client libraries send a whole pipeline before they read a reply, and would deadlock with a low limit.
  // And the end of the input, which ends a long wait, arrives only after all that precedes it.
  const bool drains_socket =
      (blocker_ == Blocker::kCapacity && replies_.is_full() && bytes_sent_over_limit_ <= kMaxSocketBufferBytes) ||
      executor_.get_reader().get_session().is_wait_long();
  return requests_.get_input().get_bytes().size() < (drains_socket ? kMaxRequestBytes : kMaxBacklogBytes);
}

void Session::reserve_input() {
  if (requests_.has_input_capacity() || is_growing_input_) return;
  // A backlog near the limit would be copied again for every few requests that have executed.
  if (blocker_ != Blocker::kNone && requests_.get_input().get_bytes().size() > kMaxRequestBytes / 8 * 7)
    return shorten_wait();
  if (needs_input()) tasks_.spawn(grow_input());
}

Task<> Session::grow_input() {
  is_growing_input_ = true;
  const uint64_t stream_offset = requests_.get_input().get_stream_offset();
  const bool has_grown = co_await requests_.grow_input(executor_.get_memory_owner());
  is_growing_input_ = false;
  if (!has_grown && blocker_ == Blocker::kNone && requests_.get_input().get_stream_offset() == stream_offset) {
    requests_.refuse_incomplete_request();
    finish_receive({.time = worker_.executor.get_time(), .input_bytes = 1});
  }
  reserve_input();
  co_await yield_to_executor();  // The owner may be the caller.
  on_change_();
}

}  // namespace fstore
