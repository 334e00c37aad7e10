#include "server/session/session.h"

#include "server/session/authorization.h"
#include "server/session/request_statistics.h"
#include "server/session/string_replies.h"

namespace fstore {
namespace {

using ParseStop = RequestQueue::ParseStop;

// Work is measured in bytes copied.
constexpr size_t kRequestCostBytes = kKiB;
constexpr size_t kArgumentCostBytes = 128;
constexpr size_t kDeferralCostBytes = 4 * kKiB;
constexpr size_t kRefusalCostBytes = 256;

// All that a client may send until it is authenticated.
constexpr size_t kMaxAnonymousInputBytes = 16 * kKiB;
constexpr std::string_view kTlsHandshakePrefix = "\x16\x03";
// A client that has taken more than this is reading its replies, so it needs no memory for further requests to go on.
constexpr size_t kMaxSocketBufferBytes = 16 * kMiB;
// Of the requests that are parsed ahead.
constexpr size_t kMaxPrefetchCount = 128;
constexpr size_t kMaxPrefetchInputBytes = 32 * kKiB;
constexpr size_t kMinBatchedBacklogCount = 3;
// A backlog whose memory other requests have awaited for this long is refused, before a waiting write times out.
constexpr Duration kMaxBlockingDuration = 5s;
// A backlog renews its wait for input memory this often per write timeout, since a write may have become its first
// request.
constexpr int kInputWaitsPerTimeout = 8;
// A longer interval between two checks means that memory was not short meanwhile.
constexpr Duration kMaxBlockingCheckInterval = 1s;

// Commands that begin or end a transaction or a snapshot always run, since they determine what the later ones mean.
void refuse_for_memory(Request& request) {
  const Command* command = request.command;
  if (command == nullptr || command->id == CommandId::kSnapshotBegin ||
      (command->group != CommandGroup::kRead && command->group != CommandGroup::kWrite)) {
    return;
  }
  request.command = nullptr;
  request.status = make_error(ErrorCode::kUnavailable,
                              "the pipeline holds memory that other requests need; --client-buffer-limit is reached");
}

// The requests after it may be for another user or database, or in another protocol.
bool changes_session(const Request& request) {
  return request.command != nullptr &&
         (request.command->id == CommandId::kAuth || request.command->id == CommandId::kHello ||
          request.command->id == CommandId::kSelect);
}

// A small row in memory costs no more to serve than to refuse, so it does not count towards the share of its tenant.
void admit_cached_get(Request& request, const FirstLookup& lookup) {
  if (request.verdict == Verdict::kShedUnlessCached && lookup.row != nullptr &&
      lookup.row->value.value_or("").size() <= kDeferralCostBytes) {
    request.verdict = Verdict::kAdmitted;
  }
}

}  // namespace

Session::Session(SessionWorker& worker, Callback on_change, const Session* previous)
    : worker_(worker),
      replies_(worker.reads.memory, worker.spare_output),
      executor_(
          worker, replies_,
          [this] {
            capacity_changed_.notify_all();
            replies_before_receive_ = 0;
            reserve_input();
            on_change_();
          },
          previous != nullptr ? &previous->executor_ : nullptr),
      admission_(worker, executor_.get_memory_owner().client, previous != nullptr ? &previous->admission_ : nullptr),
      requests_(worker.reads.memory),
      on_change_(std::move(on_change)) {
  ++worker_.context.session_count;
  if (previous == nullptr || previous->requests_.is_empty()) return;
  requests_.copy_input(previous->requests_);
  admission_.update_backlog(requests_.get_byte_count());
  blocker_ = Blocker::kFairness;
  execution_task_.spawn(continue_execution());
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
    admission_.get_detector().record_arrival(requests_.get_byte_count(), now);
    if (executor_.get_reader().get_session().is_waiting_for_pages() && admission_.try_mark_session(now))
      shed_earlier_reads();
    has_received_while_queued_ = blocker_ == Blocker::kFairness;
    if (Turn turn = admission_.start_turn(now);
        blocker_ == Blocker::kRequest && wait_ == Wait::kRead && can_run_now(turn)) {
      if (worker_.reads.turns.is_contended()) select_flow(turn);
      prefetch_reads(turn);
      admission_.finish_turn(turn);
      const size_t deferred_count = requests_.get_deferred_requests().size();
      if (deferred_count >= kMinBatchedBacklogCount && worker_.reads.turns.is_contended() && !turn.is_sheddable &&
          is_waiting_for_disk()) {
        replies_before_receive_ = deferred_count;
      }
    }
    admission_.update_backlog(requests_.get_byte_count());
    requests_.retain_input();
    reserve_input();
    return {};
  }
  Reception reception{.turn = admission_.start_turn(now), .input_bytes = requests_.get_byte_count()};
  reception.must_wait = !can_run_now(reception.turn);
  if (batch == nullptr || reception.must_wait) return reception;
  refresh_login();
  if (get_login().is_authenticated() && !is_at_capacity() && !executor_.get_reader().get_session().is_in_snapshot()) {
    reception.batch = batch;
    reception.begin_index = batch->get_request_count();
    parse_requests(*batch, reception.turn);
    reception.end_index = batch->get_request_count();
  }
  return reception;
}

