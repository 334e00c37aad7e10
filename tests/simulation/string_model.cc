#include "simulation/string_model.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

namespace fstore::simulation {
namespace {

using Type = Mutation::Type;

constexpr const char* kTable = "redis:0";

class StringDatabase {
 public:
  StringDatabase(const DatabaseModel& model, Position position, Position time_position, uint64_t time_ms)
      : time_ms_(time_ms) {
    const std::optional<TableId> table = model.find_table(kTable, position);
    has_table_ = table.has_value();
    if (!table) return;
    for (const auto& [key, value] : model.list_stored_rows(*table, position)) {
      const DatabaseModel::StoredRow* row = model.find_row(*table, key, position, time_position);
      if (row == nullptr) continue;
      rows_[std::string(key)] = {row->value,
                                 row->deadline_ms == kNoDeadlineMs ? Expiry() : Expiry::at(row->deadline_ms)};
    }
  }

  // Returns the reply.
  std::string run_command(const CommandLine& command) {
    const std::string& name = command.front();
    const auto arguments = std::span(command).subspan(1);
    if (name == "GET") return format_value(command[1]);
    if (name == "SET") return run_set(command);
    if (name == "INCRBY") return run_increment(command[1], std::stoll(command[2]));
    if (name == "DBSIZE") return std::to_string(rows_.size());
    if (name == "PEXPIRE" || name == "PERSIST") return run_expire(command);
    if (name == "DEL") {
      return std::to_string(std::ranges::count_if(arguments, [&](const std::string& key) { return delete_row(key); }));
    }
    if (name == "MGET") {
      std::vector<std::string> values;
      for (const std::string& key : arguments) values.push_back(format_value(key));
      return fmt::format("[{}]", fmt::join(values, ", "));
    }
    if (name == "GETDEL") {
      std::string reply = format_value(command[1]);
      delete_row(command[1]);
      return reply;
    }
    if (name == "MSET") {
      for (size_t index = 0; index < arguments.size(); index += 2) put_row(arguments[index], {arguments[index + 1]});
      return "OK";
    }
    FSTORE_CHECK(name == "FLUSHDB");
    if (has_table_) transaction_.emplace_back(Type::kTruncateTable, kTable);
    rows_.clear();
    return "OK";
  }

  Transaction take_transaction() { return std::move(transaction_); }

 private:
  struct Row {
    std::string value;
    Expiry expiry;
  };

  std::string run_set(const CommandLine& command) {
    const auto has_option = [&](std::string_view option) { return std::ranges::count(command, option) > 0; };
    const std::string& key = command[1];
    const bool exists = rows_.contains(key);
    const bool is_applied = !has_option(exists ? "NX" : "XX");
    std::string reply = is_applied ? "OK" : "nil";
    if (has_option("GET")) reply = format_value(key);
    Row row{command[2]};
    if (has_option("KEEPTTL") && exists) row.expiry = rows_[key].expiry;
    if (has_option("PX")) row.expiry = Expiry::after(std::stoull(command.back()));
    if (has_option("PXAT")) row.expiry = Expiry::at(std::stoull(command.back()));
    if (is_applied) put_row(key, row, has_option("PXAT") && row.expiry.ms < time_ms_);
    return reply;
  }

  std::string run_increment(const std::string& key, int64_t delta) {
    Row row = rows_.contains(key) ? rows_[key] : Row{"0"};
    int64_t number = 0;
    if (!absl::SimpleAtoi(row.value, &number)) return "ERR value is not an integer or out of range";
    row.value = std::to_string(number + delta);
    put_row(key, row);
    return row.value;
  }

  std::string run_expire(const CommandLine& command) {
    const auto entry = rows_.find(command[1]);
    const bool removes_deadline = command.front() == "PERSIST";
    if (entry == rows_.end() || (removes_deadline && entry->second.expiry.kind == Expiry::Kind::kNever)) return "0";
    put_row(command[1], {entry->second.value, removes_deadline ? Expiry() : Expiry::after(std::stoull(command[2]))});
    return "1";
  }

  [[nodiscard]] std::string format_value(const std::string& key) const {
    return rows_.contains(key) ? fmt::format("\"{}\"", rows_.at(key).value) : "nil";
  }

  void put_row(const std::string& key, const Row& row, bool has_expired = false) {
    if (!std::exchange(has_table_, true)) transaction_.emplace_back(Type::kCreateTable, kTable);
    rows_[key] = row;
    transaction_.push_back(
        {.type = Type::kPutRow, .table = kTable, .key = key, .value = row.value, .expiry = row.expiry});
    if (has_expired) delete_row(key);
  }

  bool delete_row(const std::string& key) {
    if (rows_.erase(key) == 0) return false;
    transaction_.emplace_back(Type::kDeleteRow, kTable, key);
    return true;
  }

  uint64_t time_ms_;
  bool has_table_;
  std::map<std::string, Row> rows_;
  Transaction transaction_;
};

}  // namespace

StringEvaluation evaluate_string_commands(std::span<const CommandLine> commands, const DatabaseModel& model,
                                          Position position, Position time_position, uint64_t time_ms) {
  StringDatabase database(model, position, time_position, time_ms);
  std::vector<std::string> replies;
  for (const CommandLine& command : commands) replies.push_back(database.run_command(command));
  return {replies.size() == 1 ? replies.front() : fmt::format("[{}]", fmt::join(replies, ", ")),
          database.take_transaction()};
}

}  // namespace fstore::simulation
