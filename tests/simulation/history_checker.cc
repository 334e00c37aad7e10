#include "simulation/history_checker.h"

#include <algorithm>
#include <map>
#include <set>

#include "runtime/base/coverage.h"
#include "simulation/string_model.h"

namespace fstore::simulation {
namespace {

using Type = Request::Type;
using Elements = std::vector<std::optional<std::string_view>>;

constexpr Duration kUsualProbeDelay = 30ms;

bool is_one_of(std::string_view code, std::initializer_list<std::string_view> codes) {
  return std::ranges::find(codes, code) != codes.end();
}

bool is_in_range(const Request& request, std::string_view key) {
  return key >= request.from.value_or("") && (!request.to || key < *request.to) &&
         key.starts_with(request.prefix.value_or(""));
}

// The flattened result of a read. Absent if a table is missing.
std::optional<Elements> evaluate_read(const Request& request, const DatabaseModel& model, Position position) {
  Elements elements;
  if (request.type == Type::kSnapshotBegin) return Elements{"OK"};
  if (request.type == Type::kList) {
    for (const auto& [name, table] : model.list_tables(position)) {
      if (is_in_range(request, name) && elements.size() < request.limit) elements.emplace_back(name);
    }
  }
  for (const Request::RowName& row : request.rows) {
    const std::optional<TableId> table = model.find_table(row.table, position);
    if (!table) return std::nullopt;
    if (request.type != Type::kScan) {
      elements.push_back(model.find_value(*table, row.key, position));
      continue;
    }
    DatabaseModel::Rows rows = model.list_visible_rows(*table, position);
    if (request.is_reversed) std::ranges::reverse(rows);
    std::erase_if(rows, [&](const auto& entry) { return !is_in_range(request, entry.first); });
    if (!request.is_count) rows.resize(std::min(rows.size(), request.limit));
    for (const auto& [key, value] : rows) {
      elements.emplace_back(key);
      if (!request.is_keys_only && !request.is_count) elements.emplace_back(value);
    }
  }
  return elements;
}

Elements flatten_result(const Value& result) {
  Elements elements;
  const bool is_array = result.type == client::ReplyType::kArray;
  for (const Value& value : is_array ? std::span(result.elements) : std::span(&result, 1)) {
    elements.push_back(value.type == client::ReplyType::kNil ? Elements::value_type() : value.text);
  }
  return elements;
}

bool is_expected_result(const Request& request, const Value& result, const Elements& expected) {
  if (!request.is_count) return flatten_result(result) == expected;
  return result.type == client::ReplyType::kInteger && result.integer == std::ssize(expected);
}

std::vector<int64_t> list_incremented_values(const Request& request, const Value& reply) {
  std::vector<int64_t> values;
  const auto replies = request.write_commands.size() > 1 ? std::span(reply.elements) : std::span(&reply, 1);
  for (size_t index = 0; index < std::min(replies.size(), request.write_commands.size()); ++index) {
    const std::vector<Value>& fields = replies[index].elements;
    if (request.write_commands[index].front() == "ROW.INCRBY" && fields.size() == 2)
      values.push_back(fields[1].integer);
  }
  return values;
}

class HistoryChecker {
 public:
  HistoryChecker(const StoreAuditor& store, Verdict& verdict)
      : store_(store), model_(store.get_model()), committed_(store.get_committed_positions()), verdict_(verdict) {}

  // Replies are checked in the order of their production, which preserves the order on each connection.
  void check_history(History& history) {
    std::multimap<uint64_t, Event> events;
    std::deque<SessionState> sessions;
    for (ConnectionHistory& connection : history) {
      SessionState& session = sessions.emplace_back();
      for (Exchange& exchange : connection.exchanges) {
        const Response* response = exchange.poll_response();
        const bool is_answered = response != nullptr && response->reply_time != kNoDeadline;
        if (is_answered) events.emplace(response->reply_step, Event{&connection, &exchange, response, &session});
        if (exchange.request.type == Type::kWrite && (!is_answered || response->get_error_code() == "INDETERMINATE")) {
          unmatched_writes_.push_back({&exchange.request});
        }
      }
    }
    for (const auto& [step, event] : events) {
      if (spdlog::should_log(spdlog::level::trace)) spdlog::trace(event.connection->describe_exchange(*event.exchange));
      check_reply(event);
      if (verdict_.get_violation()) return;
    }
    check_unacknowledged_records();
  }

