#include "simulation/request_generator.h"

#include "storage/format/page.h"

namespace fstore::simulation {
namespace {

using Type = Mutation::Type;

constexpr size_t kFullLimit = 1000;

}  // namespace

RequestGenerator::RequestGenerator(const DatabaseModel& model, uint64_t seed)
    : model_(model),
      random_(seed),
      table_count_(random_.draw_scaled(2, random_.draw_chance(0.05) ? 150 : 12)),
      key_count_(random_.draw_scaled(4, 120)),
      max_value_bytes_(random_.draw_chance(0.02) ? 2 * kMaxSharedLeafBytes : random_.draw_scaled(8, 300)),
      max_batch_row_count_(random_.draw_scaled(2, 24)),
      schema_change_probability_(random_.draw_value({0.01, 0.05, 0.15, 0.4})),
      option_probability_(random_.draw_value({0.1, 0.3})) {}

Request RequestGenerator::generate_write() {
  Request request{Request::Type::kWrite};
  const size_t command_count = random_.draw_chance(0.15) ? random_.draw_integer(2, 5) : 1;
  while (request.write_commands.size() < command_count) {
    const bool lacks_tables = 2 * model_.list_tables(model_.get_position()).size() < table_count_;
    if (random_.draw_chance(lacks_tables ? 0.5 : schema_change_probability_)) {
      add_schema_command(request);
    } else if (random_.draw_chance(0.25)) {
      random_.draw_chance(0.6) ? add_comparison_command(request) : add_increment_command(request);
    } else if (max_time_to_live_ && random_.draw_chance(0.2)) {
      add_expiry_command(request);
    } else {
      add_row_command(request);
    }
  }
  return request;
}

void RequestGenerator::add_row_command(Request& request) {
  const bool is_put = random_.draw_chance(0.8);
  const std::string table = draw_table();
  CommandLine& command = request.write_commands.emplace_back(CommandLine{is_put ? "ROW.PUT" : "ROW.DEL", table});
  const Expiry expiry = is_put ? draw_expiry() : Expiry();
  if (expiry.kind != Expiry::Kind::kNever) command = {"ROW.PUTEX", table, std::to_string(expiry.ms)};
  for (size_t row_count = random_.draw_scaled(1, max_batch_row_count_); row_count > 0; --row_count) {
    Mutation& mutation = request.transaction.emplace_back(is_put ? Type::kPutRow : Type::kDeleteRow, table, draw_key(),
                                                          is_put ? draw_value() : "");
    mutation.expiry = expiry;
    command.push_back(mutation.key);
    if (is_put) command.push_back(mutation.value);
  }
}

void RequestGenerator::add_comparison_command(Request& request) {
  const std::string table = draw_table();
  const std::string key = draw_key();
  const Position position = random_.draw_chance(0.8) ? model_.get_position() : model_.get_position() * 3 / 4;
  const auto expected = model_.find_value(model_.find_table(table, position).value_or(0), key, position);
  CommandLine& command = request.write_commands.emplace_back(CommandLine{"ROW.CAS", table, key});
  const auto add_mutation = [&](Type type, const char* keyword, std::optional<std::string_view> value) {
    request.transaction.emplace_back(type, table, key, std::string(value.value_or("")));
    command.emplace_back(keyword);
    if (value) command.emplace_back(*value);
  };
  add_mutation(expected ? Type::kExpectValue : Type::kExpectAbsent, expected ? "EXPECT" : "ABSENT", expected);
  if (!random_.draw_chance(0.8)) return add_mutation(Type::kDeleteRow, "DEL", std::nullopt);
  add_mutation(Type::kPutRow, "PUT", draw_value());
  const Expiry expiry = request.transaction.back().expiry = draw_expiry();
  if (expiry.kind != Expiry::Kind::kNever) command.insert(command.end(), {"PX", std::to_string(expiry.ms)});
}

void RequestGenerator::add_expiry_command(Request& request) {
  const std::string table = draw_table();
  const std::string key = random_.draw_chance(0.8) ? draw_key() : "n1";
  const Expiry expiry = draw_expiry();
  request.transaction.push_back({.type = Type::kUpdateRow, .table = table, .key = key, .expiry = expiry});
  request.write_commands.push_back(
      {"ROW.EXPIRE", table, key, expiry.kind == Expiry::Kind::kNever ? "NEVER" : std::to_string(expiry.ms)});
}

Expiry RequestGenerator::draw_expiry() {
  if (!max_time_to_live_ || random_.draw_chance(0.5)) return {};
  return Expiry::after(random_.draw_scaled(1, to_milliseconds(*max_time_to_live_)));
}

void RequestGenerator::add_increment_command(Request& request) {
  const std::string table = draw_table();
  const std::string key = random_.draw_chance(0.2) ? draw_key() : fmt::format("n{}", random_.draw_integer(1, 2));
  const std::string delta = std::to_string(static_cast<int64_t>(random_.draw_integer(0, 6)) - 3);
  request.transaction.emplace_back(Type::kIncrementRow, table, key, delta);
  request.write_commands.push_back({"ROW.INCRBY", table, key, delta, "MIN", std::to_string(-kIncrementBound), "MAX",
                                    std::to_string(kIncrementBound)});
}

void RequestGenerator::add_schema_command(Request& request) {
  const Type type = random_.draw_value(
      {Type::kCreateTable, Type::kCreateTable, Type::kDropTable, Type::kTruncateTable, Type::kRenameTable});
  const std::string table = draw_table(type != Type::kCreateTable);
  if (type == Type::kRenameTable) {
    request.transaction.emplace_back(type, table, "", draw_table(false));
    request.write_commands.push_back({"TABLE.RENAME", table, request.transaction.back().value});
    return;
  }
  request.transaction.emplace_back(type, table);
  if (type == Type::kTruncateTable) return request.write_commands.push_back({"TABLE.TRUNCATE", table});
  request.write_commands.push_back({type == Type::kCreateTable ? "TABLE.CREATE" : "TABLE.DROP", table});
  if (random_.draw_chance(0.3)) {
    request.transaction.emplace_back(type, draw_table(type == Type::kDropTable));
    request.write_commands.back().push_back(request.transaction.back().table);
  }
}

Request RequestGenerator::generate_read(Position seen_position) {
  using enum Request::Type;
  Request request{random_.draw_value({kGet, kGet, kGet, kMultiGet, kScan, kScan, kList})};
  request.is_time_to_live = max_time_to_live_ && request.type == kGet && random_.draw_chance(0.4);
  const bool is_list = request.type == kList;
  const size_t row_count = request.type == kMultiGet ? random_.draw_integer(1, 5) : 1;
  while (!is_list && request.rows.size() < row_count) request.rows.push_back({draw_table(), draw_key()});
  if (is_list || request.type == kScan) {
    const auto draw_bound = [&] { return is_list ? draw_table() : draw_key(); };
    if (random_.draw_chance(0.3)) request.from = draw_bound();
    if (random_.draw_chance(0.2)) request.prefix = draw_bound().substr(0, 2);
    if (!is_list && random_.draw_chance(0.3)) request.to = draw_bound();
    request.is_count = !is_list && random_.draw_chance(0.15);
    request.is_keys_only = !is_list && !request.is_count && random_.draw_chance(0.15);
    request.is_reversed = !is_list && !request.is_count && random_.draw_chance(0.3);
    if (!request.is_count) request.limit = random_.draw_chance(0.3) ? kFullLimit : random_.draw_integer(1, 8);
  }
  add_read_options(request, seen_position);
  return request;
}

Request RequestGenerator::generate_string_request(bool is_write) {
  Request request{.type = is_write ? Request::Type::kWrite : Request::Type::kGet, .is_string = true};
  std::vector<CommandLine>& commands = request.write_commands;
  if (random_.draw_chance(is_write ? 0.03 : 0.15)) {
    commands.push_back({is_write ? "FLUSHDB" : "DBSIZE"});
  } else if (is_write && random_.draw_chance(0.2)) {
    for (size_t count = random_.draw_integer(2, 4); count > 0; --count)
      commands.push_back(random_.draw_chance(0.7) ? draw_string_write() : draw_string_read());
  } else if (is_write && max_time_to_live_ && random_.draw_chance(0.15)) {
    const Duration time = get_current_time().time_since_epoch() + random_.draw_duration(1ms, *max_time_to_live_);
    commands.push_back({"SET", draw_string_key(), draw_value(), "PXAT", std::to_string(to_milliseconds(time))});
  } else {
    commands.push_back(is_write ? draw_string_write() : draw_string_read());
  }
  return request;
}

CommandLine RequestGenerator::draw_string_read() {
  if (random_.draw_chance(0.7)) return {"GET", draw_string_key()};
  return {"MGET", draw_string_key(), draw_string_key(), draw_string_key()};
}

CommandLine RequestGenerator::draw_string_write() {
  switch (random_.draw_integer(0, 8)) {
    case 0:
      return {"MSET", draw_string_key(), draw_value(), draw_string_key(), draw_value()};
    case 1:
      return {"DEL", draw_string_key(), draw_string_key()};
    case 2:
      return {"GETDEL", draw_string_key()};
    case 3:
    case 4:
      return {"INCRBY", draw_string_key(), random_.draw_value({"-2", "1", "5"})};
    case 5:
      if (const Expiry expiry = draw_expiry(); expiry.kind != Expiry::Kind::kNever)
        return {"PEXPIRE", draw_string_key(), std::to_string(expiry.ms)};
      return {"PERSIST", draw_string_key()};
    default:
      return draw_set_command();
  }
}

CommandLine RequestGenerator::draw_set_command() {
  CommandLine command{"SET", draw_string_key(), draw_value()};
  if (random_.draw_chance(0.4)) command.emplace_back(random_.draw_value({"NX", "XX"}));
  if (random_.draw_chance(0.3)) command.emplace_back("GET");
  if (const Expiry expiry = draw_expiry(); expiry.kind != Expiry::Kind::kNever) {
    command.insert(command.end(), {"PX", std::to_string(expiry.ms)});
  } else if (random_.draw_chance(0.3)) {
    command.emplace_back("KEEPTTL");
  }
  return command;
}

// There are few, so that most commands meet the effects of other clients.
std::string RequestGenerator::draw_string_key() { return fmt::format("s{}", random_.draw_integer(1, 4)); }

Request RequestGenerator::generate_snapshot_begin(Position seen_position) {
  Request request{Request::Type::kSnapshotBegin};
  add_read_options(request, seen_position);
  return request;
}

void RequestGenerator::add_read_options(Request& request, Position seen_position) {
  if (random_.draw_chance(option_probability_)) {
    request.after = random_.draw_value<Position>({0, 0, seen_position, model_.get_position() + 1});
  }
  if (random_.draw_chance(option_probability_)) {
    request.max_staleness = std::chrono::milliseconds(random_.draw_scaled(2, 1000));
  }
  request.is_latest = random_.draw_chance(option_probability_ / 2);
  if (random_.draw_chance(0.6)) request.wait_timeout = random_.draw_value<Duration>({0ms, 20ms, 200ms});
}

std::string RequestGenerator::draw_table(bool should_exist) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt = 1;; ++attempt) {
    std::string name = fmt::format("t{}", random_.draw_integer(1, table_count_));
    if (attempt == kMaxAttemptCount || model_.find_table(name, model_.get_position()).has_value() == should_exist) {
      return name;
    }
  }
}

std::string RequestGenerator::draw_key() { return fmt::format("k{}", random_.draw_integer(1, key_count_)); }

// Values are unique, so that a read of any other version is detected.
std::string RequestGenerator::draw_value() {
  return fmt::format("v{:.<{}}", ++value_count_, random_.draw_scaled(1, max_value_bytes_));
}

}  // namespace fstore::simulation