void Session::finish_receive(const Reception& reception) {
  if (reception.input_bytes == 0) return;
  if (reception.must_wait) {
    requests_.retain_input();
    has_received_while_queued_ = reception.turn.is_sheddable;
  }
  blocker_ = reception.must_wait ? Blocker::kFairness : run_turn(reception.turn, &reception);
  if (blocker_ != Blocker::kNone) {
    admission_.get_detector().start_backlog(reception.input_bytes, reception.turn.start_time);
    admission_.update_backlog(requests_.get_byte_count());
    execution_task_.spawn(continue_execution());
  }
  reserve_input();
}

bool Session::try_rebind(const Login& login, Protocol protocol, ClientId routed_id) {
  if (blocker_ != Blocker::kNone || !requests_.is_empty() || !executor_.try_rebind(login, protocol, routed_id))
    return false;
  anonymous_offset_ = requests_.get_input().get_stream_offset();
  admission_.forget_client();
  return true;
}

void Session::close_input() {
  is_input_closed_ = true;
  notice_end_of_input();
}

void Session::consume_output(size_t byte_count) {
  if (byte_count > 0) record_transfer();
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
  if (!is_growing_input_) {
    return replies_.get_byte_count() > 0 || (blocker_ == Blocker::kNone && !executor_.has_pending_writes());
  }
  // A client that sends its whole pipeline first receives nothing while the node does not take its input. Only its turn
  // shows whether it is stalled instead, and other tenants wait for that only if closing it would lose values.
  return replies_.get_byte_count() > 0 && !replies_.has_old_values() &&
         worker_.reads.memory->get_queue().has_waiters_of_several_tenants();
}

void Session::release_backlog_memory(TimePoint now) {
  const Duration interval = now - std::exchange(blocking_check_time_, now);
  const bool holds_needed_memory = worker_.reads.memory->get_queue().has_waiters() && blocker_ != Blocker::kNone &&
                                   blocker_ != Blocker::kLargeRequest && !is_growing_input_ &&
                                   requests_.get_input().get_capacity_bytes() > kMaxSmallReservationBytes;
  if (holds_needed_memory && !needs_input()) requests_.shrink_input();
  if (!holds_needed_memory || !is_over_memory_limit()) {
    blocking_duration_ = {};
  } else if (interval <= kMaxBlockingCheckInterval) {
    blocking_duration_ += interval;
  }
}

bool Session::can_run_now(Turn& turn) {
  const TurnScheduler& turns = worker_.reads.turns;
  return !turns.is_restricting() || turns.can_run_now(select_flow(turn));
}

CpuFlow Session::select_flow(Turn& turn) {
  if (turn.flow) return *turn.flow;
  std::optional<Request> request = requests_.peek_request(worker_.spare_arguments);
  if (request) executor_.resolve_table(*request);
  return turn.flow.emplace(admission_.select_flow(request ? &*request : nullptr, get_login().get_permissions(),
                                                  requests_.get_byte_count(), turn));
}

