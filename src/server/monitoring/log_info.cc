#include "server/monitoring/log_info.h"

#include <fmt/ranges.h>

#include "server/monitoring/section_builder.h"

namespace fstore {
namespace {

constexpr size_t kExpectedMemberCount = 3;
constexpr Duration kMaxUnstoredAge = 10s;

size_t count_working_members(const LogStatus& log) {
  return std::ranges::count(log.members, true, &LogMemberStatus::is_working);
}

std::string describe_log_error(const LogStatus& log) {
  for (const LogMemberStatus& member : log.members) {
    if (member.is_working) continue;
    return fmt::format("log node {}: {}", member.address,
                       member.last_error.empty() ? "it acknowledges no writes" : member.last_error);
  }
  return log.last_error;
}

}  // namespace

InfoSection describe_log(const NodeStatus& status) {
  const LogStatus& log = status.log;
  SectionBuilder section("Log");
  section.add_number("follows_standby", status.follows_standby ? 1 : 0,
                     "1 on a standby, until a primary starts there.");
  section.add_number("promotable", status.is_promotable ? 1 : 0, "1 if the node is or may become the primary.");
  section.add_text("log_commits_on", log.generation.is_open() ? "log_nodes" : "store");
  section.add_number("log_nodes_configured", log.settings.addresses.size(), "Log nodes that fstore log has named.");
  section.add_number("log_members", log.generation.members.size(),
                     "Log nodes on which writes commit; 0 if they commit in the store.");
  section.add_number("log_stored_position", log.stored_position, "The store has the log up to this position.");
  section.add_number("log_members_working", count_working_members(log),
                     "Members that acknowledge this primary's writes.");
  section.add_number("log_unstored_bytes", log.unstored_bytes, "This primary's writes that the store lacks.");
  section.add_duration("log_unstored_age_ms", std::chrono::milliseconds(log.unstored_age_ms),
                       "Age of this primary's oldest write that the store lacks.");
  section.add_number("log_switches_total", log.switch_count, "Changes of the members by this primary.");
  for (size_t index = 0; const LogMemberStatus& member : log.members) {
    section.add_text(fmt::format("log_member{}", index++),
                     fmt::format("working={:d},lag_batches={},address={}", member.is_working, member.lag_batch_count,
                                 member.address));
  }
  section.add_text("log_error", describe_log_error(log));
  return section.take_section();
}

Diagnosis check_log_nodes(const HealthInput& input) {
  const LogStatus& log = input.current.status.log;
  const size_t working_count = count_working_members(log);
  if (!input.current.status.is_primary || log.settings.addresses.empty() || working_count == kExpectedMemberCount)
    return {};
  const std::string state =
      log.generation.is_open() ? fmt::format("only {} of {} log nodes take writes", working_count, kExpectedMemberCount)
                               : "writes commit in the store, which is slower";
  return {true, fmt::format("{}: {}", state, describe_log_error(log)), {{"working_count", working_count}}};
}

Diagnosis check_unstored_writes(const HealthInput& input) {
  const LogStatus& log = input.current.status.log;
  return {std::chrono::milliseconds(log.unstored_age_ms) > kMaxUnstoredAge,
          fmt::format("the writes of the last {} s are only on the log nodes", log.unstored_age_ms / 1000),
          {{"unstored_age_ms", log.unstored_age_ms}, {"unstored_bytes", log.unstored_bytes}}};
}

}  // namespace fstore
