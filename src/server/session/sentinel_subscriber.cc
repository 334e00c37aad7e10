#include "server/session/sentinel_subscriber.h"

#include <absl/strings/ascii.h>
#include <fnmatch.h>

#include "server/session/sentinel_reply.h"

namespace fstore {
namespace {

// They bound memory that no client buffer accounts for.
constexpr size_t kMaxSubscriptionCount = 32;
constexpr size_t kMaxNameBytes = 64;

}  // namespace

SentinelSubscriber::SentinelSubscriber(PrimaryWatch& watch, Protocol protocol, MessageSender send_messages)
    : protocol_(protocol), send_messages_(std::move(send_messages)) {
  tasks_.spawn(publish_changes(watch));
}

Status SentinelSubscriber::execute_command(const Command& command, Arguments arguments, std::string& output) {
  if (command.id == CommandId::kPing) {
    if (arguments.size() > 2) return make_arity_error(command.name);
    ReplyWriter writer(output, protocol_);
    if (protocol_ == Protocol::kResp3) {
      arguments.size() == 1 ? writer.write_status("PONG") : writer.write_string(arguments[1]);
    } else {
      start_push(2, output).write_string("pong");
      writer.write_string(arguments.size() == 1 ? "" : arguments[1]);
    }
    return {};
  }
  if (command.id != CommandId::kSubscribe && command.id != CommandId::kUnsubscribe) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not allowed on a connection that has subscriptions",
                      command.name);
  }
  const Arguments names = arguments.subspan(1);
  if (names.size() > kMaxSubscriptionCount) return make_arity_error(command.name);
  for (const std::string_view name : names) {
    if (name.size() > kMaxNameBytes) return make_size_error("channel name", name.size(), kMaxNameBytes);
  }
  const std::string kind = absl::AsciiStrToLower(std::string(command.name));
  Names& subscriptions = command.name.starts_with('P') ? patterns_ : channels_;
  if (command.id == CommandId::kSubscribe) return add_subscriptions(kind, names, subscriptions, output);
  remove_subscriptions(kind, names, subscriptions, output);
  return {};
}

Status SentinelSubscriber::add_subscriptions(std::string_view kind, Arguments names, Names& subscriptions,
                                             std::string& output) {
  Names added(names.begin(), names.end());
  std::erase_if(added, [&](const std::string& name) { return subscriptions.contains(name); });
  if (get_subscription_count() + added.size() > kMaxSubscriptionCount) {
    return make_error(ErrorCode::kInvalidArgument, "the connection would exceed the limit of {} subscriptions",
                      kMaxSubscriptionCount);
  }
  for (const std::string_view name : names) {
    subscriptions.emplace(name);
    write_confirmation(kind, name, output);
  }
  return {};
}

// Empty `names` stands for all.
void SentinelSubscriber::remove_subscriptions(std::string_view kind, Arguments names, Names& subscriptions,
                                              std::string& output) {
  std::vector<std::string> removed(names.begin(), names.end());
  if (names.empty()) removed.assign(subscriptions.begin(), subscriptions.end());
  if (removed.empty()) write_confirmation(kind, std::nullopt, output);
  for (const std::string& name : removed) {
    subscriptions.erase(name);
    write_confirmation(kind, name, output);
  }
}

Task<> SentinelSubscriber::publish_changes(PrimaryWatch& watch) {
  for (std::string address;;) {
    const uint64_t generation = watch.get_change_signal().get_generation();
    const std::string old_address = std::exchange(address, watch.get_address());
    if (!old_address.empty() && old_address != address) {
      const auto [old_host, old_port] = split_address(old_address);
      const auto [host, port] = split_address(address);
      std::string output;
      write_messages("+switch-master",
                     fmt::format("{} {} {} {} {}", kSentinelMasterName, old_host, old_port, host, port), output);
      // Sentinel then announces the old primary as a replica. The patterns of node-redis match only this event.
      write_messages(
          "+slave",
          fmt::format("slave {} {} {} @ {} {} {}", old_address, old_host, old_port, kSentinelMasterName, host, port),
          output);
      if (!output.empty()) send_messages_(output);
    }
    co_await watch.get_change_signal().wait_for_change(generation);
  }
}

void SentinelSubscriber::write_messages(const std::string& channel, std::string_view payload,
                                        std::string& output) const {
  const auto write_message = [&](std::initializer_list<std::string_view> elements) {
    ReplyWriter writer = start_push(elements.size(), output);
    for (const std::string_view element : elements) writer.write_string(element);
  };
  if (channels_.contains(channel)) write_message({"message", channel, payload});
  for (const std::string& pattern : patterns_) {
    if (fnmatch(pattern.c_str(), channel.c_str(), 0) == 0) write_message({"pmessage", pattern, channel, payload});
  }
}

void SentinelSubscriber::write_confirmation(std::string_view kind, std::optional<std::string_view> name,
                                            std::string& output) const {
  ReplyWriter writer = start_push(3, output);
  writer.write_string(kind);
  writer.write_element(name);
  writer.write_integer(get_subscription_count());
}

ReplyWriter SentinelSubscriber::start_push(size_t element_count, std::string& output) const {
  output += fmt::format("{}{}\r\n", protocol_ == Protocol::kResp3 ? '>' : '*', element_count);
  return {output, protocol_};
}

}  // namespace fstore
