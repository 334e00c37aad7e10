#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "tools/history/model.h"
#include "tools/history/position_timeline.h"
#include "tools/history/verdict.h"

namespace fstore::history {

struct CheckerOptions {
  Duration recovery_timeout = 30s;
  // How long old versions stay in the model. An answer that is staler than this is counted as unchecked.
  Duration retention = 10min;
  // With more than one, answers are compared with the model in parallel batches, so violations appear later.
  uint32_t thread_count = 1;
  // Any node may have served a read, except one of a roaming session.
  bool are_reads_routed = false;
};

// Checks a history against the database's guarantees as it arrives. Uses no clock or I/O, and by default no thread.
//
// A follower can show a write before its acknowledgement arrives, so the comparison of an answer with the model is
// deferred until every write recorded before the answer has a result. Memory is bounded by the live rows, the writes
// within the retention time, and the reads during the longest wait for a write's result.
class Checker {
 public:
  explicit Checker(CheckerOptions options = {}) : options_(options) {}

  // Events arrive in the causal order that event.h defines.
  void add_event(Event&& event);
  // Treats writes without a result as indeterminate and runs the remaining checks.
  void finish_history();
  // After finish_history(): the next reads have their own sessions, node numbers and order in time.
  void begin_reader_history();

  [[nodiscard]] const Verdict& get_verdict() const { return verdict_; }
  [[nodiscard]] size_t count_model_versions() const { return model_.count_versions(); }

 private:
  struct PendingWrite {
    WriteRequest request;
    Position position_floor = 0;  // The highest position that any client had received before the request.
  };

  struct CompletedWrite {
    std::vector<Operation> operations;
    WriteResult result;
  };

  template <typename T>
  struct Deferred {
    uint64_t write_id_limit = 0;  // All writes with lower ids need a result first.
    T event;
  };

  struct Node {
    PositionTimeline reported;
    PositionTimeline served_or_reported;
    NodeState state = NodeState::kServing;
    std::optional<TimePoint> recovery_start;
  };

  void handle_event(InitialState&& state);
  void handle_event(WriteRequest&& request);
  void handle_event(WriteResult&& result);
  void handle_event(Read&& read);
  void handle_event(NodeReport&& report);

  void check_commit_order(const WriteResult& result, Position position_floor);
  void check_session_order(const Read& read);
  void check_recovery_time(Node& node, const NodeReport& report);
  void run_deferred_checks();
  void check_answer(Read&& read);
  void check_batch();
  void compare_with_model(const Read& read, bool is_known_to_match);
  void prune_history(TimePoint time);

  // Counts one check, and a violation with the message from `describe_violation` unless `is_satisfied`.
  template <typename Function>
  void record_check(Check check, bool is_satisfied, Function describe_violation);
  void check_read_position(Check check, const Read& read, Position minimum, std::string_view reason);

  CheckerOptions options_;
  Verdict verdict_;
  Model model_;
  Position horizon_ = 0;
  TimePoint next_prune_time_ = kDistantPast;

  uint64_t write_id_limit_ = 0;
  absl::btree_map<uint64_t, PendingWrite> pending_writes_;
  std::deque<Deferred<Read>> deferred_reads_;
  std::deque<Deferred<CompletedWrite>> deferred_writes_;
  std::vector<Read> batch_;  // Answers that await a parallel comparison.

  PositionTimeline acknowledged_;
  PositionTimeline served_;
  Position highest_position_ = 0;
  TimePoint last_write_failure_time_ = kDistantPast;
  absl::btree_set<Position> commit_positions_;
  absl::flat_hash_map<uint64_t, Position> connection_positions_;
  absl::flat_hash_map<uint32_t, Position> session_positions_;
  absl::flat_hash_map<uint32_t, Node> nodes_;
};

}  // namespace fstore::history