 private:
  struct SessionState {
    Position position = 0;
    uint64_t checkpoint_id = 0;
    bool has_read = false;
    std::optional<Position> pinned_position;
  };
  struct Event {
    const ConnectionHistory* connection;
    const Exchange* exchange;
    const Response* response;
    SessionState* session;
  };
  // Its outcome is unknown, or its reply has no position.
  struct UnmatchedWrite {
    const Request* request;
    std::vector<Position> records;  // Those that explain its reply. Empty if the outcome is unknown.
  };
  struct NodeState {
    uint64_t start_count = 0;
    Position position = 0;
    Position position_before_restart = 0;
  };

  void require_condition(const Event& event, bool condition, std::string_view check) {
    if (!condition) verdict_.report_violation(check, "{}", event.connection->describe_exchange(*event.exchange));
  }

  void require_position(const Event& event, Position position, Position minimum, std::string_view check) {
    if (position >= minimum) return;
    verdict_.report_violation(check, "{}; expected position {} or later",
                              event.connection->describe_exchange(*event.exchange), minimum);
  }

  // A batch on two log nodes is committed before any node knows that. It counts once a reply or the store has shown it.
  [[nodiscard]] Position find_visible_position(TimePoint time) const {
    return std::max(store_.get_stored_positions().find_position_before(time), reported_.find_position_before(time));
  }

  void check_reply(const Event& event) {
    const Response& response = *event.response;
    const std::string_view code = response.get_error_code();
    if (event.exchange->request.is_string) {
      const bool is_refused = event.exchange->request.type == Type::kWrite
                                  ? is_one_of(code, {"READONLY", "LOADING", "UNAVAILABLE", "INDETERMINATE"})
                                  : is_one_of(code, {"BEHIND", "STALE", "LOADING", "UNAVAILABLE"});
      if (!is_refused) check_string_request(event);
      return;
    }
    switch (event.exchange->request.type) {
      case Type::kWrite:
        if (!is_one_of(code, {"READONLY", "LOADING", "UNAVAILABLE", "INDETERMINATE"})) check_write(event);
        break;
      case Type::kInfo:
        if (const std::optional<std::string> position = response.get_info_field("applied_position")) {
          require_position(event, std::stoull(*position), nodes_[event.connection->node_index].position, "node-order");
          check_reported_position(event, std::stoull(*position));
        }
        break;
      case Type::kSnapshotEnd:
        event.session->pinned_position.reset();
        require_condition(event, response.value.text == "OK", "reply-format");
        break;
      case Type::kPromote:
        require_condition(event, is_one_of(code, {"", "UNAVAILABLE"}), "reply-format");
        break;
      default:
        if (code == "DIVERGED") {
          record_rare_branch("token inside a gap refused");
          return require_condition(event, model_.is_skipped(event.exchange->request.after.value_or(0)), "valid-token");
        }
        if (!is_one_of(code, {"BEHIND", "STALE", "LOADING", "UNAVAILABLE", "EXPIRED"})) check_read(event);
    }
  }

  void check_reported_position(const Event& event, Position position) {
    require_condition(event, position <= committed_.find_position_before(event.response->reply_time + 1ns),
                      "durability");
    require_position(event, position, event.session->position, "session-order");
    reported_.add_observation(event.response->reply_time, position);
    if (event.connection->is_routed) return;
    NodeState& node = nodes_[event.connection->node_index];
    if (std::exchange(node.start_count, event.connection->start_count) != node.start_count) {
      node.position_before_restart = node.position;
    }
    require_position(event, position, node.position_before_restart, "restart-order");
    // The previous process could have served anything that was committed.
    require_position(event, position, find_visible_position(event.connection->node_start_time), "log-end-at-start");
    node.position = std::max(node.position, position);
  }

