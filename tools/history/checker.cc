#include "tools/history/checker.h"

#include <fmt/core.h>

#include <thread>

namespace fstore::history {
namespace {

// A node has caught up once it has every write acknowledged this long ago.
constexpr Duration kCaughtUpLag = 1s;
constexpr size_t kBatchSizePerThread = 4096;
constexpr int kPrunesPerRetention = 10;

std::string describe_read(const Read& read) {
  static constexpr std::array<std::string_view, 5> kNames = {"ROW.GET", "ROW.MGET", "ROW.SCAN", "ROW.SCAN REV",
                                                             "TABLE.LIST"};
  return fmt::format("{} on node {} (session {}, position {}, checkpoint {}, time {} ms)",
                     kNames.at(static_cast<size_t>(read.kind)), read.node, read.session, read.position,
                     read.checkpoint_id, to_milliseconds(read.receive_time.time_since_epoch()));
}

bool is_node_known(const Read& read, const CheckerOptions& options) {
  return !options.are_reads_routed || read.traffic == Traffic::kRoaming;
}

}  // namespace

template <typename Function>
void Checker::record_check(Check check, bool is_satisfied, Function describe_violation) {
  CheckResult& result = verdict_.results.at(static_cast<size_t>(check));
  ++result.checked_count;
  if (is_satisfied) return;
  if (++result.violation_count <= CheckResult::kMaxMessageCount) result.messages.push_back(describe_violation());
}

void Checker::check_read_position(Check check, const Read& read, Position minimum, std::string_view reason) {
  record_check(check, read.position >= minimum,
               [&] { return fmt::format("{} is below position {}, {}", describe_read(read), minimum, reason); });
}

void Checker::add_event(Event&& event) {
  std::visit([this](auto&& value) { handle_event(std::forward<decltype(value)>(value)); }, std::move(event));
}

void Checker::finish_history() {
  while (!pending_writes_.empty()) {
    handle_event(WriteResult{.write_id = pending_writes_.begin()->first, .outcome = Outcome::kTimeout});
  }
  check_batch();
}

void Checker::begin_reader_history() {
  model_.get_expiries().ignore_read_times();
  served_ = {};
  session_positions_.clear();
  nodes_.clear();
}

void Checker::handle_event(InitialState&& state) {
  model_.add_initial_state(state.operations);
  horizon_ = std::max(horizon_, state.position);
  highest_position_ = std::max(highest_position_, state.position);
}

void Checker::handle_event(WriteRequest&& request) {
  const uint64_t write_id = request.write_id;
  write_id_limit_ = std::max(write_id_limit_, write_id + 1);
  pending_writes_[write_id] = {std::move(request), highest_position_};
}

void Checker::handle_event(WriteResult&& result) {
  record_check(Check::kProtocol, result.outcome != Outcome::kMalformed,
               [&] { return fmt::format("write {} got a malformed reply", result.write_id); });
  if (!has_position(result.outcome)) last_write_failure_time_ = std::max(last_write_failure_time_, result.receive_time);
  const auto entry = pending_writes_.find(result.write_id);
  if (entry == pending_writes_.end()) return;  // The write was never sent.

  WriteRequest& request = entry->second.request;
  Position& connection_position = connection_positions_[request.connection_id];
  const Position position_floor = std::max(entry->second.position_floor, connection_position);
  if (result.outcome == Outcome::kOk) {
    check_commit_order(result, position_floor);
    connection_position = result.position;
    acknowledged_.add_observation(result.receive_time, result.position);
    model_.add_committed_write(request.operations, result.position);
    model_.get_expiries().add_committed_write(request.operations, result);
  } else if (result.outcome == Outcome::kConflict) {
    record_check(Check::kLogOrder, result.position >= position_floor, [&] {
      return fmt::format("write {} got CONFLICT at position {}, below the earlier position {}", result.write_id,
                         result.position, position_floor);
    });
  } else if (is_indeterminate(result.outcome)) {
    ++verdict_.indeterminate_write_count;
    model_.add_indeterminate_write(request.operations, position_floor + 1);
  }
  if (has_position(result.outcome)) {
    highest_position_ = std::max(highest_position_, result.position);
    deferred_writes_.push_back({write_id_limit_, {std::move(request.operations), result}});
  }
  pending_writes_.erase(entry);
  run_deferred_checks();
  if (result.receive_time >= next_prune_time_) prune_history(result.receive_time);
}

void Checker::check_commit_order(const WriteResult& result, Position position_floor) {
  const bool is_unique = commit_positions_.insert(result.position).second;
  record_check(Check::kLogOrder, is_unique && result.position > position_floor, [&] {
    const std::string cause =
        is_unique ? fmt::format("not above the earlier position {}", position_floor) : "which another write also has";
    return fmt::format("write {} committed at position {}, {}", result.write_id, result.position, cause);
  });
}

void Checker::handle_event(Read&& read) {
  record_check(Check::kProtocol, read.outcome != Outcome::kMalformed,
               [&] { return fmt::format("{} got a malformed reply", describe_read(read)); });
  if (!has_position(read.outcome)) return;
  check_session_order(read);
  highest_position_ = std::max(highest_position_, read.position);
  served_.add_observation(read.receive_time, read.position);
  if (is_node_known(read, options_)) {
    nodes_[read.node].served_or_reported.add_observation(read.receive_time, read.position);
  }
  if (pending_writes_.empty()) {
    check_answer(std::move(read));
  } else {
    deferred_reads_.push_back({write_id_limit_, std::move(read)});
  }
}

void Checker::check_session_order(const Read& read) {
  Position& session_position = session_positions_[read.session];
  check_read_position(Check::kMonotonicSessions, read, std::max(session_position, read.after.value_or(0)),
                      "which the session saw or passed as AFTER");
  session_position = std::max(session_position, read.position);
  if (!read.connect_time) return;
  // A new connection is the only sign of a restart.
  if (is_node_known(read, options_)) {
    check_read_position(Check::kLogOrder, read,
                        nodes_[read.node].served_or_reported.find_position_before(*read.connect_time),
                        "which this node served or reported before the connection opened");
  }
  if (!read.after) {
    check_read_position(Check::kMonotonicSessions, read, served_.find_position_before(*read.connect_time),
                        "which some node served before the connection opened");
  }
}

void Checker::handle_event(NodeReport&& report) {
  Node& node = nodes_[report.node];
  if (report.applied_position) {
    const Position position = *report.applied_position;
    const Position minimum = node.reported.find_position_before(report.send_time);
    record_check(Check::kLogOrder, position >= minimum, [&] {
      return fmt::format("node {} reported applied_position {} after {}", report.node, position, minimum);
    });
    node.reported.add_observation(report.receive_time, position);
    node.served_or_reported.add_observation(report.receive_time, position);
    highest_position_ = std::max(highest_position_, position);
  }
  check_recovery_time(node, report);
}

// A recovery starts when a node answers again or reports that it is recovering. Its timeout restarts at each failed
// write, because the guarantee needs a healthy primary.
void Checker::check_recovery_time(Node& node, const NodeReport& report) {
  const NodeState previous_state = std::exchange(node.state, report.state);
  if (report.state == NodeState::kUnreachable) {
    node.recovery_start.reset();
    return;
  }
  if (previous_state == NodeState::kUnreachable ||
      (previous_state == NodeState::kServing && report.state == NodeState::kRecovering)) {
    node.recovery_start = report.receive_time;
  }
  if (!node.recovery_start) return;

  const Position target = acknowledged_.find_position_before(report.send_time - kCaughtUpLag);
  const bool is_caught_up = report.state == NodeState::kServing && report.applied_position >= target;
  const Duration healthy_time = report.send_time - std::max(*node.recovery_start, last_write_failure_time_);
  if (!is_caught_up && healthy_time <= options_.recovery_timeout) return;
  record_check(Check::kRecoveryTime, is_caught_up, [&] {
    return fmt::format("node {} is not serving position {} after {} ms with a healthy primary", report.node, target,
                       to_milliseconds(healthy_time));
  });
  verdict_.longest_recovery = std::max(verdict_.longest_recovery, report.receive_time - *node.recovery_start);
  node.recovery_start.reset();
}

void Checker::run_deferred_checks() {
  const uint64_t first_pending_id = pending_writes_.empty() ? write_id_limit_ : pending_writes_.begin()->first;
  while (!deferred_writes_.empty() && deferred_writes_.front().write_id_limit <= first_pending_id) {
    const CompletedWrite& write = deferred_writes_.front().event;
    if (write.result.position > horizon_) {
      const Mismatch mismatch =
          model_.check_write(write.operations, write.result.outcome, write.result.position, write.result.receive_time);
      record_check(Check::kLogOrder, !mismatch, [&] {
        return fmt::format("write {} ({} at position {}): {}", write.result.write_id,
                           get_outcome_name(write.result.outcome), write.result.position, mismatch.value_or(""));
      });
    }
    deferred_writes_.pop_front();
  }
  while (!deferred_reads_.empty() && deferred_reads_.front().write_id_limit <= first_pending_id) {
    check_answer(std::move(deferred_reads_.front().event));
    deferred_reads_.pop_front();
  }
}

// The server acknowledged each write before the client noted it, and produced the reply after the client noted the
// send time, so these bounds are never too high.
void Checker::check_answer(Read&& read) {
  const bool is_verification = read.traffic == Traffic::kVerification;
  if (read.is_latest) {
    check_read_position(is_verification ? Check::kDurability : Check::kBoundedStaleness, read,
                        acknowledged_.find_position_before(read.send_time), "which LATEST requires");
  } else if (read.max_staleness_ms) {
    const TimePoint time = read.send_time - std::chrono::milliseconds(*read.max_staleness_ms);
    check_read_position(Check::kBoundedStaleness, read, acknowledged_.find_position_before(time),
                        "which MAXSTALE requires");
  }
  if (read.position < horizon_) {
    ++verdict_.unchecked_read_count;
    return;
  }
  if (options_.thread_count == 1) {
    compare_with_model(read, false);
    return;
  }
  batch_.push_back(std::move(read));
  if (batch_.size() >= kBatchSizePerThread * options_.thread_count) check_batch();
}

// A comparison is mostly CPU cache misses, so one thread cannot keep up with a closed loop.
void Checker::check_batch() {
  std::vector<uint8_t> is_match(batch_.size());
  const auto check_part = [&](size_t part) {
    const size_t end = batch_.size() * (part + 1) / options_.thread_count;
    for (size_t index = batch_.size() * part / options_.thread_count; index < end; ++index) {
      is_match[index] = model_.is_determinate(batch_[index]) && !model_.check_read(batch_[index]) ? 1 : 0;
    }
  };
  std::vector<std::jthread> threads;
  for (size_t part = 1; part < options_.thread_count; ++part) threads.emplace_back(check_part, part);
  check_part(0);
  threads.clear();
  for (size_t index = 0; index < batch_.size(); ++index) compare_with_model(batch_[index], is_match[index] != 0);
  batch_.clear();
}

void Checker::compare_with_model(const Read& read, bool is_known_to_match) {
  const Mismatch mismatch = is_known_to_match ? Mismatch() : model_.check_read(read);
  record_check(read.traffic == Traffic::kVerification ? Check::kDurability : Check::kSnapshotConsistency, !mismatch,
               [&] { return fmt::format("{}: {}", describe_read(read), mismatch.value_or("")); });
}

void Checker::prune_history(TimePoint time) {
  next_prune_time_ = time + options_.retention / kPrunesPerRetention;
  const TimePoint oldest_time = time - options_.retention;
  acknowledged_.prune_before(oldest_time);
  served_.prune_before(oldest_time);
  for (auto& [index, node] : nodes_) {
    node.reported.prune_before(oldest_time);
    node.served_or_reported.prune_before(oldest_time);
  }
  const Position horizon = acknowledged_.find_position_before(oldest_time);
  if (horizon <= horizon_) return;
  check_batch();
  horizon_ = horizon;
  model_.prune_versions(horizon_, highest_position_);
  commit_positions_.erase(commit_positions_.begin(), commit_positions_.lower_bound(horizon_));
}

}  // namespace fstore::history