void Session::refresh_login() {
  if (get_login().is_authenticated()) anonymous_offset_ = requests_.get_input().get_stream_offset();
  executor_.refresh_login();
}

Session::Blocker Session::run_turn(Turn turn, const Reception* reception) {
  const ReadSection section(worker_.reads.reader);
  yield_memory();
  replies_.borrow_spare_buffer();
  get_client_entry().record_activity(turn.start_time);
  Blocker blocker = Blocker::kNone;
  if (reception != nullptr && reception->batch != nullptr) {
    blocker = execute_batch(*reception->batch, reception->begin_index, reception->end_index, turn);
  } else {
    refresh_login();
  }
  if (blocker == Blocker::kNone) blocker = execute_requests(turn);
  if (blocker == Blocker::kRequest && wait_ == Wait::kRead) prefetch_reads(turn);
  admission_.finish_turn(turn);
  if (!is_open()) requests_.discard_requests();
  requests_.retain_input();
  replies_.return_spare_buffer();
  yield_memory();
  return blocker;
}

Session::Blocker Session::execute_requests(Turn& turn) {
  while (!requests_.is_empty() && is_open()) {
    if (is_at_capacity()) return Blocker::kCapacity;
    // A request that one turn has admitted or refused does not wait for a second one.
    const bool has_had_turn =
        turn.is_sheddable && requests_.has_deferred_requests() && requests_.get_deferred_requests().front().is_examined;
    if (turn.work_bytes >= turn.max_work_bytes && !has_had_turn) return Blocker::kFairness;
    if (!requests_.get_deferred_requests().empty()) {
      if (const Blocker blocker = execute_deferred_request(turn); blocker != Blocker::kNone) return blocker;
      continue;
    }
    if (is_move_requested_) return Blocker::kFairness;
    RequestBatch& batch = worker_.batch;
    batch.clear();
    const bool is_anonymous = !get_login().is_authenticated();
    const ParseStop stop = parse_requests(batch, turn, is_anonymous ? 1 : kMaxBatchSize);
    if (is_anonymous && !check_anonymous_input(stop)) break;
    if (batch.get_request_count() == 0)
      return stop == ParseStop::kLargeRequest ? Blocker::kLargeRequest : Blocker::kNone;
    batch.look_up_rows(executor_.get_reader().get_session().select_snapshot());
    if (const Blocker blocker = execute_batch(batch, 0, batch.get_request_count(), turn); blocker != Blocker::kNone) {
      return blocker;
    }
  }
  return Blocker::kNone;
}

ParseStop Session::parse_requests(RequestBatch& batch, Turn& turn, size_t max_count) {
  const size_t begin_index = batch.get_request_count();
  const size_t input_bytes = requests_.get_byte_count();
  // The gets behind one that waits for a proof stay in the input, which costs far less than deferring them.
  const bool is_prefetch = requests_.has_deferred_requests();
  const ParseStop stop = requests_.parse_requests(
      batch, max_count, is_prefetch ? kNoDeadline : executor_.get_reader().get_session().get_proof_time());
  const size_t end_index = batch.get_request_count();
  for (size_t index = begin_index; index < end_index; ++index) executor_.resolve_table(batch.get_request(index));
  if (!turn.flow && end_index > begin_index && worker_.reads.turns.is_contended()) {
    turn.flow =
        admission_.select_flow(&batch.get_request(begin_index), get_login().get_permissions(), input_bytes, turn);
  }
  const Permissions& permissions = get_login().get_permissions();
  for (size_t index = begin_index; index < end_index; ++index) {
    Request& request = batch.get_request(index);
    if (blocking_duration_ >= kMaxBlockingDuration && is_over_memory_limit()) [[unlikely]] {
      refuse_for_memory(request);
    }
    admission_.admit_read(request, permissions, turn);
    const bool needs_row = !request.is_refused() || request.verdict == Verdict::kShedUnlessCached;
    if (request.is_valid_get() && needs_row && permissions.can_read(request.read.get_table())) {
      batch.add_row(index);
    }
  }
  return stop;
}