  // Checks what applies to the position of any read or write. Absent after a violation.
  std::optional<Position> check_session_position(const Event& event) {
    const std::optional<Position> position = event.response->get_position();
    require_condition(event, position.has_value(), "reply-format");
    if (!position) return std::nullopt;
    check_reported_position(event, *position);
    event.session->position = *position;
    return verdict_.get_violation() ? std::nullopt : position;
  }

  void check_write(const Event& event) {
    const Position previous_position = event.session->position;
    const std::optional<Position> position = check_session_position(event);
    if (!position) return;
    const Transaction& transaction = event.exchange->request.transaction;
    const Response& response = *event.response;
    const std::string_view code = response.get_error_code();
    DatabaseModel::Evaluation evaluation = model_.evaluate_transaction(transaction, *position, *position);
    // Like a failure, a change of a missing row's deadline has no record.
    if (!code.empty() || (evaluation.error_code.empty() && evaluation.effect.empty())) {
      require_position(event, *position, find_visible_position(response.arrival_time), "write-order");
      if (code == "CONFLICT" && response.value.text.find("was discarded") != std::string::npos) {
        return require_condition(event, store_.may_be_released(std::stoul(transaction.front().table)), "write-failure");
      }
      return require_condition(event, evaluation.error_code == code, "write-failure");
    }
    require_condition(event,
                      model_.is_record_of(transaction, *position) && acknowledged_records_.insert(*position).second,
                      "acknowledged-write");
    if (verdict_.get_violation()) return;
    evaluation = model_.evaluate_transaction(transaction, *position - 1, *position);
    require_condition(event,
                      list_incremented_values(event.exchange->request, response.value) == evaluation.incremented_values,
                      "acknowledged-write");
    if (const std::optional<TimePoint> start_time = find_wrong_start_time(response, evaluation.effect, *position)) {
      verdict_.report_violation("deadline", "{}; its time to live counts from {}",
                                event.connection->describe_exchange(*event.exchange), format_time(*start_time));
    }
    require_position(event, *position, find_visible_position(response.arrival_time) + 1, "write-order");
    require_position(event, *position, previous_position + 1, "session-order");
    acknowledged_.add_observation(response.reply_time, *position);
  }

  // A time to live counts from a true time between the write's arrival and its reply.
  [[nodiscard]] std::optional<TimePoint> find_wrong_start_time(const Response& response, const Transaction& expected,
                                                               Position position) const {
    const Transaction& actual = model_.get_effect(position);
    const ClockTolerances& tolerances = store_.get_clock_tolerances();
    for (size_t index = 0; index < expected.size(); ++index) {
      if (expected[index].expiry.kind != Expiry::Kind::kRelative) continue;
      const TimePoint start_time(std::chrono::milliseconds(actual[index].expiry.ms - expected[index].expiry.ms));
      if (start_time + tolerances.early < response.arrival_time || start_time - tolerances.late > response.reply_time)
        return start_time;
    }
    return std::nullopt;
  }

