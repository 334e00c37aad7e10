#pragma once

#include <set>

#include "runtime/base/task_group.h"
#include "server/monitoring/primary_watch.h"
#include "server/resp/reply_writer.h"
#include "server/session/commands.h"

namespace fstore {

// The subscriptions of one connection to the events with which Redis Sentinel announces a new primary.
class SentinelSubscriber {
 public:
  // Gets encoded messages, never during execute_command(). It must not destroy the subscriber.
  using MessageSender = absl::AnyInvocable<void(std::string_view)>;

  SentinelSubscriber(PrimaryWatch& watch, Protocol protocol, MessageSender send_messages);

  // Accepts the subscription commands and PING. On failure nothing changes, and the caller replies with ERR.
  Status execute_command(const Command& command, Arguments arguments, std::string& output);
  [[nodiscard]] size_t get_subscription_count() const { return channels_.size() + patterns_.size(); }

 private:
  using Names = std::set<std::string>;

  Status add_subscriptions(std::string_view kind, Arguments names, Names& subscriptions, std::string& output);
  void remove_subscriptions(std::string_view kind, Arguments names, Names& subscriptions, std::string& output);
  Task<> publish_changes(PrimaryWatch& watch);
  void write_messages(const std::string& channel, std::string_view payload, std::string& output) const;
  void write_confirmation(std::string_view kind, std::optional<std::string_view> name, std::string& output) const;
  // The caller writes the elements.
  ReplyWriter start_push(size_t element_count, std::string& output) const;

  const Protocol protocol_;
  MessageSender send_messages_;
  Names channels_;
  Names patterns_;
  TaskGroup tasks_;
};

}  // namespace fstore
