#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cache/disk/file_device.h"
#include "cluster/node/node.h"
#include "runtime/base/scheduling.h"
#include "server/connection/server.h"
#include "server/connection/socket_transport.h"
#include "server/process/monitor.h"
#include "storage/object_store/s3_client.h"

namespace fstore {

// Long enough for three failed probes at intervals of 3 s.
inline constexpr Duration kDefaultDrainPeriod = 10s;

struct NodeProcessOptions {
  S3Options store;
  size_t thread_count = 2;
  CpuList reader_cpus;
  std::filesystem::path cache_directory;  // Empty for no disk cache.
  NodeOptions node;
  ServerOptions server;
  MonitorOptions monitor;
};

// A running node with its threads, its store client and its server.
class NodeProcess {
 public:
  NodeProcess(const NodeProcessOptions& options, FileDescriptor listener, MetricsListener metrics_listener,
              std::unique_ptr<ObjectStore> store);
  // Stops at once; replies that drain() has not waited for are lost.
  ~NodeProcess();

  [[nodiscard]] Future<Error> get_fatal_error() const { return node_->get_fatal_error(); }
  // Makes the node unready, and refuses writes and takeovers. A follower then serves reads for `period`, which by
  // default is 0 unless a load balancer watches it. Completes when clients have their replies. See also Node::drain().
  Future<Status> drain(std::optional<Duration> period);
  [[nodiscard]] Status check_log_is_stored() const { return node_->check_log_is_stored(); }

 private:
  Task<> poll_while_primary(Duration poll_time);
  Task<> drain_node_and_server(std::optional<Duration> requested_period, Promise<Status> finished);

  // Declared first, because everything below posts to them or has timers on them.
  EventLoop control_loop_;
  EventLoop send_loop_;
  EventLoop fetch_loop_;
  EventLoop adoption_loop_;
  EventLoop checkpoint_loop_;
  EventLoop warm_loop_;
  EventLoop feed_loop_;
  std::vector<EventLoop> reader_loops_;
  // Empty unless the node can become the primary.
  std::vector<EventLoop> flush_loops_;
  std::vector<EventLoop> compaction_loops_;

  SocketTransport transport_;
  std::unique_ptr<ObjectStore> store_;
  std::unique_ptr<FileDevice> hot_page_disk_;
  std::unique_ptr<FileDevice> disk_;
  std::unique_ptr<Heap> heap_;
  std::optional<Node> node_;
  std::optional<Server> server_;
  std::optional<Monitor> monitor_;
  TaskGroup control_tasks_;
};

}  // namespace fstore