  // The reply has no position, so some position between the request and the reply must explain it. The earliest one
  // bounds the later requests.
  void check_string_request(const Event& event) {
    const Request& request = event.exchange->request;
    const Response& response = *event.response;
    const std::string reply = response.value.to_string();
    const Position first = std::max(event.session->position, find_visible_position(response.arrival_time));
    const Position last = committed_.find_position_before(response.reply_time + 1ns);
    std::vector<Position> positions = model_.list_positions_after(first);
    positions.insert(positions.begin(), first);
    std::erase_if(positions, [&](Position position) { return position > last; });
    const auto read_position = std::ranges::find_if(positions, [&](Position position) {
      const StringEvaluation read = evaluate_string_commands(request.write_commands, model_, position, position, 0);
      return read.transaction.empty() && read.reply == reply;
    });
    std::vector<Position> records;
    std::ranges::copy_if(positions, std::back_inserter(records), [&](Position position) {
      if (position == first || request.type != Type::kWrite) return false;
      const std::optional<StringEvaluation> write = match_string_record(request, position, response.reply_time);
      return write && write->reply == reply &&
             !find_wrong_start_time(
                 response, model_.evaluate_transaction(write->transaction, position - 1, position).effect, position);
    });
    const bool needs_record = read_position == positions.end();
    if (needs_record && records.empty()) {
      return verdict_.report_violation("string-command", "{}; no position from {} to {} explains it",
                                       event.connection->describe_exchange(*event.exchange), first, last);
    }
    const Position position =
        std::min(needs_record ? UINT64_MAX : *read_position, records.empty() ? UINT64_MAX : records.front());
    reported_.add_observation(response.reply_time, position);
    event.session->position = position;
    event.session->has_read |= request.type != Type::kWrite;
    if (records.size() > 1) record_rare_branch("string write matches several records");
    if (!records.empty()) unmatched_writes_.push_back({&request, records});
    if (!needs_record) return;
    acknowledged_.add_observation(response.reply_time, position);
    string_records_.push_back(std::move(records));
    if (std::set<Position> visited; !assign_string_record(string_records_.size() - 1, visited)) {
      verdict_.report_violation("string-command", "{}; other writes need all records that explain it",
                                event.connection->describe_exchange(*event.exchange));
    }
  }

  // Each acknowledged write needs a record of its own. check_unacknowledged_records() matches in the other direction,
  // and if both matchings exist, so does one that covers both sides.
  bool assign_string_record(size_t write_index, std::set<Position>& visited) {
    for (const Position position : string_records_[write_index]) {
      if (!visited.insert(position).second) continue;
      const auto owner = string_record_owners_.find(position);
      if (owner != string_record_owners_.end() && !assign_string_record(owner->second, visited)) continue;
      string_record_owners_[position] = write_index;
      return true;
    }
    return false;
  }

  // An absolute deadline may delete the row if it has passed by `max_time`.
  [[nodiscard]] std::optional<StringEvaluation> match_string_record(const Request& request, Position position,
                                                                    TimePoint max_time) const {
    const Duration time = max_time.time_since_epoch() + store_.get_clock_tolerances().early;
    for (const uint64_t time_ms : {uint64_t{0}, static_cast<uint64_t>(to_milliseconds(time))}) {
      StringEvaluation evaluation =
          evaluate_string_commands(request.write_commands, model_, position - 1, position, time_ms);
      if (!evaluation.transaction.empty() && model_.is_record_of(evaluation.transaction, position)) return evaluation;
    }
    return std::nullopt;
  }

  // Outside a snapshot, it counts from a clock that is not before the log time. That clock is ahead of the true time by
  // the delay of a probe, which faults make arbitrarily long, so check_seeds() bounds the share of such runs.
  [[nodiscard]] bool is_expected_time_to_live(const Request::RowName& row, Position position, int64_t ms,
                                              bool is_in_snapshot, TimePoint reply_time) const {
    const auto* stored = model_.find_row(model_.find_table(row.table, position).value(), row.key, position, position);
    if (stored == nullptr || stored->deadline_ms == kNoDeadlineMs) return ms == (stored != nullptr ? -1 : -2);
    const auto max_ms = static_cast<int64_t>(stored->deadline_ms - model_.get_log_time_ms(position));
    if (is_in_snapshot) return ms == max_ms;
    const ClockTolerances& tolerances = store_.get_clock_tolerances();
    const Duration max_time =
        reply_time.time_since_epoch() + std::max(tolerances.early, tolerances.late) + kUsualProbeDelay;
    const int64_t min_ms = static_cast<int64_t>(stored->deadline_ms) - to_milliseconds(max_time);
    if (min_ms > 0) record_rare_branch("time to live has a lower bound");
    if (ms < min_ms) record_rare_branch("time to live is below its lower bound");
    return ms >= 0 && ms <= max_ms;
  }

