#include "server/session/connection_commands.h"

#include <absl/strings/ascii.h>

#include <vector>

#include "server/auth/permissions.h"

namespace fstore {
namespace {

constexpr size_t kMaxClientNameBytes = 255;
// The line end after it would double the capacity of the output.
constexpr size_t kLargeArgumentBytes = 64 * kKiB;
// Bounds the reply of COMMAND INFO.
constexpr size_t kMaxDescribedCommandCount = 1024;

tl::unexpected<Error> make_subcommand_error(Arguments arguments) {
  return make_error(ErrorCode::kInvalidArgument, "unknown subcommand or wrong number of arguments for {} {}",
                    quote_text(arguments[0]), quote_text(arguments[1]));
}

bool is_subcommand(Arguments arguments, std::string_view keyword, size_t argument_count) {
  return arguments.size() == argument_count && is_keyword(arguments[1], keyword);
}

Status validate_client_name(std::string_view name) {
  if (name.size() > kMaxClientNameBytes) return make_size_error("client name", name.size(), kMaxClientNameBytes);
  if (!std::ranges::all_of(name, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Client names cannot contain spaces, newlines or special characters.");
  }
  return {};
}

void write_hello_reply(bool is_primary, const ClientState& client, ReplyWriter writer) {
  const auto write_entry = [&](std::string_view name, std::string_view value) {
    writer.write_string(name);
    writer.write_string(value);
  };
  writer.write_map_header(7);
  write_entry("server", "fstore");
  write_entry("version", FSTORE_VERSION);
  writer.write_string("proto");
  writer.write_integer(static_cast<uint64_t>(client.protocol));
  writer.write_string("id");
  writer.write_integer(client.id);
  write_entry("mode", "standalone");
  write_entry("role", is_primary ? "master" : "replica");
  writer.write_string("modules");
  writer.write_array_header(0);
}

Result<LoginRequest> parse_hello(Arguments arguments, const ClientState& client) {
  LoginRequest request{.is_hello = true, .client = client};
  if (arguments.size() > 1) {
    const Result<uint64_t> version = parse_unsigned_integer("protocol version", arguments[1]);
    FSTORE_RETURN_IF_ERROR(version);
    if (*version != 2 && *version != 3) return make_error(ErrorCode::kUnsupported, "unsupported protocol version");
    request.client.protocol = static_cast<Protocol>(*version);
  }
  for (size_t index = 2; index < arguments.size();) {
    if (is_keyword(arguments[index], "AUTH") && index + 2 < arguments.size()) {
      request.user = arguments[index + 1];
      request.password = arguments[index + 2];
      index += 3;
    } else if (is_keyword(arguments[index], "SETNAME") && index + 1 < arguments.size()) {
      FSTORE_RETURN_IF_ERROR(validate_client_name(arguments[index + 1]));
      request.client.name = arguments[index + 1];
      index += 2;
    } else {
      // The argument is not quoted, since it may be a password.
      return make_error(ErrorCode::kInvalidArgument,
                        "syntax error: expected HELLO [version [AUTH user password] [SETNAME name]]");
    }
  }
  return request;
}

Status execute_client(Arguments arguments, ClientState& client, ReplyWriter writer) {
  if (is_subcommand(arguments, "SETNAME", 3)) {
    FSTORE_RETURN_IF_ERROR(validate_client_name(arguments[2]));
    client.name = arguments[2];
    writer.write_status("OK");
  } else if (is_subcommand(arguments, "GETNAME", 2)) {
    client.name.empty() ? writer.write_nil() : writer.write_string(client.name);
  } else if (is_subcommand(arguments, "ID", 2)) {
    writer.write_integer(client.id);
  } else if (is_subcommand(arguments, "TERM", 3)) {
    const Result<uint64_t> term = parse_unsigned_integer("term", arguments[2]);
    FSTORE_RETURN_IF_ERROR(term);
    client.write_term = *term;
    writer.write_status("OK");
  } else if (is_subcommand(arguments, "SETINFO", 4)) {
    if (is_keyword(arguments[2], "LIB-NAME") || client.library == ClientLibrary::kNone) {
      client.library = arguments[3].starts_with("redis-py") ? ClientLibrary::kRedisPy : ClientLibrary::kOther;
    }
    writer.write_status("OK");
  } else {
    return make_subcommand_error(arguments);
  }
  return {};
}

std::string get_lower_case_name(const Command& command) { return absl::AsciiStrToLower(std::string(command.name)); }

// The format of Redis 5: name, arity, flags, and three key indexes, which are 0 because only Redis Cluster needs them.
void write_command_info(const Command* command, ReplyWriter writer) {
  if (command == nullptr) return writer.write_nil();
  writer.write_array_header(6);
  writer.write_string(get_lower_case_name(*command));
  writer.write_signed_integer(command->arity);
  const bool has_flag = command->group == CommandGroup::kRead || command->group == CommandGroup::kWrite;
  writer.write_array_header(has_flag ? 1 : 0);
  if (has_flag) writer.write_status(command->group == CommandGroup::kRead ? "readonly" : "write");
  for (int index = 0; index < 3; ++index) writer.write_integer(0);
}

void write_command_docs(const Command& command, ReplyWriter writer) {
  writer.write_string(get_lower_case_name(command));
  writer.write_map_header(3);
  for (const std::string_view text :
       {{"summary"}, command.summary, {"since"}, {"0.1.0"}, {"group"}, std::string_view("generic")}) {
    writer.write_string(text);
  }
}

Status execute_command_query(Arguments arguments, ReplyWriter writer) {
  if (arguments.size() > kMaxDescribedCommandCount) return make_arity_error(arguments[0]);
  std::vector<const Command*> commands;
  for (size_t index = 2; index < arguments.size(); ++index) commands.push_back(find_command(arguments[index]));
  if (commands.empty()) {
    for (const Command& command : get_commands()) commands.push_back(&command);
  }
  if (arguments.size() == 1 || is_keyword(arguments[1], "INFO")) {
    writer.write_array_header(commands.size());
    for (const Command* command : commands) write_command_info(command, writer);
  } else if (is_keyword(arguments[1], "DOCS")) {
    std::erase(commands, nullptr);
    writer.write_map_header(commands.size());
    for (const Command* command : commands) write_command_docs(*command, writer);
  } else if (is_subcommand(arguments, "LIST", 2)) {
    writer.write_array_header(commands.size());
    for (const Command* command : commands) writer.write_string(get_lower_case_name(*command));
  } else if (is_subcommand(arguments, "COUNT", 2)) {
    writer.write_integer(commands.size());
  } else {
    return make_subcommand_error(arguments);
  }
  return {};
}

// redis-benchmark and redis-cli query these parameters. A node keeps neither a local dump nor a local log.
Status execute_config(Arguments arguments, ReplyWriter writer) {
  if (arguments.size() < 3 || !is_keyword(arguments[1], "GET")) return make_subcommand_error(arguments);
  std::vector<std::string_view> entries;
  const auto is_requested = [&](std::string_view keyword) {
    return std::ranges::any_of(arguments.subspan(2), [&](auto name) { return is_keyword(name, keyword); });
  };
  if (is_requested("SAVE")) entries.insert(entries.end(), {"save", ""});
  if (is_requested("APPENDONLY")) entries.insert(entries.end(), {"appendonly", "no"});
  const std::string database_count = std::to_string(std::tuple_size_v<StringTables>);
  if (is_requested("DATABASES")) entries.insert(entries.end(), {"databases", database_count});
  writer.write_map_header(entries.size() / 2);
  for (const std::string_view text : entries) writer.write_string(text);
  return {};
}

}  // namespace

Result<LoginRequest> parse_login_request(const Command& command, Arguments arguments, const ClientState& client) {
  if (command.id == CommandId::kHello) return parse_hello(arguments, client);
  if (arguments.size() > 3) return make_arity_error(command.name);
  return LoginRequest{.user = arguments.size() == 3 ? std::optional<std::string>(arguments[1]) : std::nullopt,
                      .password = std::string(arguments.back()),
                      .client = client};
}

void accept_login_request(const LoginRequest& request, bool is_primary, ClientState& client, std::string& output) {
  client = request.client;
  ReplyWriter writer(output, client.protocol);
  request.is_hello ? write_hello_reply(is_primary, client, writer) : writer.write_status("OK");
}

Status execute_connection_command(const Command& command, Arguments arguments, ClientState& client,
                                  std::string& output) {
  ReplyWriter writer(output, client.protocol);
  switch (command.id) {
    case CommandId::kClient:
      return execute_client(arguments, client, writer);
    case CommandId::kCommand:
      return execute_command_query(arguments, writer);
    case CommandId::kConfig:
      return execute_config(arguments, writer);
    case CommandId::kSelect:
      return parse_database_index(arguments[1]).map([&](uint8_t database) {
        client.database = database;
        writer.write_status("OK");
      });
    default:  // PING and ECHO.
      if (arguments.size() > 2) return make_arity_error(command.name);
      if (arguments.back().size() > kLargeArgumentBytes) output.reserve(output.size() + arguments.back().size() + kKiB);
      arguments.size() == 1 ? writer.write_status("PONG") : writer.write_string(arguments[1]);
      return {};
  }
}

}  // namespace fstore
