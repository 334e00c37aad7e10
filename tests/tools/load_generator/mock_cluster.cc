#include "tools/load_generator/mock_cluster.h"

#include <fmt/core.h>
#include <netinet/in.h>

#include <algorithm>

namespace fstore::bench {
namespace {

std::string encode_array(const std::vector<std::string_view>& elements) {
  std::string reply;
  client::append_command(reply, elements);
  return reply;
}

const std::string& get_option(const std::vector<std::string>& command, std::string_view name) {
  return *std::next(std::ranges::find(command, name));
}

}  // namespace

class MockCluster::ClientChannel final : public Channel {
 public:
  ClientChannel(Poller& poller, MockCluster& cluster, size_t node, FileDescriptor socket)
      : Channel(poller), cluster_(cluster), node_(node) {
    attach_socket(std::move(socket));
  }

 private:
  std::string execute_command(Command command) {
    const std::string name = command[0];
    if (name == "MULTI") {
      transaction_.emplace();
      return "+OK\r\n";
    }
    if (name == "EXEC") return cluster_.execute_write(node_, *std::exchange(transaction_, std::nullopt), true);
    if (transaction_) {
      transaction_->push_back(std::move(command));
      return "+QUEUED\r\n";
    }
    const bool is_write = name == "ROW.PUT" || name == "ROW.DEL" || name == "TABLE.CREATE" || name == "TABLE.DROP";
    return is_write ? cluster_.execute_write(node_, {command}, false) : cluster_.execute_read(node_, command);
  }

  bool handle_reply(client::Reply request, TimePoint /*receive_time*/) override {
    if (is_closing_) return false;
    Command command;
    for (const client::ReplyValue& argument : request.subspan(1)) command.emplace_back(argument.text);
    const std::string reply = execute_command(std::move(command));
    get_output().append(reply);
    is_closing_ = reply.empty();
    return !is_closing_;
  }

  void finish_replies() override { flush_output(); }
  void handle_failure(history::Outcome /*outcome*/) override {}

  MockCluster& cluster_;
  size_t node_;
  std::optional<std::vector<Command>> transaction_;
  bool is_closing_ = false;
};

MockCluster::MockCluster(Fault fault) : fault_(fault) {
  for (size_t node = 0; node < listeners_.size(); ++node) {
    listeners_.at(node) = listen_on_address("127.0.0.1:0").value();
    sockaddr_in address{};
    socklen_t length = sizeof(address);
    FSTORE_CHECK(getsockname(listeners_.at(node).get(), reinterpret_cast<sockaddr*>(&address), &length) == 0);
    addresses_.at(node) = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { serve_clients(stop_token); });
}

MockCluster::~MockCluster() = default;

void MockCluster::serve_clients(const std::stop_token& stop_token) {
  Poller poller;
  std::list<ClientChannel> channels;
  while (!stop_token.stop_requested()) {
    poller.poll_channels(BootClock::now() + 1ms);
    for (size_t node = 0; node < listeners_.size(); ++node) {
      FileDescriptor socket(accept4(listeners_.at(node).get(), nullptr, nullptr, SOCK_NONBLOCK));
      if (socket.is_open()) channels.emplace_back(poller, *this, node, std::move(socket));
    }
  }
}

std::string MockCluster::execute_write(size_t node, const std::vector<Command>& commands, bool is_transaction) {
  if (node != primary_node_) return fmt::format("-READONLY primary={} not the primary\r\n", get_address(primary_node_));
  // The benchmark's writes succeed or fail as their first table decides.
  const bool exists = tables_.contains(commands[0][1]);
  if (exists == (commands[0][0] == "TABLE.CREATE")) {
    return fmt::format("-{} position={} cannot write\r\n", exists ? "EXISTS" : "NOTABLE", position_);
  }
  const bool is_faulty = ++write_count_ % 100 == 0;
  const bool is_failover = is_faulty && fault_ == Fault::kFailover;
  const bool is_lost = is_faulty && fault_ == Fault::kLostWrite && !is_transaction && commands[0].size() == 4;
  if (is_failover) primary_node_ = 1 - primary_node_;
  if (is_failover && primary_node_ == 0) return "";

  ++position_;
  std::string reply = is_transaction ? fmt::format("*{}\r\n", commands.size()) : "";
  for (const Command& command : commands) {
    if (!is_lost) apply_command(command);
    reply += fmt::format(":{}\r\n", position_);
  }
  return is_failover ? "" : reply;
}

void MockCluster::apply_command(const Command& command) {
  for (size_t index = 1; index < command.size(); ++index) {
    if (command[0] == "TABLE.CREATE") tables_[command[index]];
    if (command[0] == "TABLE.DROP") tables_.erase(command[index]);
    if (command[0] == "ROW.DEL" && index > 1) tables_.at(command[1]).erase(command[index]);
    if (command[0] == "ROW.PUT" && index % 2 == 0) tables_.at(command[1])[command[index]] = command[index + 1];
  }
}

std::string MockCluster::execute_read(size_t node, const Command& command) {
  if (command[0] == "INFO") {
    std::string reply;
    client::append_argument(reply, fmt::format("# Node\r\nrole:{}\r\nstate:serving\r\napplied_position:{}\r\n",
                                               node == primary_node_ ? "primary" : "follower", position_));
    return reply;
  }
  const bool is_get = command[0] == "ROW.GET" || command[0] == "ROW.MGET";
  if (is_get && fault_ == Fault::kRefusedReads && ++get_count_ % 10 == 0) return "-UNAVAILABLE overloaded\r\n";
  const std::string result = is_get ? execute_gets(command) : execute_range_read(command);
  if (result.empty()) return fmt::format("-NOTABLE position={} no such table\r\n", position_);
  return fmt::format("*3\r\n:{}\r\n:{}\r\n{}", position_, 1 + (position_ / 100), result);
}

std::string MockCluster::execute_gets(const Command& command) const {
  const bool is_multi_get = command[0] == "ROW.MGET";
  const size_t count = is_multi_get ? std::stoul(command[1]) : 1;
  std::string result = is_multi_get ? fmt::format("*{}\r\n", count) : "";
  for (size_t index = is_multi_get ? 2 : 1; index <= 2 * count; index += 2) {
    const auto table = tables_.find(command[index]);
    if (table == tables_.end()) return "";
    if (const auto row = table->second.find(command[index + 1]); row != table->second.end()) {
      client::append_argument(result, row->second);
    } else {
      result += "$-1\r\n";
    }
  }
  return result;
}

std::string MockCluster::execute_range_read(const Command& command) const {
  const size_t limit = std::stoul(get_option(command, "LIMIT"));
  const std::string& from = get_option(command, "FROM");
  std::vector<std::string_view> elements;
  if (command[0] == "TABLE.LIST") {
    for (auto table = tables_.lower_bound(from); table != tables_.end() && elements.size() < limit; ++table) {
      elements.push_back(table->first);
    }
    return encode_array(elements);
  }
  if (!tables_.contains(command[1])) return "";
  const bool is_reverse = std::ranges::count(command, "REV") > 0;
  const Table& table = tables_.at(command[1]);
  for (auto first = table.lower_bound(from), end = table.end(); first != end && elements.size() < 2 * limit;) {
    const auto row = is_reverse ? --end : first++;
    elements.insert(elements.end(), {row->first, row->second});
  }
  return encode_array(elements);
}

}  // namespace fstore::bench