// A get whose row has been looked up costs little more to serve than to refuse or to defer, so a turn does not end
// within a batch.
Session::Blocker Session::execute_batch(RequestBatch& batch, size_t begin_index, size_t end_index, Turn& turn) {
  for (size_t index = begin_index; index < end_index && is_open(); ++index) {
    if (index > begin_index && is_at_capacity()) {
      defer_requests(batch, index, end_index, false, turn);
      return Blocker::kCapacity;
    }
    Request& request = batch.get_request(index);
    FirstLookup lookup = batch.get_lookup(index);
    admit_cached_get(request, lookup);
    admission_.check_byte_limit(request, turn);
    const size_t reply_bytes = replies_.get_byte_count();
    wait_ = executor_.try_execute(request, lookup, turn.start_time);
    if (wait_ == Wait::kNone) {
      record_work(request, replies_.get_byte_count() - reply_bytes, nullptr, turn);
      continue;
    }
    turn.work_bytes += kDeferralCostBytes + executor_.get_reader().take_work_bytes();
    DeferredRequest& deferred = requests_.defer_request(request);
    if (wait_ == Wait::kRead) executor_.get_reader().start_read(deferred, lookup, admission_.make_context(request));
    defer_requests(batch, index + 1, end_index, wait_ == Wait::kRead, turn);
    return Blocker::kRequest;
  }
  return Blocker::kNone;
}

Session::Blocker Session::execute_deferred_request(Turn& turn) {
  DeferredRequest& deferred = requests_.get_deferred_requests().front();
  // The user's entry may have changed since the request was parsed.
  const std::string_view parsed_table = deferred.request.read.table;
  executor_.resolve_table(deferred.request);
  if (deferred.request.is_string_command() && deferred.request.read.table != parsed_table) deferred.read.reset();
  if (!deferred.read) admission_.admit_read(deferred.request, get_login().get_permissions(), turn);
  if (!admission_.check_byte_limit(deferred.request, turn)) deferred.read.reset();
  FirstLookup lookup;
  const size_t reply_bytes = replies_.get_byte_count();
  wait_ = executor_.try_execute(deferred, lookup, turn.start_time);
  if (wait_ == Wait::kRead)
    executor_.get_reader().start_read(deferred, lookup, admission_.make_context(deferred.request));
  if (wait_ != Wait::kNone) return Blocker::kRequest;
  finish_deferred_request(replies_.get_byte_count() - reply_bytes, turn);
  return Blocker::kNone;
}

void Session::record_work(const Request& request, size_t reply_bytes, PendingRead* read, Turn& turn) {
  SessionReader& reader = executor_.get_reader();
  const size_t request_bytes = request.is_refused()
                                   ? kRefusalCostBytes + request.byte_count
                                   : kRequestCostBytes + kArgumentCostBytes * request.arguments.size() +
                                         request.byte_count + std::max(reader.take_work_bytes(), reply_bytes);
  turn.work_bytes += request_bytes + (read != nullptr ? read->take_uncharged_bytes() : 0);
  if (request.is_refused()) turn.overhead_bytes += request_bytes;
  const size_t work_bytes = request_bytes + (read != nullptr ? read->get_work_bytes() : 0);
  const std::optional<Refusal> refusal = reader.take_refusal();
  const bool is_refused = refusal.has_value();
  if (is_refused && executor_.needs_reconnection(request, *refusal)) close_input();
  const bool is_served = reader.get_session().take_served_read() && !is_refused;
  // The router removes the header.
  if (request.call_database && is_served)
    reply_bytes -=
        std::min(reply_bytes, measure_call_header(reader.get_session().get_last_position(), request.read.table));
  admission_.record_read(request, get_login().get_permissions(), work_bytes, reply_bytes, turn);
  if (is_served) {
    const std::string_view table = request.read.get_table();
    if (!table.empty()) worker_.tenant_counter.count_read(worker_.tenants.get_tenant_name(table), reply_bytes);
  }
  if (worker_.usage.should_sample(work_bytes)) [[unlikely]] {
    sample_usage(worker_, {request, read, reply_bytes, is_refused}, get_login().get_permissions(), work_bytes);
  }
  const TimePoint now = turn.start_time;
  if (now - request.read.arrival_time >= worker_.context.options.slow_log_threshold) [[unlikely]] {
    log_slow_read(worker_, {request, read}, get_client_entry(), request_end_time_, now);
  }
  request_end_time_ = now;
  executor_.get_writer().reset_memory_wait();
}

