#include "router/session/read_encoding.h"

#include <bit>

#include "router/session/request_tenants.h"
#include "router/session/string_calls.h"
#include "runtime/client/resp.h"
#include "server/session/log_wait_command.h"

namespace fstore::router {
namespace {

LatencyClass get_latency_class(const ReadRequest& read) {
  if (read.type == ReadRequest::Type::kGet) return LatencyClass::kGet;
  const bool is_small = read.type == ReadRequest::Type::kMultiGet ? read.get_row_count() <= kDefaultRowLimit
                        : read.type == ReadRequest::Type::kScan   ? read.limit <= kDefaultRowLimit
                                                                  : false;
  return is_small ? LatencyClass::kSmall : LatencyClass::kLarge;
}

bool is_any_keyword(std::string_view text, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords, [&](std::string_view keyword) { return is_keyword(text, keyword); });
}

// Returns the range of `argument` in `request.bytes`.
ByteRange store_argument(std::string_view argument, RoutedRequest& request) {
  constexpr size_t kLineEndBytes = 2;
  ++request.argument_count;
  client::append_argument(request.bytes, argument);
  return {static_cast<uint32_t>(request.bytes.size() - kLineEndBytes - argument.size()),
          static_cast<uint32_t>(argument.size())};
}

void store_arguments(Arguments arguments, RoutedRequest& request) {
  for (const std::string_view argument : arguments) store_argument(argument, request);
}

}  // namespace

void store_read(const Request& parsed, AffinityClassifier& affinities, RoutedRequest& request) {
  const Arguments arguments = parsed.arguments;
  const ReadRequest& read = parsed.read;
  request.command = parsed.command;
  request.options = read.options;
  request.options.wait_timeout = std::min(read.options.wait_timeout, kMaxWaitTimeout);
  request.latency_class = get_latency_class(read);
  const std::string_view table = read.rows.empty() ? read.table : read.rows.front();
  // Any node is as good as another for a read without a table.
  request.affinity = table.empty() ? Affinity{static_cast<uint64_t>(request.arrival_time.time_since_epoch().count())}
                                   : affinities.classify_read(table);
  store_arguments(arguments.first(read.type == ReadRequest::Type::kMultiGet ? 2 : 1), request);
  if (!table.empty()) request.table = store_argument(table, request);
  if (!read.rows.empty()) {
    request.key = store_argument(read.rows[1], request);
    store_arguments(read.rows.subspan(2), request);
  }
  for (Arguments rest = arguments.subspan(request.argument_count); !rest.empty();) {
    const Arguments option = rest.first(is_any_keyword(rest[0], {"LATEST", "REV", "KEYSONLY", "BARRIER"}) ? 1 : 2);
    // The router has checked SNAPSHOT, and append_read() adds the others.
    if (!is_any_keyword(rest[0], {"SNAPSHOT", "AFTER", "TOKEN", "MAXSTALE", "WAIT", "BARRIER"}))
      store_arguments(option, request);
    rest = rest.subspan(option.size());
  }
}

void store_string_read(const Request& parsed, std::string_view user, AffinityClassifier& affinities,
                       RoutedRequest& request) {
  const ReadRequest& read = parsed.read;
  request.command = parsed.command;
  request.options = read.options;
  request.latency_class = get_latency_class(read);
  request.affinity = affinities.classify_read(user);
  // Another node would have to search for the cursor.
  if (read.scan_result == ReadRequest::ScanResult::kMatchingKeys) request.affinity.is_hot = false;
  store_argument(parsed.arguments.front(), request);
  if (!read.rows.empty()) request.key = store_argument(parsed.arguments[1], request);
  store_arguments(parsed.arguments.subspan(request.argument_count), request);
}

Result<LogCommand> parse_log_command(const Request& request) {
  if (request.command->id == CommandId::kLogRead) {
    return parse_log_read_command(request.arguments).map([](const LogReadRequest& read) {
      return LogCommand{RequestType::kLogRead, read};
    });
  }
  return parse_log_wait_command(request.arguments).map([](const LogWaitRequest& wait) {
    return LogCommand{RequestType::kLogWait, {.cursor = wait.position, .timeout = wait.timeout}};
  });
}

void store_log_command(const LogCommand& command, const TenantRule& tenant_rule, RoutedRequest& request) {
  const auto& [cursor, prefix, limit, timeout] = command.arguments;
  request.options = {.after = cursor, .wait_timeout = timeout};
  store_argument(command.type == RequestType::kLogRead ? "LOG.READ" : "LOG.WAIT", request);
  store_argument(std::to_string(cursor), request);
  if (command.type != RequestType::kLogRead) return;
  store_arguments(std::to_array<std::string_view>({"PREFIX", prefix, "LIMIT", std::to_string(limit)}), request);
  request.affinity = {.hash = hash_name(prefix), .tenant_hash = hash_name(tenant_rule.get_tenant_name(prefix))};
  add_read_tenants({.type = ReadRequest::Type::kListTables, .prefix = prefix}, tenant_rule, request.tenants);
}

void append_read(const RoutedRequest& request, ReadOptions options, std::string& output) {
  // A log command has no other option. ReadForwarder checks the position of its reply instead.
  if (request.is_log_command()) options = {.wait_timeout = options.wait_timeout};
  if (request.call_database) {
    append_call_header(request.argument_count, *request.call_database, options.wait_timeout, output);
    output += request.bytes;
    return;
  }
  const bool has_wait = options.wait_timeout != kDefaultWaitTimeout;
  client::append_array_header(output, request.argument_count + (options.after ? 2 : 0) +
                                          (options.max_staleness ? 2 : 0) + (has_wait ? 2 : 0) +
                                          (options.token != 0 ? 2 : 0) + (options.has_barrier ? 1 : 0));
  output += request.bytes;
  if (options.after) client::append_argument(output.append("$5\r\nAFTER\r\n"), *options.after);
  if (options.token != 0) client::append_argument(output.append("$5\r\nTOKEN\r\n"), options.token);
  if (options.max_staleness) {
    client::append_argument(output.append("$8\r\nMAXSTALE\r\n"), to_milliseconds(*options.max_staleness));
  }
  if (has_wait) client::append_argument(output.append("$4\r\nWAIT\r\n"), to_milliseconds(options.wait_timeout));
  if (options.has_barrier) output.append("$7\r\nBARRIER\r\n");
}

SlowRead describe_slow_read(const RoutedRequest& request, TimePoint previous_time, TimePoint now) {
  const TimePoint start_time = std::max({request.arrival_time, request.start_time, previous_time});
  SlowRead entry{
      .end_time = now,
      .duration = now - request.arrival_time,
      .earlier_requests_wait = start_time - request.arrival_time,
      .waits = {.pages = now - start_time},
      .page_source = std::has_single_bit(request.tried_nodes) || request.tried_nodes == 0 ? "node" : "several-nodes",
      .command = request.command->name};
  if (const auto& table = request.table) entry.table = request.bytes.substr(table->offset, table->byte_count);
  if (const auto& key = request.key; key && request.command->name.ends_with("GET")) {
    entry.key = request.bytes.substr(key->offset, std::min<size_t>(key->byte_count, SlowRead::kMaxKeyBytes));
  }
  return entry;
}

}  // namespace fstore::router
