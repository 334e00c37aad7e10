#include "server/session/diagnostic_commands.h"

#include <fmt/format.h>

#include <set>

namespace fstore {
namespace {

// These bound the copy of the arguments. No valid command is cut.
constexpr size_t kMaxArgumentCount = 256;
constexpr size_t kMaxArgumentBytes = 256;
constexpr uint64_t kDefaultSlowLogCount = 10;

struct ClientFilter {
  std::set<ClientId> ids;  // Empty for all.
  std::optional<std::string> address;
  std::optional<std::string> user;
  bool skips_caller = false;
};

class DiagnosticCommand {
 public:
  DiagnosticCommand(DiagnosticContext context, const Command& command, Arguments arguments, DiagnosticCaller caller)
      : context_(context), command_(command), caller_(std::move(caller)) {
    for (const std::string_view argument : arguments.first(std::min(arguments.size(), kMaxArgumentCount + 1))) {
      arguments_.emplace_back(argument.substr(0, kMaxArgumentBytes));
    }
  }

  DiagnosticReply execute() {
    if (const Status status = dispatch_subcommand(); !status) get_writer().write_error("ERR " + status.error().message);
    return std::move(reply_);
  }

 private:
  struct Match {
    ClientId id;  // The streams of one routed client have the same.
    std::shared_ptr<ClientEntry> entry;
    ClientIdentity identity;
  };

  ReplyWriter get_writer() { return {reply_.bytes, caller_.client.protocol}; }
  [[nodiscard]] bool has_right(Right right) const { return caller_.permissions.has_right(right); }

  Status dispatch_subcommand() {
    if (arguments_.size() > kMaxArgumentCount) return make_arity_error(command_.name);
    if (command_.id == CommandId::kSlowLog) return execute_slow_log();
    return is_keyword(arguments_[1], "LIST") ? list_clients() : kill_clients();
  }

  // `right` extends the search to other users.
  [[nodiscard]] std::vector<Match> find_clients(const ClientFilter& filter, Right right) const {
    std::vector<Match> matches;
    for (std::shared_ptr<ClientEntry>& entry : context_.clients.list_clients()) {
      ClientIdentity identity = entry->get_identity();
      const ClientId id = identity.routed_id != 0 ? identity.routed_id : entry->get_id();
      if ((!filter.ids.empty() && !filter.ids.contains(id)) || (filter.skips_caller && id == caller_.client.id))
        continue;
      if ((has_right(right) || identity.user == caller_.user) &&
          filter.address.value_or(identity.address) == identity.address &&
          filter.user.value_or(identity.user) == identity.user) {
        matches.push_back({id, std::move(entry), std::move(identity)});
      }
    }
    return matches;
  }

  static Status add_id(std::string_view text, ClientFilter& filter) {
    return parse_unsigned_integer("client id", text).map([&](uint64_t id) { filter.ids.insert(id); });
  }

  Status list_clients() {
    ClientFilter filter;
    if (arguments_.size() > 3 && is_keyword(arguments_[2], "ID")) {
      for (const std::string& text : std::span(arguments_).subspan(3)) FSTORE_RETURN_IF_ERROR(add_id(text, filter));
    } else if (arguments_.size() > 2 &&
               (arguments_.size() != 4 || !is_keyword(arguments_[2], "TYPE") || !is_keyword(arguments_[3], "NORMAL"))) {
      return make_error(ErrorCode::kInvalidArgument, "syntax error: expected CLIENT LIST [TYPE normal | ID id ...]");
    }
    std::string text;
    const TimePoint now = get_current_time();
    for (const auto& [id, entry, identity] : find_clients(filter, Right::kMonitor)) {
      fmt::format_to(std::back_inserter(text), "id={} addr={} name={} age={} idle={} flags=N db=0 user={}\n", id,
                     identity.address, identity.name, (now - entry->get_connection_time()) / 1s,
                     (now - entry->get_activity_time()) / 1s, identity.user);
    }
    get_writer().write_text(text);
    return {};
  }

  [[nodiscard]] Result<ClientFilter> parse_kill_filter() const {
    if (arguments_.size() == 3) return ClientFilter{.address = arguments_[2]};
    const auto syntax_error = make_error(
        ErrorCode::kInvalidArgument,
        "syntax error: expected CLIENT KILL [ID id] [ADDR host:port] [USER name] [TYPE normal] [SKIPME yes|no]");
    if (arguments_.size() == 2 || arguments_.size() % 2 != 0) return syntax_error;
    ClientFilter filter{.skips_caller = true};
    for (size_t index = 2; index < arguments_.size(); index += 2) {
      const std::string& name = arguments_[index];
      const std::string& value = arguments_[index + 1];
      if (is_keyword(name, "ID")) {
        FSTORE_RETURN_IF_ERROR(add_id(value, filter));
      } else if (is_keyword(name, "ADDR")) {
        filter.address = value;
      } else if (is_keyword(name, "USER")) {
        filter.user = value;
      } else if (is_keyword(name, "SKIPME") && (is_keyword(value, "YES") || is_keyword(value, "NO"))) {
        filter.skips_caller = is_keyword(value, "YES");
      } else if (!is_keyword(name, "TYPE") || !is_keyword(value, "NORMAL")) {
        return syntax_error;
      }
    }
    return filter;
  }