void Session::finish_deferred_request(size_t reply_bytes, Turn& turn) {
  DeferredRequest& deferred = requests_.get_deferred_requests().front();
  if (worker_.reads.turns.is_contended() || reply_bytes >= kTurnBytes) select_flow(turn);
  PendingRead* read = deferred.read ? &deferred.read->pending : nullptr;
  record_read_waits(worker_.counters, {deferred.request, read}, request_end_time_);
  record_work(deferred.request, reply_bytes, read, turn);
  // A large request has reserved the memory of its reply.
  const bool is_large = deferred.request.byte_count > kMaxSmallRequestBytes;
  if (is_large) replies_.get_memory().merge(deferred.memory);
  requests_.remove_first_request();
  if (replies_before_receive_ > 0) --replies_before_receive_;
  if (is_large) replies_.release_unused_memory();
}

// What a finished request leaves behind would keep the queue exceeded until the next request has grown, and so on for
// a whole pipeline.
void Session::yield_memory() {
  if (!is_over_memory_limit()) {
    blocking_duration_ = {};
    return;
  }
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
  // A slow read can finish without suspending, so several turns could otherwise run without a poll.
  constexpr int kMaxTurnsPerRound = 4;
  TurnScheduler& turns = worker_.reads.turns;
  uint64_t round_index = turns.get_round_index();
  for (int turn_count = 1; blocker_ != Blocker::kNone; ++turn_count) {
    std::optional<CpuFlow> queued_flow;
    if (blocker_ == Blocker::kFairness) {
      Turn queued_turn = admission_.start_turn(worker_.executor.get_time());
      co_await turns.wait_for_turn(queued_flow.emplace(select_flow(queued_turn)));
      if (blocker_ == Blocker::kNone) co_return;  // After stop_execution().
      // What has arrived meanwhile would otherwise wait for a second turn.
      if (std::exchange(has_received_while_queued_, false) && queued_turn.is_sheddable && can_receive())
        receive_input_();
    }
    while (blocker_ == Blocker::kCapacity && is_at_capacity()) co_await capacity_changed_.wait();
    if (blocker_ == Blocker::kLargeRequest) co_await defer_large_request();
    const std::optional<size_t> reply_bytes =
        blocker_ == Blocker::kRequest ? co_await executor_.wait(wait_, requests_.get_deferred_requests().front())
                                      : std::nullopt;

    Turn turn = start_next_turn();
    turn.flow = queued_flow;
    turn.was_queued = blocker_ == Blocker::kFairness;
    if (reply_bytes) finish_deferred_request(*reply_bytes, turn);
    if (std::exchange(round_index, turns.get_round_index()) != turns.get_round_index() || turn.was_queued)
      turn_count = 1;
    if (!turn.was_queued && !requests_.is_empty() && (turn_count > kMaxTurnsPerRound || !can_run_now(turn))) {
      turn.max_work_bytes = 0;
    }
    has_received_while_queued_ = false;
    blocker_ = run_turn(turn);
    if (replies_before_receive_ > 0 && !is_waiting_for_disk()) replies_before_receive_ = 0;
    admission_.update_backlog(blocker_ != Blocker::kNone ? requests_.get_byte_count() : 0);
    reserve_input();
    on_change_();
  }
}