  void check_read(const Event& event) {
    const std::optional<Position> position = check_session_position(event);
    if (!position) return;
    const Request& request = event.exchange->request;
    const Response& response = *event.response;
    SessionState& session = *event.session;
    require_condition(event, session.pinned_position.value_or(*position) == *position, "snapshot");
    if (request.type == Type::kSnapshotBegin) session.pinned_position = position;

    require_position(event, *position, request.after.value_or(0), "after");
    require_condition(event, !model_.is_skipped(request.after.value_or(0)), "diverged-token");
    if (request.max_staleness) {
      // A router cannot know how long a reply was on the network.
      const TimePoint time = event.connection->is_routed ? response.arrival_time : response.reply_time;
      require_position(event, *position, acknowledged_.find_position_before(time - *request.max_staleness), "maxstale");
    }
    if (request.is_latest) {
      require_position(event, *position, acknowledged_.find_position_before(response.arrival_time), "latest");
    }
    if (!std::exchange(session.has_read, true) && !request.after) {
      require_position(event, *position, find_visible_position(response.arrival_time), "first-read");
    }

    const std::optional<Elements> expected = evaluate_read(request, model_, *position);
    if (!expected) return require_condition(event, response.get_error_code() == "NOTABLE", "read-result");
    const std::vector<Value>& fields = response.value.elements;
    if (fields.size() != 3) return require_condition(event, false, "read-result");
    require_condition(event,
                      request.is_time_to_live
                          ? is_expected_time_to_live(request.rows.front(), *position, fields[2].integer,
                                                     session.pinned_position.has_value(), response.reply_time)
                          : is_expected_result(request, fields[2], *expected),
                      "read-result");
    const auto checkpoint_id = static_cast<uint64_t>(fields[1].integer);
    require_condition(
        event,
        (std::exchange(session.checkpoint_id, checkpoint_id) <= checkpoint_id || event.connection->is_routed) &&
            store_.find_checkpoint_position(checkpoint_id).value_or(UINT64_MAX) <= *position,
        "checkpoint-id");
  }

  // Several writes can have the same effect, so this is a bipartite matching.
  void check_unacknowledged_records() {
    matched_records_.resize(unmatched_writes_.size());
    for (const Position position : model_.list_positions_after(0)) {
      if (acknowledged_records_.contains(position) || model_.get_effect(position).empty() ||
          store_.is_due_expiry(position))
        continue;
      if (std::set<size_t> visited_writes; !match_record(position, visited_writes)) {
        return verdict_.report_violation("refused-write", "no write with an unknown outcome explains position {}",
                                         position);
      }
    }
  }

  [[nodiscard]] bool can_explain_record(const UnmatchedWrite& write, Position position) const {
    if (!write.records.empty()) return std::ranges::binary_search(write.records, position);
    if (write.request->is_string) return match_string_record(*write.request, position, get_current_time()).has_value();
    return model_.is_record_of(write.request->transaction, position);
  }

  bool match_record(Position position, std::set<size_t>& visited_writes) {
    for (size_t index = 0; index < unmatched_writes_.size(); ++index) {
      if (!can_explain_record(unmatched_writes_[index], position) || !visited_writes.insert(index).second) continue;
      if (matched_records_[index] != 0 && !match_record(matched_records_[index], visited_writes)) continue;
      matched_records_[index] = position;
      return true;
    }
    return false;
  }

  const StoreAuditor& store_;
  const DatabaseModel& model_;
  const history::PositionTimeline& committed_;
  Verdict& verdict_;
  history::PositionTimeline acknowledged_;
  history::PositionTimeline reported_;  // By any reply.
  std::set<Position> acknowledged_records_;
  std::vector<UnmatchedWrite> unmatched_writes_;
  std::vector<Position> matched_records_;              // By index in unmatched_writes_; 0 for none.
  std::vector<std::vector<Position>> string_records_;  // For each string write that needs a record, the candidates.
  std::map<Position, size_t> string_record_owners_;    // Indexes in string_records_.
  std::map<size_t, NodeState> nodes_;
};

}  // namespace

void check_history(History& history, const StoreAuditor& store, Verdict& verdict) {
  HistoryChecker(store, verdict).check_history(history);
}

}  // namespace fstore::simulation
