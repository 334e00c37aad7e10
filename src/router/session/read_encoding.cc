#include "router/session/read_encoding.h"

#include <fmt/format.h>

#include <bit>

#include "router/session/string_calls.h"
#include "runtime/client/resp.h"
#include "server/session/commands.h"

namespace fstore::router {
namespace {

LatencyClass get_latency_class(const ReadRequest& read) {
  if (read.type == ReadRequest::Type::kGet) return LatencyClass::kGet;
  const bool is_small = read.type == ReadRequest::Type::kMultiGet ? read.get_row_count() <= kDefaultRowLimit
                        : read.type == ReadRequest::Type::kScan   ? read.limit <= kDefaultRowLimit
                                                                  : false;
  return is_small ? LatencyClass::kSmall : LatencyClass::kLarge;
}

// The index of the first option or clause.
size_t find_options(Arguments arguments, const ReadRequest& read) {
  if (!read.rows.empty()) return static_cast<size_t>(read.rows.data() - arguments.data()) + read.rows.size();
  return read.table.empty() ? 1 : 2;
}

bool is_any_keyword(std::string_view text, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords, [&](std::string_view keyword) { return is_keyword(text, keyword); });
}

}  // namespace

void store_read(Arguments arguments, const ReadRequest& read, AffinityClassifier& affinities, RoutedRequest& request) {
  request.options = read.options;
  request.options.wait_timeout = std::min(read.options.wait_timeout, kMaxWaitTimeout);
  request.latency_class = get_latency_class(read);
  const std::string_view table = read.rows.empty() ? read.table : read.rows.front();
  // Any node is as good as another for a read without a table.
  request.affinity = table.empty() ? Affinity{static_cast<uint64_t>(request.arrival_time.time_since_epoch().count())}
                                   : affinities.classify_read(table);
  const auto append_arguments = [&](Arguments part) {
    request.argument_count += static_cast<uint32_t>(part.size());
    for (const std::string_view argument : part) client::append_argument(request.bytes, argument);
  };
  append_arguments(arguments.first(find_options(arguments, read)));
  for (Arguments rest = arguments.subspan(request.argument_count); !rest.empty();) {
    const Arguments option = rest.first(is_any_keyword(rest[0], {"LATEST", "REV", "KEYSONLY", "BARRIER"}) ? 1 : 2);
    // The router has checked SNAPSHOT, and append_read() adds the others.
    if (!is_any_keyword(rest[0], {"SNAPSHOT", "AFTER", "TOKEN", "MAXSTALE", "WAIT", "BARRIER"}))
      append_arguments(option);
    rest = rest.subspan(option.size());
  }
}

void store_string_read(Arguments arguments, const ReadRequest& read, std::string_view user,
                       AffinityClassifier& affinities, RoutedRequest& request) {
  request.options = read.options;
  request.latency_class = get_latency_class(read);
  request.affinity = affinities.classify_read(user);
  // Another node would have to search for the cursor.
  if (read.scan_result == ReadRequest::ScanResult::kMatchingKeys) request.affinity.is_hot = false;
  request.argument_count = static_cast<uint32_t>(arguments.size());
  for (const std::string_view argument : arguments) client::append_argument(request.bytes, argument);
}

void append_read(const RoutedRequest& request, const ReadOptions& options, std::string& output) {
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
  // The command's name, the count of ROW.MGET, and the first table and key.
  const size_t count = std::min<size_t>(request.argument_count, 4);
  const std::string bytes = fmt::format("*{}\r\n{}", count, request.bytes.substr(0, 2 * kMaxKeyBytes + kKiB));
  std::vector<std::string_view> arguments;
  RequestParser().parse_request(bytes, arguments);
  const Command& command = *find_command(arguments.front());
  const size_t table_index = command.id == CommandId::kRowMultiGet ? 2 : 1;
  const TimePoint start_time = std::max({request.arrival_time, request.start_time, previous_time});
  SlowRead entry{
      .end_time = now,
      .duration = now - request.arrival_time,
      .earlier_requests_wait = start_time - request.arrival_time,
      .waits = {.pages = now - start_time},
      .page_source = std::has_single_bit(request.tried_nodes) || request.tried_nodes == 0 ? "node" : "several-nodes",
      .command = command.name};
  if (command.name.starts_with("ROW.")) entry.table = arguments[table_index];
  if (command.name.ends_with("GET"))
    entry.key = arguments[command.is_string_command() ? 1 : table_index + 1].substr(0, SlowRead::kMaxKeyBytes);
  return entry;
}

}  // namespace fstore::router