Turn Session::start_next_turn() {
  const TimePoint now = worker_.executor.get_time();
  const bool has_waited_for_command = blocker_ == Blocker::kRequest && wait_ != Wait::kRead;
  const bool is_writing = blocker_ == Blocker::kCapacity && executor_.has_pending_writes();
  admission_.exclude_wait(
      has_waited_for_command || is_writing ? now : executor_.get_reader().get_session().get_wait_end_time());
  const TimePoint arrival_time = requests_.get_oldest_arrival_time();
  admission_.report_backlog(arrival_time, requests_.get_byte_count(), now);
  if (admission_.try_mark_session(now)) shed_earlier_reads();
  Turn turn = admission_.start_turn(now);
  turn.oldest_arrival_time = arrival_time;
  return turn;
}

void Session::shed_earlier_reads() {
  std::list<DeferredRequest>& requests = requests_.get_deferred_requests();
  const auto shed_read = [](DeferredRequest& deferred) {
    deferred.read.reset();
    deferred.request.verdict = Verdict::kShed;
  };
  // The execution is suspended then, and is not the caller.
  if (executor_.get_reader().get_session().is_waiting_for_pages()) {
    execution_task_.cancel_all();
    shed_read(requests.front());
    blocker_ = Blocker::kFairness;
    execution_task_.spawn(continue_execution());
  }
  for (DeferredRequest& deferred : requests) {
    if (deferred.read && deferred.read->pending.is_prefetching()) shed_read(deferred);
  }
}

bool Session::is_waiting_for_disk() {
  if (blocker_ != Blocker::kRequest || wait_ != Wait::kRead || !requests_.has_deferred_requests()) return false;
  const std::optional<DeferredRequest::Read>& read = requests_.get_deferred_requests().front().read;
  const ReadSession& session = executor_.get_reader().get_session();
  const ReadSection section(worker_.reads.reader);
  return read && !read->pending.has_used_tier(PageTier::kStore) &&
         (read->pending.is_prefetching() || session.is_waiting_for_pages()) &&
         session.find_snapshot(read->pending.get_request(), worker_.executor.get_time()) != nullptr;
}

bool Session::can_prefetch(const Turn& turn) const {
  return (turn.work_bytes < turn.max_work_bytes || !worker_.reads.turns.is_restricting()) && !is_move_requested_ &&
         executor_.get_reader().can_prefetch();
}

void Session::prefetch_reads(Turn& turn) {
  std::list<DeferredRequest>& deferred = requests_.get_deferred_requests();
  if (deferred.back().is_examined && requests_.get_input().get_bytes().empty()) return;
  const ReadSection section(worker_.reads.reader);
  auto entry = deferred.end();
  while (!std::prev(entry)->is_examined) --entry;  // The first is the read that waits, which is examined.
  for (; entry != deferred.end(); ++entry) {
    if (!try_prefetch_read(*entry, {}, turn)) return;
  }
  SessionReader& reader = executor_.get_reader();
  // If the first read needs only a proof, the later ones probably need no pages either.
  if (const DeferredRequest& first = deferred.front();
      first.request.is_valid_get() && first.request.read.options.is_latest &&
      first.request.read.arrival_time > reader.get_session().get_proof_time() && first.read &&
      !first.read->pending.has_missing_pages() && !first.read->pending.is_prefetching()) {
    return;
  }
  RequestBatch& batch = worker_.batch;
  while (deferred.back().is_examined && !changes_session(deferred.back().request) &&
         deferred.size() <= kMaxPrefetchCount &&
         requests_.get_deferred_bytes() - deferred.front().request.byte_count < kMaxPrefetchInputBytes &&
         can_prefetch(turn)) {
    batch.clear();
    const ParseStop stop = parse_requests(batch, turn);
    batch.look_up_rows(reader.get_session().select_snapshot());
    defer_requests(batch, 0, batch.get_request_count(), true, turn);
    if (stop != ParseStop::kBatchEnd) return;
  }
}

void Session::defer_requests(RequestBatch& batch, size_t begin_index, size_t end_index, bool prefetches, Turn& turn) {
  for (size_t index = begin_index; index < end_index; ++index) {
    DeferredRequest& deferred = requests_.defer_request(batch.get_request(index));
    const FirstLookup lookup = batch.get_lookup(index);
    admit_cached_get(deferred.request, lookup);
    prefetches = prefetches && try_prefetch_read(deferred, lookup, turn);
  }
}

