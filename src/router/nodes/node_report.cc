#include "router/nodes/node_report.h"

#include <absl/strings/numbers.h>

#include "runtime/client/resp.h"
#include "server/resp/reply_writer.h"

namespace fstore::router {
namespace {

using client::Reply;
using client::ReplyType;

Duration to_duration(int64_t milliseconds) {
  return std::clamp<int64_t>(milliseconds, 0, std::chrono::years(1) / 1ms) * 1ms;
}

// Returns 0 if `text` is no id.
uint64_t parse_hexadecimal_id(std::string_view text) {
  uint64_t id = 0;
  return absl::SimpleHexAtoi({text.data(), text.size()}, &id) ? id : 0;
}

// Removes one value, with its elements, from the start of `values`.
Reply take_value(Reply& values) {
  size_t count = 0;
  for (int64_t missing_count = 1; missing_count > 0 && count < values.size(); ++count) {
    missing_count += values[count].type == ReplyType::kArray ? values[count].integer - 1 : -1;
  }
  return std::exchange(values, values.subspan(count)).first(count);
}

void add_followers(Reply entries, NodeReport& report) {
  while (!entries.empty()) {
    if (const Reply entry = take_value(entries); entry.size() >= 3 && entry[1].integer != 0) {
      report.members.push_back({static_cast<NodeId>(entry[1].integer), std::string(entry[2].text)});
    }
  }
}

void set_scalar_field(std::string_view name, const client::ReplyValue& value, NodeReport& report) {
  const auto [type, integer, text] = value;
  if (name == "node_id") report.node_id = static_cast<NodeId>(integer);
  if (name == "database_id") report.database_id = text;
  if (name == "store_id") report.store_id = parse_hexadecimal_id(text);
  if (name == "claim_id") report.claim_id = parse_hexadecimal_id(text);
  if (name == "term") report.term = static_cast<Term>(integer);
  if (name == "role") report.is_primary = text == "primary";
  if (name == "zone") report.zone = text;
  if (name == "serving") report.is_serving = integer != 0;
  if (name == "ready") report.is_ready = integer != 0;
  if (name == "promotable") report.is_promotable = integer != 0;
  if (name == "draining") report.is_draining = integer != 0;
  if (name == "applied_position") report.position = static_cast<Position>(integer);
  if (name == "reader_count") report.reader_count = static_cast<size_t>(integer);
  if (name == "warm_percent") report.warm_percent = integer;
  if (name == "staleness_ms") report.staleness = to_duration(integer);
  if (name == "write_timeout_ms") report.write_timeout = to_duration(integer);
  if (name == "primary_id") report.primary_id = static_cast<NodeId>(integer);
}

void remove_members(Reply ids, NodeReport& report) {
  for (const client::ReplyValue& id : ids) {
    std::erase_if(report.members, [&](const auto& member) { return member.id == static_cast<NodeId>(id.integer); });
  }
}

}  // namespace

Result<NodeReport> parse_node_report(std::string_view reply) {
  client::ReplyParser parser;
  FSTORE_RETURN_IF_ERROR(parser.parse_reply(reply));
  NodeReport report;
  std::string primary_address;
  for (Reply values = parser.get_reply().subspan(1); values.size() >= 2;) {
    const std::string_view name = values.front().text;
    values = values.subspan(1);
    const Reply value = take_value(values);
    set_scalar_field(name, value.front(), report);
    if (name == "primary_address") primary_address = value.front().text;
    if (name == "followers") add_followers(value.subspan(1), report);
    if (name == "cache_only_ids") remove_members(value.subspan(1), report);  // It follows `followers`.
  }
  if (report.node_id == 0) return make_error(ErrorCode::kUnsupported, "TOPOLOGY got the reply {}", quote_text(reply));
  // A deposed primary can have read its successor's term before it steps down.
  report.is_primary = report.is_primary && report.primary_id == report.node_id;
  if (report.primary_id != 0) report.members.push_back({report.primary_id, std::move(primary_address)});
  return report;
}

}  // namespace fstore::router
