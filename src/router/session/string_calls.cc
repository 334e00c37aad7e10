#include "router/session/string_calls.h"

#include <charconv>

#include "router/nodes/reply_scanner.h"
#include "runtime/client/resp.h"

namespace fstore::router {

void append_call_header(size_t argument_count, uint8_t database, Duration wait_timeout, std::string& output) {
  client::append_array_header(output, kCallArgumentCount + argument_count);
  client::append_argument(output.append("$11\r\nSTRING.CALL\r\n"), uint64_t{database});
  client::append_argument(output, to_milliseconds(wait_timeout));
}

void append_write(const Command& command, Arguments arguments, uint8_t database, std::string& output) {
  if (!command.is_string_command()) return client::append_command(output, arguments);
  append_call_header(arguments.size(), database, {}, output);
  for (const std::string_view argument : arguments) client::append_argument(output, argument);
}

bool returns_values(const Command& command, Arguments arguments) {
  using enum StringCommand;
  const StringCommand type = command.string_command;
  if (type == kSet) {
    return std::ranges::any_of(arguments.subspan(3), [](std::string_view option) { return is_keyword(option, "GET"); });
  }
  return type == kGet || type == kMultiGet || type == kGetAndSet || type == kGetAndDelete || type == kGetAndExpire;
}

std::string_view unwrap_call_reply(std::string_view reply, const TenantRule& rule, TenantSet& tenants) {
  const std::string_view table_header = skip_lines(reply, 2);
  if (!reply.starts_with("*3\r\n") || !table_header.starts_with('$')) return reply;  // A refusal.
  size_t table_bytes = 0;
  std::from_chars(table_header.begin() + 1, table_header.end(), table_bytes);
  const std::string_view rest = skip_lines(table_header, 1);
  tenants.add_tenant(rule.get_tenant_name(rest.substr(0, table_bytes)));
  return skip_lines(rest.substr(std::min(table_bytes, rest.size())), 1);
}

}  // namespace fstore::router