  Status kill_clients() {
    const Result<ClientFilter> filter = parse_kill_filter();
    FSTORE_RETURN_IF_ERROR(filter);
    std::set<ClientId> killed_ids;
    for (const auto& [id, entry, identity] : find_clients(*filter, Right::kPromote)) {
      // A router of 0.5.0 names no client, and its stream keeps its id when it passes to another.
      if (!filter->ids.empty() && identity.routed_id == 0 && entry->is_stream()) continue;
      killed_ids.insert(id);
      if (id == caller_.client.id) {
        reply_.closes_connection = true;
      } else {
        entry->disconnect(identity);
      }
    }
    const bool has_only_address = arguments_.size() == 3;
    if (has_only_address && killed_ids.empty()) return make_error(ErrorCode::kInvalidArgument, "No such client");
    has_only_address ? get_writer().write_status("OK") : get_writer().write_integer(killed_ids.size());
    return {};
  }

  [[nodiscard]] bool is_visible(const SlowRead& read) const {
    return has_right(Right::kMonitor) ||
           (read.client.user == caller_.user && (read.table.empty() || caller_.permissions.can_read(read.table)));
  }

  Status execute_slow_log() {
    auto reads = context_.slow_log->list_entries();
    std::erase_if(reads, [&](const auto& read) { return !is_visible(*read); });
    if (arguments_.size() == 2 && is_keyword(arguments_[1], "LEN")) {
      get_writer().write_integer(reads.size());
    } else if (arguments_.size() == 2 && is_keyword(arguments_[1], "RESET")) {
      context_.slow_log->remove_entries([&](const SlowRead& read) { return is_visible(read); });
      get_writer().write_status("OK");
    } else if (arguments_.size() <= 3 && is_keyword(arguments_[1], "GET")) {
      const Result<uint64_t> count = arguments_.size() == 2  ? kDefaultSlowLogCount
                                     : arguments_[2] == "-1" ? reads.size()
                                                             : parse_unsigned_integer("count", arguments_[2]);
      FSTORE_RETURN_IF_ERROR(count);
      reads.resize(std::min(*count, reads.size()));
      get_writer().write_array_header(reads.size());
      for (const auto& read : reads) write_slow_read(*read);
    } else {
      return make_error(ErrorCode::kInvalidArgument, "syntax error: expected SLOWLOG GET [count], LEN or RESET");
    }
    return {};
  }

  // The causes are the last argument, because some client libraries accept no further field.
  void write_slow_read(const SlowRead& read) {
    std::vector<std::string> words{std::string(read.command)};
    if (!read.table.empty()) words.push_back(read.table);
    if (read.key && caller_.permissions.can_read(read.table)) words.push_back(*read.key);
    words.push_back(describe_causes(read));
    const auto end_time = std::chrono::system_clock::now() - (get_current_time() - read.end_time);
    ReplyWriter writer = get_writer();
    writer.write_array_header(6);
    writer.write_integer(read.id);
    writer.write_signed_integer(end_time.time_since_epoch() / 1s);
    writer.write_signed_integer(read.duration / 1us);
    writer.write_array_header(words.size());
    for (const std::string& word : words) writer.write_string(word);
    writer.write_string(read.client.address);
    writer.write_string(read.client.name);
  }

  static std::string describe_causes(const SlowRead& read) {
    const auto [freshness, memory, pages] = read.waits;
    auto causes = std::to_array<std::pair<Duration, std::string_view>>(
        {{read.earlier_requests_wait, "earlier-requests"},
         {freshness, "freshness"},
         {memory, "memory"},
         {pages, read.page_source},
         {read.duration - read.earlier_requests_wait - freshness - memory - pages, "cpu"}});
    std::ranges::sort(causes, std::greater());
    std::vector<std::string> parts;
    for (const auto& [duration, name] : causes) {
      if (duration >= 1us) parts.push_back(fmt::format("{}={}us", name, duration / 1us));
    }
    return fmt::format("({})", fmt::join(parts, " "));
  }

  DiagnosticContext context_;
  const Command& command_;
  std::vector<std::string> arguments_;
  DiagnosticCaller caller_;
  DiagnosticReply reply_;
};

}  // namespace

bool is_diagnostic_command(const Command& command, Arguments arguments) {
  return command.id == CommandId::kSlowLog ||
         (command.id == CommandId::kClient && (is_keyword(arguments[1], "LIST") || is_keyword(arguments[1], "KILL")));
}

Task<DiagnosticReply> run_diagnostic_command(DiagnosticContext context, const Command& command, Arguments arguments,
                                             DiagnosticCaller caller) {
  // CLIENT KILL is the remedy for a flood of CLIENT LIST, so it does not wait behind one.
  ReportQueue::Flow flow{caller.user, is_keyword(arguments[1], "KILL") ? "CLIENT KILL" : command.name};
  return context.clients.get_report_queue().run_report(
      context.executor, std::move(flow),
      [call = DiagnosticCommand(context, command, arguments, std::move(caller))]() mutable { return call.execute(); });
}

}  // namespace fstore
