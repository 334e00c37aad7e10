#include "simulation/history.h"

#include <fmt/format.h>

#include <array>

namespace fstore::simulation {

std::vector<CommandLine> Request::get_commands() const {
  if (type == Type::kWrite || is_string) {
    std::vector<CommandLine> commands = write_commands;
    if (commands.size() == 1) return commands;
    commands.insert(commands.begin(), {"MULTI"});
    commands.push_back({"EXEC"});
    return commands;
  }
  static constexpr std::array kNames = {
      "", "ROW.GET", "ROW.MGET", "ROW.SCAN", "TABLE.LIST", "SNAPSHOT.BEGIN", "SNAPSHOT.END", "INFO", "PROMOTE"};
  CommandLine command{is_count ? "ROW.COUNT" : kNames[static_cast<size_t>(type)]};
  if (is_time_to_live) command = {"ROW.TTL"};
  if (type == Type::kMultiGet) command.push_back(std::to_string(rows.size()));
  for (const RowName& row : rows) {
    command.push_back(row.table);
    if (type != Type::kScan) command.push_back(row.key);
  }
  const auto add_option = [&](const char* name, const auto& value) {
    command.emplace_back(name);
    command.push_back(fmt::to_string(value));
  };
  if (from) add_option("FROM", *from);
  if (to) add_option("TO", *to);
  if (prefix) add_option("PREFIX", *prefix);
  if (limit > 0) add_option("LIMIT", limit);
  if (is_reversed) command.emplace_back("REV");
  if (is_keys_only) command.emplace_back("KEYSONLY");
  if (after) add_option("AFTER", *after);
  if (max_staleness) add_option("MAXSTALE", to_milliseconds(*max_staleness));
  if (is_latest) command.emplace_back("LATEST");
  if (wait_timeout) add_option("WAIT", to_milliseconds(*wait_timeout));
  return {std::move(command)};
}

const Response* Exchange::poll_response() {
  if (!response && future.is_ready()) response = future.take_value();
  return response ? &*response : nullptr;
}

Exchange& ConnectionHistory::send_request(Request request) {
  const std::vector<CommandLine> commands = request.get_commands();
  for (size_t index = 0; index + 1 < commands.size(); ++index) connection->send_command(commands[index]);
  return exchanges.emplace_back(std::move(request), connection->send_command(commands.back()));
}

Task<Status> ConnectionHistory::wait_for_success(TimePoint deadline) {
  for (Exchange& exchange : exchanges) {
    co_await exchange.future.wait_until_ready(deadline + 90s);
    const Response* response = exchange.poll_response();
    if (response != nullptr && response->get_error_code().empty()) continue;
    co_return make_error(ErrorCode::kUnavailable, "{}", describe_exchange(exchange));
  }
  co_return Status();
}

std::string ConnectionHistory::describe_exchange(const Exchange& exchange) const {
  constexpr size_t kMaxTextBytes = 300;
  std::string commands;
  for (const CommandLine& command : exchange.request.get_commands()) {
    commands += fmt::format("{}{}", commands.empty() ? "" : "; ", fmt::join(command, " "));
  }
  std::string request =
      fmt::format("{}{} got `{:.{}}`", is_routed ? "router" : "node", node_index, commands, kMaxTextBytes);
  if (!exchange.response) return request;
  const Response& response = *exchange.response;
  const bool is_info = exchange.request.type == Request::Type::kInfo;
  return fmt::format("{} at {} and replied `{:.{}}` at {}", request, format_time(response.arrival_time),
                     is_info ? response.get_info_field("applied_position").value_or("") : response.value.to_string(),
                     kMaxTextBytes, format_time(response.reply_time));
}

std::string format_time(TimePoint time) {
  if (time == kNoDeadline) return "never";
  return fmt::format("{:.6f}", std::chrono::duration<double>(time - Scheduler::kStartTime).count());
}

}  // namespace fstore::simulation