// Returns false if the request is to be examined again later.
bool Session::try_prefetch_read(DeferredRequest& deferred, const FirstLookup& lookup, Turn& turn) {
  const Request& request = deferred.request;
  if (request.is_valid_read() && request.read.reads_rows() && !request.is_refused() &&
      (worker_.context.options.authenticator == nullptr || check_permissions(request, get_login().get_permissions()))) {
    if (!executor_.get_reader().can_prefetch()) return false;
    executor_.get_reader().start_prefetch(deferred, lookup, admission_.make_context(request));
    turn.work_bytes += kDeferralCostBytes + (deferred.read ? deferred.read->pending.take_uncharged_bytes() : 0);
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
  const bool drains_socket = ((blocker_ == Blocker::kCapacity || wait_ == Wait::kEarlierWrites) && replies_.is_full() &&
                              bytes_sent_over_limit_ <= kMaxSocketBufferBytes) ||
                             executor_.get_reader().get_session().is_wait_long();
  return requests_.get_input().get_bytes().size() < (drains_socket ? kMaxRequestBytes : kMaxBacklogBytes);
}

void Session::reserve_input() {
  if (requests_.has_input_capacity() || is_growing_input_) return;
  // A backlog near the limit would be copied again for every few requests that have executed.
  if (blocker_ != Blocker::kNone && requests_.get_input().get_bytes().size() > kMaxRequestBytes / 8 * 7)
    return shorten_wait();
  if (needs_input()) input_tasks_.spawn(grow_input());
}

Task<> Session::grow_input() {
  is_growing_input_ = true;
  const InputBuffer& input = requests_.get_input();
  const uint64_t stream_offset = input.get_stream_offset();
  const TimePoint start_time = get_current_time();
  const bool has_backlog = blocker_ != Blocker::kNone;
  const bool has_grown = co_await requests_.grow_input(
      get_input_owner(),
      has_backlog ? start_time + worker_.context.options.write_timeout / kInputWaitsPerTimeout : get_memory_deadline());
  is_growing_input_ = false;
  // Such a request is too long to be MULTI, whose refusal would let the following writes commit one by one.
  const bool is_request_waiting = blocker_ == Blocker::kNone && input.get_bytes().size() >= kReceiveBytes;
  const bool is_refused =
      is_request_waiting && !has_grown && !has_backlog && input.get_stream_offset() == stream_offset;
  if (is_request_waiting) {
    executor_.get_writer().record_memory_wait(std::max(start_time, request_end_time_), input.get_arrival_time(1),
                                              is_refused);
  }
  if (is_refused) {
    requests_.refuse_incomplete_request();
    finish_receive({.turn = admission_.start_turn(worker_.executor.get_time()), .input_bytes = 1});
  }
  reserve_input();
  co_await yield_to_executor();  // The owner may be the caller.
  on_change_();
}

Task<> Session::defer_large_request() {
  const TimePoint start_time = get_current_time();
  const TimePoint arrival_time = requests_.get_oldest_arrival_time();
  const bool is_granted = co_await requests_.defer_large_request(get_input_owner(), get_memory_deadline());
  executor_.resolve_table(requests_.get_deferred_requests().back().request);
  executor_.get_writer().record_memory_wait(start_time, arrival_time, !is_granted);
}

MemoryOwner Session::get_input_owner() const {
  const Command* command = find_command(requests_.peek_argument(0));
  const bool names_table =
      command == nullptr || (!command->is_string_command() && command->id != CommandId::kStringCall);
  return executor_.get_memory_owner(names_table ? requests_.peek_argument(1)
                                                : get_login().get_permissions().get_string_tables().front());
}

TimePoint Session::get_memory_deadline() const {
  const Command* command = find_command(requests_.peek_argument(0));
  return command != nullptr && command->group == CommandGroup::kWrite
             ? executor_.get_writer().get_memory_deadline(requests_.get_oldest_arrival_time())
             : get_current_time() + kMemoryTimeout;
}

}  // namespace fstore
