// The transport of a simulated cluster: ordered streams with delays, partitions and resets.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>

#include "runtime/net/transport.h"
#include "support/scheduler.h"

namespace fstore::simulation {

struct NetworkOptions {
  Duration min_delay = 100us;  // One way.
  Duration max_delay = 500us;
  size_t socket_buffer_bytes = 256 * kKiB;  // Unread bytes beyond it count as unsent.
};

// Hosts are named by their addresses.
class Network {
 public:
  using AcceptCallback = std::function<void(std::unique_ptr<Channel>, ChannelKind)>;

  Network(Scheduler& scheduler, NetworkOptions options, uint64_t seed);

  std::unique_ptr<Transport> create_transport(std::string local_address);
  void start_listening(const std::string& address, AcceptCallback accept);
  // For RESP, while the host also listens for nodes.
  void listen_for_clients(const std::string& address, AcceptCallback accept) {
    client_listeners_[address] = std::move(accept);
  }
  // Fails with kNotFound if nothing listens.
  Task<Result<std::unique_ptr<Channel>>> connect_client(std::string client, std::string server, TimePoint deadline) {
    return connect(std::move(client), std::move(server), std::nullopt, deadline);
  }
  // Sending a page or a request for one between hosts of different buckets aborts.
  void set_bucket(const std::string& address, const void* bucket) { buckets_[address] = bucket; }
  // Later connections to `address` are refused.
  void stop_listening(const std::string& address) { listeners_.erase(address); }

  // What `source` sends to `destination` is held until the link is unblocked, as by TCP's retransmissions.
  void block_link(const std::string& source, const std::string& destination);
  void unblock_link(const std::string& source, const std::string& destination);
  void unblock_all_links();
  // Fails both ends of every connection of `address`. Messages in flight are lost.
  void reset_connections(const std::string& address);
  // The present connections of `address` deliver nothing more, not even their closing, as after a power loss.
  void silence_connections(const std::string& address);

  // Limits what `address` sends, and separately what it receives; 0 removes a limit. Short messages pass the queue, as
  // they do when TCP connections share a link.
  void limit_bandwidth(const std::string& address, uint64_t sent_bytes_per_second, uint64_t received_bytes_per_second);
  // Queues a reply of the store for `address`, and returns the time that this adds.
  Duration queue_download(const std::string& address, size_t byte_count);

  // Flips one bit in this share of the messages on the connections between peers. The log has its own checksums.
  void set_peer_corruption_probability(double probability) { peer_corruption_probability_ = probability; }

  void set_delay_range(Duration min_delay, Duration max_delay);
  Duration draw_delay();
  // Never paused. Its clock is that of the scheduler.
  [[nodiscard]] VirtualExecutor& get_executor() const { return executor_; }
  [[nodiscard]] const Scheduler& get_scheduler() const { return scheduler_; }

 private:
  struct Pipe;
  struct Bottleneck {
    uint64_t bytes_per_second = 0;
    TimePoint idle_time = kDistantPast;
  };
  using Bottlenecks = std::map<std::string, Bottleneck>;
  class PipeChannel;
  class HostTransport;

  Task<Result<std::unique_ptr<Channel>>> connect(std::string client, std::string server,
                                                 std::optional<ChannelKind> kind, TimePoint deadline);
  std::shared_ptr<Pipe> create_pipe(const std::string& source, const std::string& destination);
  // A null `message` closes the pipe.
  void send_message(const std::shared_ptr<Pipe>& pipe, SharedBytes message);
  Duration queue_bytes(Bottlenecks& bottlenecks, const std::string& address, size_t byte_count);
  void deliver_messages(Pipe& pipe);
  void visit_pipes(absl::FunctionRef<void(Pipe&)> visit);

  const Scheduler& scheduler_;
  VirtualExecutor& executor_;
  NetworkOptions options_;
  std::mt19937_64 random_;
  double peer_corruption_probability_ = 0;
  std::map<std::string, const void*> buckets_;
  std::map<std::string, AcceptCallback> listeners_;
  std::map<std::string, AcceptCallback> client_listeners_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  Bottlenecks uplinks_;
  Bottlenecks downlinks_;
  std::list<std::weak_ptr<Pipe>> pipes_;
};

}  // namespace fstore::simulation
