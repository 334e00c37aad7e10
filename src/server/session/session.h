#pragma once

#include "server/session/command_executor.h"
#include "server/session/request_queue.h"
#include "server/session/session_admission.h"

namespace fstore {

// Decides when the requests of one client run: request bytes in, reply bytes out. It has no socket and no thread, and
// all its methods are called on the worker's executor.
//
// Requests execute strictly in order, and each is parsed once. Normally they execute inside receive_bytes(), in place;
// when one cannot finish, it is deferred and a coroutine continues.
class Session {
 public:
  using State = SessionState;

  // The requests that start_receive() has added to a batch.
  struct Reception {
    Turn turn;
    bool must_wait = false;  // For a turn.
    RequestBatch* batch = nullptr;
    size_t begin_index = 0;
    size_t end_index = 0;
    size_t input_bytes = 0;  // 0 if the session does not execute now.
  };

  // `on_change` is called when the output, the state or can_receive() may have changed. The owner also checks them
  // after each of its own calls. The callback may call consume_output(), but must not destroy the session.
  // If `previous` is given, this session continues it. That one is_movable() or has had stop_execution(), and may
  // belong to another thread.
  Session(SessionWorker& worker, Callback on_change, const Session* previous = nullptr);
  ~Session();

  void receive_bytes(std::string_view bytes) { finish_receive(start_receive(bytes, worker_.executor.get_time())); }
  // The same in two steps, between which the rows of `batch` are looked up for several sessions. Both steps are inside
  // one ReadSection, and `bytes` stays valid.
  Reception start_receive(std::string_view bytes, TimePoint now, RequestBatch* batch = nullptr);
  void finish_receive(const Reception& reception);
  // `receive_input` is called at the start of some turns. It may call receive_bytes() once, and nothing else.
  void set_input_callback(Callback receive_input) { receive_input_ = std::move(receive_input); }
  // The client sends nothing after the bytes that are on their way. It may be gone, so long waits are shortened.
  void notice_end_of_input() { executor_.get_reader().get_session().shorten_wait(true); }
  // No more bytes will arrive. The complete requests are still answered.
  void close_input();
  // True inside MULTI, and while the session waits for the rest of a request.
  [[nodiscard]] bool has_incomplete_request() const {
    return executor_.get_writer().is_in_transaction() || (blocker_ == Blocker::kNone && !requests_.is_empty());
  }
  // False while the owner should leave bytes in the socket.
  [[nodiscard]] bool can_receive() const {
    return !has_received_while_queued_ && replies_before_receive_ == 0 && needs_input() &&
           requests_.has_input_capacity();
  }

  // The next contiguous reply bytes; empty if there are none.
  [[nodiscard]] std::string_view get_output() const { return replies_.get_front(); }
  // Of all replies that are not consumed yet.
  [[nodiscard]] size_t get_output_bytes() const { return replies_.get_byte_count(); }
  // `byte_count` is at most get_output().size(). The owner calls it after each send, also with 0.
  void consume_output(size_t byte_count);
  // The client has received bytes, from the node or from its router.
  void record_transfer() {
    if (replies_.has_old_values()) [[unlikely]]
      worker_.context.value_transfer_time = worker_.executor.get_time();
  }
  // The socket took fewer bytes than it was offered.
  void record_blocked_send() { admission_.get_detector().record_blocked_send(requests_.get_byte_count()); }

  [[nodiscard]] State get_state() const;
  // True if the session has no work, so that what a successor copies stays unchanged until the owner's next call.
  [[nodiscard]] bool is_movable() const {
    return blocker_ == Blocker::kNone && requests_.is_empty() && has_movable_state();
  }
  // While `is_requested`, a session with a backlog only finishes the requests that it has started. The owner repeats
  // the call after each change.
  void request_move(bool is_requested) {
    is_move_requested_ = is_requested && blocker_ != Blocker::kNone && has_movable_state();
  }
  // True once those requests are finished.
  [[nodiscard]] bool can_stop_execution() const {
    return is_move_requested_ && blocker_ == Blocker::kFairness && !requests_.has_deferred_requests();
  }
  // Leaves the remaining input to a successor. The session does nothing afterwards.
  void stop_execution() { blocker_ = Blocker::kNone; }
  // In State::kReplicating.
  [[nodiscard]] ChannelKind get_channel_kind() const { return executor_.get_channel_kind(); }
  // In State::kLinking.
  [[nodiscard]] const LinkRequest& get_link_request() const { return executor_.get_link_request(); }
  // Passes the session to another client of a router. Fails unless it has no request, transaction or snapshot.
  [[nodiscard]] bool try_rebind(const Login& login, Protocol protocol, ClientId routed_id);
  // Precedes the first input.
  void allow_router_options() {
    requests_.allow_router_options();
    executor_.get_reader().get_session().ignore_lost_position();
  }
  // See CommandExecutor for these four.
  void restrict_to_operators() { executor_.restrict_to_operators(); }
  [[nodiscard]] bool is_restricted() const { return executor_.is_restricted(); }
  [[nodiscard]] bool should_disconnect_writer() const { return executor_.should_disconnect_writer(); }
  [[nodiscard]] bool expects_closing_notice() const { return executor_.expects_closing_notice(); }
  [[nodiscard]] const Login& get_login() const { return executor_.get_login(); }
  ClientEntry& get_client_entry() { return executor_.get_client_entry(); }

