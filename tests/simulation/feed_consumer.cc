#include "simulation/feed_consumer.h"

#include <fmt/ranges.h>

#include "runtime/base/coverage.h"
#include "simulation/workload.h"

namespace fstore::simulation {
namespace {

constexpr Duration kReplyTimeout = 3s;
constexpr Duration kRetryDelay = 50ms;

template <typename... Arguments>
tl::unexpected<Error> make_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kCorrupt, format, std::forward<Arguments>(arguments)...);
}

}  // namespace

FeedConsumer::FeedConsumer(Workload& workload, StoreAuditor& store, uint64_t seed)
    : workload_(workload),
      store_(store),
      model_(store.get_model()),
      random_(seed),
      prefix_(random_.draw_value({"", "", "t", "t1", "t2"})) {}

Task<> FeedConsumer::run() {
  for (const Duration max_idle_time = random_.draw_duration(10ms, 1s);; co_await sleep_for(kRetryDelay)) {
    const std::shared_ptr<ClientConnection> connection = workload_.open_unrecorded_connection();
    for (size_t count = random_.draw_scaled(1, 30); count > 0 && co_await read_changes(*connection); --count) {
      if (is_finishing_) continue;
      co_await sleep_for(random_.draw_duration(1ms, max_idle_time));
      if (random_.draw_chance(0.05)) reload_tables();
    }
    connection->close();
  }
}

Task<bool> FeedConsumer::read_changes(ClientConnection& connection) {
  const size_t limit = is_finishing_ ? 1000 : random_.draw_scaled(1, 100);
  const int wait_ms = is_finishing_ ? 1000 : random_.draw_value({0, 20, 1000});
  CommandLine command{"LOG.READ", std::to_string(cursor_), "LIMIT", std::to_string(limit),
                      "WAIT",     std::to_string(wait_ms)};
  if (!prefix_.empty()) command.insert(command.end(), {"PREFIX", prefix_});
  Future<Response> batch = connection.send_command(command);
  Future<Response> read = connection.send_command({"TABLE.LIST", "LIMIT", "1", "AFTER", "0", "WAIT", "0"});
  co_await read.wait_until_ready(get_current_time() + kReplyTimeout);
  if (!read.is_ready()) co_return false;

  const Response response = batch.take_value();
  const std::string_view code = response.get_error_code();
  Status status = code.empty() ? apply_batch(response.value, limit) : handle_error(code);
  if (const Position position = read.take_value().get_position().value_or(cursor_);
      status && code.empty() && position < cursor_) {
    status = make_violation("the next read is at position {}", position);
  }
  if (!status) {
    store_.get_verdict().report_violation("feed", "{}: `{}` replied `{:.300}`", status.error().message,
                                          fmt::join(command, " "), response.value.to_string());
  }
  co_return code.empty();
}

Status FeedConsumer::handle_error(std::string_view code) {
  if (code == "BEHIND" || code == "LOADING" || code == "UNAVAILABLE" || code == Response::kLostCode) return {};
  if (code != "EXPIRED" || cursor_ >= get_history_start()) {
    return make_violation("the history starts at position {}", get_history_start());
  }
  record_rare_branch("feed cursor expired");
  reload_tables();
  return {};
}

Status FeedConsumer::apply_batch(const Value& reply, size_t limit) {
  const auto next_cursor = static_cast<Position>(reply.elements.at(0).integer);
  const std::vector<Value>& records = reply.elements.at(1).elements;
  if (next_cursor < cursor_ || next_cursor > model_.get_position() || model_.is_skipped(next_cursor) ||
      records.size() > limit) {
    return make_violation("the cursor or the record count is invalid");
  }
  auto record = records.begin();
  for (const Position position : model_.list_positions_after(cursor_)) {
    if (position > next_cursor) break;
    if (record != records.end() && static_cast<Position>(record->elements.at(0).integer) == position) {
      FSTORE_RETURN_IF_ERROR(apply_record(position, (record++)->elements.at(1).elements));
    } else if (model_.changes_tables(position, prefix_)) {
      return make_violation("the record at position {} is missing", position);
    }
  }
  if (record != records.end()) return make_violation("record {} is out of order", record->elements.at(0).integer);
  if (!records.empty() && next_cursor < store_.get_root().checkpoint.point.position) {
    record_rare_branch("feed read before the newest checkpoint");
  }
  cursor_ = next_cursor;
  return {};
}

Status FeedConsumer::apply_record(Position position, const std::vector<Value>& changes) {
  std::set<std::string> imported_tables;
  std::map<std::pair<std::string, std::string>, uint64_t> deadlines_ms;
  for (const Value& change : changes) {
    const std::string& kind = change.elements.at(0).text;
    const std::string& name = change.elements.at(1).text;
    const std::string& key = change.elements.at(2).text;
    const std::string& value = change.elements.at(3).text;
    const bool is_new = kind == "create" || kind == "import";
    if (tables_.contains(name) == is_new || (kind == "rename" && tables_.contains(value))) {
      return make_violation("the change {} does not apply at position {}", change.to_string(), position);
    }
    std::map<std::string, std::string>& rows = tables_[name];
    if (kind == "put") rows[key] = value;
    if (kind == "put")
      deadlines_ms[{name, key}] = change.elements.size() > 4 ? change.elements[4].integer : kNoDeadlineMs;
    if (kind == "del" || kind == "expire") rows.erase(key);
    if (kind == "import") imported_tables.insert(name);
    if (kind == "rename") tables_[value] = std::move(rows);
    if (kind != "rename" && kind != "drop") continue;
    deadlines_ms.clear();
    tables_.erase(name);
    if (imported_tables.erase(name) > 0 && kind == "rename") imported_tables.insert(value);
  }
  Tables expected = list_model_tables(position);
  for (const std::string& name : imported_tables) {
    if (expected.contains(name)) tables_[name] = expected.at(name);
  }
  if (changes.empty() || tables_ != expected) return make_violation("the tables differ at position {}", position);
  for (const auto& [row, deadline_ms] : deadlines_ms) {
    const auto* stored = model_.find_row(model_.find_table(row.first, position).value(), row.second, position, 0);
    if (stored == nullptr || stored->deadline_ms == deadline_ms) continue;
    return make_violation("row {} has another deadline at position {}", row.second, position);
  }
  return {};
}

Position FeedConsumer::get_history_start() const {
  const Root& root = store_.get_root();
  const KeptCheckpoint* oldest = root.history.find_oldest_readable();
  return (oldest != nullptr ? oldest->checkpoint : root.checkpoint).point.position;
}

FeedConsumer::Tables FeedConsumer::list_model_tables(Position position) const {
  Tables tables;
  for (const auto& [name, table] : model_.list_tables(position)) {
    if (!name.starts_with(prefix_)) continue;
    const DatabaseModel::Rows rows = model_.list_stored_rows(table, position);
    tables[std::string(name)] = {rows.begin(), rows.end()};
  }
  return tables;
}

void FeedConsumer::reload_tables() {
  std::vector<Position> positions = model_.list_positions_after(get_history_start());
  positions.push_back(get_history_start());
  cursor_ = random_.draw_element(positions);
  tables_ = list_model_tables(cursor_);
}

}  // namespace fstore::simulation
