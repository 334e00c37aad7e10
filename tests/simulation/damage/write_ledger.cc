#include "simulation/damage/write_ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore::simulation {
namespace {

constexpr Duration kReplyTimeout = 3s;

std::string make_value(const std::string& key) { return fmt::format("{:*<60}", key); }

}  // namespace

Task<Response> WriteLedger::send_command(size_t node_index, CommandLine command) {
  const std::shared_ptr<ClientConnection> connection = cluster_.get_node(node_index).connect_client();
  Future<Response> reply = connection->send_command(command);
  co_await reply.wait_until_ready(get_current_time() + kReplyTimeout);
  connection->close();
  co_return co_await reply;
}

Task<bool> WriteLedger::write_row(size_t node_index) {
  const std::string key = fmt::format("{:x}", compute_hash(std::to_string(sent_count_++)));
  const CommandLine put{"ROW.PUT", "t", key, make_value(key)};
  const Response response = co_await send_command(node_index, put);
  if (response.get_error_code() == "NOTABLE") {
    const CommandLine creation{"TABLE.CREATE", "t"};
    co_await send_command(node_index, creation);
  }
  if (!response.get_error_code().empty()) {
    spdlog::debug("node{} replied {} to a write", node_index, response.value.to_string());
    co_return false;
  }
  const Position position = response.get_position().value_or(0);
  if (std::ranges::count(rows_, position, &AcknowledgedRow::position) > 0) {
    verdict_.report_violation("reused-position", "node{} acknowledged position {} again", node_index, position);
  }
  rows_.push_back({key, position, get_current_time()});
  co_return true;
}

Task<Status> WriteLedger::check_row(size_t node_index, size_t row_index, bool is_latest, bool is_final) {
  AcknowledgedRow& row = rows_[row_index];
  const TimePoint start_time = get_current_time();
  CommandLine command{"ROW.GET", "t", row.key, "AFTER", std::to_string(is_latest ? 0 : row.position)};
  if (is_latest) command.emplace_back("LATEST");
  const Response response = co_await send_command(node_index, command);
  const std::string_view code = response.get_error_code();
  const auto describe_read = [&] {
    return fmt::format("node{} replied {} to {} for the write at position {}", node_index, response.value.to_string(),
                       is_latest ? "LATEST" : "AFTER", row.position);
  };
  if (code == "DIVERGED") {
    record_rare_branch("token of a lost write refused");
    row.is_lost = true;
    if (!row.may_be_lost) verdict_.report_violation("lost-write", "{}", describe_read());
  } else if (!code.empty() && code != "NOTABLE") {
    co_return make_error(ErrorCode::kUnavailable, "{}", describe_read());
  } else if ((!code.empty() || response.value.elements.at(2).text != make_value(row.key)) &&
             !(is_latest && (row.may_be_lost || start_time < stale_end_time_))) {
    verdict_.report_violation(row.may_be_lost ? "diverged-token" : "lost-write", "{}", describe_read());
  } else if (is_final && row.is_lost) {
    verdict_.report_violation("diverged-token", "{}, which another node lacks", describe_read());
  }
  co_return Status();
}

Task<Status> WriteLedger::check_all_rows(size_t node_index) {
  TaskGroup tasks;
  std::deque<Future<Status>> results;
  for (size_t index = 0; index < rows_.size(); ++index)
    results.push_back(tasks.spawn(check_row(node_index, index, /*is_latest=*/false, /*is_final=*/true)));
  co_await tasks.join();
  for (Future<Status>& result : results) FSTORE_CO_RETURN_IF_ERROR(co_await result);
  co_return Status();
}

void WriteLedger::allow_loss_after(Position position) {
  for (AcknowledgedRow& row : rows_) row.may_be_lost = row.may_be_lost || row.position > position;
}

Position WriteLedger::find_position_before(TimePoint time) const {
  Position position = 0;
  for (const AcknowledgedRow& row : rows_) position = std::max(position, row.time < time ? row.position : 0);
  return position;
}

}  // namespace fstore::simulation