  [[nodiscard]] MemoryUsage get_memory_usage() const;
  // What unsent replies hold of the memory for conditions.
  [[nodiscard]] MemoryUsage get_old_value_usage() const { return replies_.get_old_value_usage(); }
  // True if the session releases its memory only once the client has sent or received more.
  [[nodiscard]] bool is_waiting_for_client() const;
  // Lets a read that waits for a position or for freshness release its memory soon.
  void shorten_wait() { executor_.get_reader().get_session().shorten_wait(false); }
  // Called periodically while memory is short. Releases that of a received pipeline, if other requests wait for it.
  void release_backlog_memory(TimePoint now);
  // Precedes the destruction of a session whose executor keeps running.
  void detach_writes() { executor_.get_writer().detach_writes(); }

 private:
  using Wait = CommandExecutor::Wait;

  // Why the next request does not execute.
  enum class Blocker : uint8_t {
    kNone,
    kFairness,      // The turn has used its share of the thread.
    kCapacity,      // The output or the pending writes are at their limit.
    kLargeRequest,  // It needs memory to be parsed.
    kRequest,       // It is deferred, and waits for wait_.
  };

  // False if the turn has to wait in the queue of the TurnScheduler.
  bool can_run_now(Turn& turn);
  CpuFlow select_flow(Turn& turn);
  // Precedes the parsing of a turn's requests, since the tables of string commands depend on the user.
  void refresh_login();
  Blocker run_turn(Turn turn, const Reception* reception = nullptr);
  Blocker execute_requests(Turn& turn);
  // Adds the rows of the admitted gets to the lookup of `batch`.
  RequestQueue::ParseStop parse_requests(RequestBatch& batch, Turn& turn, size_t max_count = kMaxBatchSize);
  Blocker execute_batch(RequestBatch& batch, size_t begin_index, size_t end_index, Turn& turn);
  Blocker execute_deferred_request(Turn& turn);
  // `read` is null for a request that has executed at once.
  void record_work(const Request& request, size_t reply_bytes, PendingRead* read, Turn& turn);
  void finish_deferred_request(size_t reply_bytes, Turn& turn);
  void yield_memory();
  // Closes the session and returns false if it has sent too much before authenticating.
  bool check_anonymous_input(RequestQueue::ParseStop stop);

  Task<> continue_execution();
  Turn start_next_turn();
  // Once the session's reads have become sheddable, refuses those that still wait for pages without being so.
  void shed_earlier_reads();

  // While a read waits, those after it are parsed and fetch their pages too.
  void prefetch_reads(Turn& turn);
  [[nodiscard]] bool is_waiting_for_disk();
  [[nodiscard]] bool can_prefetch(const Turn& turn) const;
  void defer_requests(RequestBatch& batch, size_t begin_index, size_t end_index, bool prefetches, Turn& turn);
  bool try_prefetch_read(DeferredRequest& deferred, const FirstLookup& lookup, Turn& turn);

  [[nodiscard]] bool has_movable_state() const {
    return !is_input_closed_ && !is_growing_input_ && requests_.is_input_movable() && replies_.get_byte_count() == 0 &&
           executor_.is_movable();
  }
  [[nodiscard]] bool needs_input() const;
  [[nodiscard]] MemoryOwner get_input_owner() const;
  void reserve_input();
  Task<> grow_input();
  Task<> defer_large_request();
  // For the first unparsed request, when none is deferred.
  [[nodiscard]] TimePoint get_memory_deadline() const;
  [[nodiscard]] bool is_at_capacity() const {
    return replies_.is_full() || executor_.get_writer().get_pending_writes().is_full() ||
           (executor_.has_pending_writes() && is_over_memory_limit());
  }
  // True while the large requests of all other sessions wait for this one; see MemoryQueue.
  [[nodiscard]] bool is_over_memory_limit() const {
    return worker_.reads.memory->get_queue().is_exceeded_by(executor_.get_memory_owner());
  }
  [[nodiscard]] bool is_open() const { return executor_.get_final_state() == State::kOpen; }

  SessionWorker& worker_;
  Blocker blocker_ = Blocker::kNone;
  Wait wait_ = Wait::kNone;
  bool is_input_closed_ = false;
  bool is_growing_input_ = false;
  bool is_move_requested_ = false;
  // Further input stays in the socket until the turn, so that one receive call gets it all.
  bool has_received_while_queued_ = false;
  // The same until this many deferred requests have their replies. Otherwise a busy thread would receive, acknowledge
  // and look up each request of a backlog by itself, and so be no more efficient than without one.
  size_t replies_before_receive_ = 0;
  size_t bytes_sent_over_limit_ = 0;           // Since is_over_memory_limit() became true.
  TimePoint request_end_time_ = kDistantPast;  // Of the last one.
  Duration blocking_duration_{};               // For how long other requests have waited for the memory of the backlog.
  TimePoint blocking_check_time_ = kDistantPast;
  ReplyQueue replies_;
  CommandExecutor executor_;
  SessionAdmission admission_;
  RequestQueue requests_;
  uint64_t anonymous_offset_ = 0;  // The stream offset at which the session was last authenticated.
  Callback on_change_;
  Callback receive_input_ = [] {};
  Signal capacity_changed_;
  TaskGroup execution_task_;
  TaskGroup input_tasks_;
};

}  // namespace fstore
