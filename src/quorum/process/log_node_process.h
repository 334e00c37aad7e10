#pragma once

#include "quorum/member/log_member.h"
#include "quorum/process/file_log_disk.h"
#include "server/connection/listener.h"
#include "server/process/monitoring_server.h"

namespace fstore::quorum {

// Longer than a sync, so that the thread polls for its end too. See journal/log-node-storage.md.
inline constexpr Duration kDefaultLogNodePollTime = 1ms;

// The threads and sockets of `fstore log-node`. One thread serves all connections, and never waits for the disk.
class LogNodeProcess final : private MonitoringServer::Endpoints {
 public:
  // It accepts connections once it has read the disk.
  LogNodeProcess(MemberOptions options, std::unique_ptr<FileLogDisk> disk, NodeSecurity& security,
                 FileDescriptor listener, MetricsListener metrics_listener, Duration busy_poll_time);
  ~LogNodeProcess() override;
  LogNodeProcess(const LogNodeProcess&) = delete;
  LogNodeProcess& operator=(const LogNodeProcess&) = delete;

  // Ready if the disk has failed.
  [[nodiscard]] Future<Error> get_fatal_error() const { return fatal_error_.get_future(); }

 private:
  std::vector<Metric> collect_metrics() override;
  HttpResponse answer_health() override;
  HttpResponse answer_readiness(const HttpFields& query) override;

  [[nodiscard]] std::string format_info() const;
  Task<> run_member(FileDescriptor listener);
  Task<> serve_socket(Socket socket);

  NodeSecurity& security_;
  EventLoop loop_;
  std::unique_ptr<FileLogDisk> disk_;
  LogMember member_;
  AnonymousConnections anonymous_connections_;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<uint64_t> rejected_connection_count_ = 0;
  std::atomic<uint64_t> failed_handshake_count_ = 0;
  Promise<Error> fatal_error_;
  std::optional<Listener> listener_;
  std::optional<MonitoringServer> monitoring_;
  TaskGroup tasks_;
};

}  // namespace fstore::quorum
