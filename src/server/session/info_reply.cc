#include "server/session/info_reply.h"

#include <absl/strings/ascii.h>

#include "server/monitoring/info.h"
#include "server/session/commands.h"
#include "server/session/redis_info.h"

namespace fstore {
namespace {

using Selection = std::vector<std::string>;

// These bound the copy of the arguments. There are fewer sections, and their names are shorter.
constexpr size_t kMaxSectionNameCount = 256;
constexpr size_t kMaxSectionNameBytes = 64;

bool is_selected(std::string_view section_name, const Selection& selection) {
  const std::string keyword = absl::AsciiStrToUpper(std::string(section_name));
  return selection.empty() || std::ranges::any_of(selection, [&](std::string_view name) {
           return is_keyword(name, keyword) || is_keyword(name, "ALL") || is_keyword(name, "DEFAULT") ||
                  is_keyword(name, "EVERYTHING");
         });
}

void append_section(const InfoSection& section, std::string& text) {
  text += fmt::format("{}# {}\r\n", text.empty() ? "" : "\r\n", section.name);
  for (const InfoField& field : section.fields) text += fmt::format("{}:{}\r\n", field.name, field.value);
}

struct PartialInfo {
  std::string text;
  bool needs_snapshot_section = false;
};

InfoSection describe_tenant_rule(const TenantRule& rule) {
  return {.name = "TenantRule",
          .fields = {{"tenant_separator_byte", std::to_string(static_cast<uint8_t>(rule.separator))},
                     {"tenant_depth", std::to_string(rule.depth)}}};
}

// It can have megabytes, so only its own name selects it.
void append_usage_section(SessionContext& context, std::string& text) {
  InfoSection section{"Usage", {{"usage_node_id", fmt::format("{:016x}", context.node.get_status().node_id)}}};
  for (const auto& [name, counts] : context.info.tenant_totals.list_tenants()) {
    std::string value = "name=" + name;
    for (size_t index = 0; index < counts.size(); ++index)
      value += fmt::format(",{}={}", kTotalNames[index], counts[index]);
    section.fields.push_back({fmt::format("usage_tenant_{}", section.fields.size() - 1), std::move(value)});
  }
  append_section(section, text);
}

PartialInfo format_partial_info(SessionContext& context, const Selection& selection, bool may_monitor) {
  PartialInfo info;
  std::vector<InfoSection> sections = collect_info(context);
  sections.push_back(describe_tenant_rule(context.node.get_tenants().get_rule()));
  uint64_t command_count = 0;
  for (const WorkerCounters& counters : context.counters)
    command_count += counters.reads.get_value() + counters.writes.get_value();
  sections.push_back(describe_redis_statistics(command_count, context.next_client_id - 1));
  add_redis_fields(get_topology(context), is_selected("Server", selection), sections);
  for (const InfoSection& section : sections) {
    if (!is_selected(section.name, selection)) continue;
    if (section.name == kSnapshotSectionName) {
      info.needs_snapshot_section = true;
    } else {
      append_section(section, info.text);
    }
  }
  if (may_monitor && std::ranges::any_of(selection, [](std::string_view name) { return is_keyword(name, "USAGE"); })) {
    append_usage_section(context, info.text);
  }
  return info;
}

Task<std::string> collect_sections(SessionWorker& worker, Task<PartialInfo> report) {
  PartialInfo info = co_await report;
  if (info.needs_snapshot_section) {
    // Read last, so that the reply has no lower position than a read that this thread has served meanwhile.
    const ReadSection section(worker.reads.reader);
    append_section(describe_snapshot(*worker.reads.engine.get_readable_snapshot(), worker.executor.get_time()),
                   info.text);
  }
  co_return std::move(info.text);
}

}  // namespace

Task<std::string> produce_info(SessionWorker& worker, const Login& login, Arguments selection) {
  Selection names;
  for (const std::string_view name : selection.first(std::min(selection.size(), kMaxSectionNameCount))) {
    names.emplace_back(name.substr(0, kMaxSectionNameBytes));
  }
  SessionContext& context = worker.context;
  auto format_info = [&context, names = std::move(names),
                      may_monitor = login.get_permissions().has_right(Right::kMonitor)] {
    return format_partial_info(context, names, may_monitor);
  };
  return collect_sections(
      worker, context.clients.get_report_queue().run_report(
                  *context.info.executor, {std::string(login.get_user_name()), "INFO"}, std::move(format_info)));
}

}  // namespace fstore
