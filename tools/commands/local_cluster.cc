#include "tools/commands/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <limits>
#include <optional>

#include "admin/cli/log_settings.h"
#include "admin/cli/resource_limits.h"
#include "admin/cli/security_options.h"
#include "admin/cli/units.h"
#include "admin/inspect/stored_database.h"
#include "runtime/base/address.h"
#include "runtime/base/bytes.h"
#include "runtime/client/blocking_client.h"
#include "tools/commands/child_process.h"

namespace fstore {
namespace {

constexpr Duration kStartupPollInterval = 20ms;
constexpr Duration kStopTimeout = 15s;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kLogSwitchTimeout = 30s;

enum class Role : uint8_t { kPageStore, kLogNode, kPrimary, kFollower, kRouter };

struct Member {
  Role role;
  std::string name;
  std::string address;
  std::vector<std::string> arguments;
  std::optional<ChildProcess> process;
};

std::string format_address(size_t port) { return fmt::format("127.0.0.1:{}", port); }

// Scripts that choose a --base-port may use the ports beside its range, so the kernel then picks one.
uint16_t choose_router_port(uint16_t base_port) {
  constexpr uint16_t kDefaultPort = 7399;
  if (base_port == LocalClusterOptions().base_port && listen_on_address(format_address(kDefaultPort)))
    return kDefaultPort;
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  FSTORE_CHECK(bind(probe.get(), generic_address, size) == 0 && getsockname(probe.get(), generic_address, &size) == 0);
  return ntohs(address.sin_port);
}

bool is_listening(const std::string& address) {
  const auto socket = resolve_address(address).and_then(start_connecting);
  pollfd request{.fd = socket ? socket->get() : -1, .events = POLLOUT};
  return socket && poll(&request, 1, kProbeTimeout / 1ms) == 1 && (request.revents & POLLERR) == 0;
}

// Fails if the member rejects the credentials, or its certificate is rejected.
Result<bool> is_serving(const Member& member, const client::Connector& connector) {
  if (member.role == Role::kPageStore) return is_listening(member.address);
  auto info = client::BlockingClient::connect(member.address, kProbeTimeout, connector)
                  .and_then(&client::BlockingClient::fetch_info);
  if (has_error_code(info, ErrorCode::kPermissionDenied)) {
    return make_error(info.error().code, "{} at {}; check --user, --password-file, --tls-cert and --tls-ca",
                      member.name, info.error().message);
  }
  if (member.role == Role::kLogNode) return info.has_value();
  return info && (*info)["state"] == "serving" && (member.role != Role::kPrimary || (*info)["role"] == "primary");
}

std::string read_log_tail(const std::filesystem::path& path) {
  constexpr std::streamoff kMaxBytes = 1024;
  std::ifstream log(path, std::ios::ate);
  const std::streamoff start = std::max<std::streamoff>(0, log.tellg() - kMaxBytes);
  log.seekg(start);
  if (start > 0) log.ignore(kMaxBytes / 2, '\n');
  std::string tail;
  for (std::string line; std::getline(log, line);) tail += "\n  " + line;
  return fmt::format("{} ends with:{}", path.string(), tail);
}

// Keeps a second cluster from overwriting the pid files of a running one.
Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot use --data-dir {}: {}", directory.string(),
                      error ? error.message() : describe_errno(errno));
  }
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kUnavailable, "--data-dir {} is in use by another cluster", directory.string());
  }
  return descriptor;
}

class LocalCluster {
 public:
  explicit LocalCluster(const LocalClusterOptions& options) : options_(options) {
    const std::string cache_size = format_size(
        options.memory_cache_bytes != 0 ? options.memory_cache_bytes
                                        : compute_default_memory_cache(get_memory_limit(), options.follower_count + 1));
    add_member(
        Role::kPageStore, "page-store",
        {"page-store", "--data-dir", options.data_directory / "store", "--latency-profile", options.latency_profile});
    store_url_ = fmt::format("http://{}/fstore", members_.front().address);

    const auto add_node = [&](Role role, std::string name, std::vector<std::string> arguments) {
      arguments.insert(arguments.end(), {"--store", store_url_, "--threads", std::to_string(options.thread_count),
                                         "--memory-cache", cache_size});
      if (options.disk_cache_bytes != 0) {
        arguments.insert(arguments.end(), {"--cache-dir", options.data_directory / (name + ".cache"), "--disk-cache",
                                           format_size(options.disk_cache_bytes)});
      }
      append_security_arguments(options.security, arguments);
      arguments.insert(arguments.end(), options.node_arguments.begin(), options.node_arguments.end());
      add_member(role, std::move(name), std::move(arguments));
    };
    add_node(Role::kPrimary, "primary",
             {"primary", "--checkpoint-interval", format_duration(options.checkpoint_interval)});
    for (size_t index = 0; index < options.follower_count; ++index) {
      std::vector<std::string> arguments{"follower"};
      if (index == 0 && options.log_node_count > 0) arguments.emplace_back("--promotable");
      if (!options.reader_cpus.empty()) {
        CpuList cpus(options.thread_count);
        size_t cpu_index = index * cpus.size();
        for (size_t& cpu : cpus) cpu = options.reader_cpus[cpu_index++ % options.reader_cpus.size()];
        arguments.insert(arguments.end(), {"--reader-cpus", fmt::format("{}", fmt::join(cpus, ","))});
      }
      add_node(Role::kFollower, fmt::format("follower-{}", index), std::move(arguments));
    }
    for (size_t index = 0; index < options.log_node_count; ++index) add_log_node(index);
    add_router();

    sigemptyset(&signals_);
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) sigaddset(&signals_, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  Status run() {
    const Result<client::Connector> connector = options_.security.create_connector();
    FSTORE_RETURN_IF_ERROR(connector);
    // Otherwise another cluster on the same ports could answer the readiness probes.
    for (const Member& member : members_) {
      if (const auto listener = listen_on_address(member.address); !listener) {
        return make_error(ErrorCode::kUnavailable, "{}: {}; choose another {}", member.name, listener.error().message,
                          member.role == Role::kRouter ? "--router-port" : "--base-port");
      }
    }
    const TimePoint deadline = BootClock::now() + options_.startup_timeout;
    for (const Role role : {Role::kPageStore, Role::kLogNode, Role::kPrimary, Role::kFollower, Role::kRouter}) {
      FSTORE_RETURN_IF_ERROR(start_members(role, *connector, deadline));
      if (is_stop_requested_) return {};
      // An earlier run may have had log nodes.
      if (options_.log_node_count == 0 && !std::filesystem::exists(get_log_directory(0))) continue;
      if (role == Role::kPageStore) FSTORE_RETURN_IF_ERROR(check_log_node_addresses());
      if (role == Role::kPrimary) FSTORE_RETURN_IF_ERROR(configure_log(*connector));
    }
    print_ready_line();
    return supervise_members();
  }

  // The log nodes and the page store stop last, so that the primary can commit its pending writes.
  void stop() {
    for (const Role role : {Role::kRouter, Role::kFollower, Role::kPrimary, Role::kLogNode, Role::kPageStore}) {
      const TimePoint deadline = BootClock::now() + kStopTimeout;
      for (const Member& member : members_) {
        if (member.role == role && member.process) member.process->request_stop();
      }
      for (Member& member : members_) {
        if (member.role != role || !member.process) continue;
        member.process->wait_for_exit(deadline);
        remove_pid_file(member);
      }
    }
  }

 private:
  [[nodiscard]] std::vector<std::string> list_addresses(Role role) const {
    std::vector<std::string> addresses;
    for (const Member& member : members_) {
      if (member.role == role) addresses.push_back(member.address);
    }
    return addresses;
  }

  [[nodiscard]] std::filesystem::path get_log_directory(size_t index) const {
    return options_.data_directory / fmt::format("log-node-{}", index);
  }

  // The zones only satisfy the check of failure domains.
  void add_log_node(size_t index) {
    std::vector<std::string> arguments{"log-node", "--data-dir", get_log_directory(index), "--zone",
                                       fmt::format("local-{}", index)};
    SecurityOptions security = options_.security;
    security.replication = {};
    append_security_arguments(security, arguments);
    add_member(Role::kLogNode, get_log_directory(index).filename(), std::move(arguments));
  }

  // After a crash, the last writes can be read only at the addresses in the root.
  [[nodiscard]] Status check_log_node_addresses() const {
    TaskRunner runner("log-check");
    const Result<std::unique_ptr<ObjectStore>> store = open_s3_store({.url = store_url_});
    FSTORE_RETURN_IF_ERROR(store);
    const Result<Root> root = runner.run_task(inspect::read_root(**store));
    if (!root || !root->has_open_generation((*store)->get_location()) || root->generation.is_loss_accepted) return {};
    if (root->log_nodes.addresses == list_addresses(Role::kLogNode)) return {};
    return make_error(ErrorCode::kPreconditionFailed,
                      "the last run was not stopped cleanly, and its last writes are on the log nodes {}; run it once "
                      "more with the same --base-port, --followers and --log-nodes",
                      fmt::join(root->generation.members, ", "));
  }

  // Earlier addresses led to the same directories, which the primary now erases or which are no longer needed.
  [[nodiscard]] Status configure_log(const client::Connector& connector) const {
    const auto settings = LogSettings::open({.url = store_url_}, connector, kLogSwitchTimeout);
    FSTORE_RETURN_IF_ERROR(settings);
    const Result<std::vector<std::string>> former_addresses =
        (*settings)->set_log_nodes(list_addresses(Role::kLogNode));
    FSTORE_RETURN_IF_ERROR(former_addresses);
    std::error_code error;
    for (size_t index = options_.log_node_count; std::filesystem::exists(get_log_directory(index)) && !error; ++index) {
      std::filesystem::remove_all(get_log_directory(index), error);
    }
    if (error)
      return make_error(ErrorCode::kUnavailable, "cannot remove an unused log node's directory: {}", error.message());
    return former_addresses->empty() ? Status() : (*settings)->forget_log_nodes(*former_addresses);
  }

  void add_router() {
    const size_t port = options_.router_port ? *options_.router_port : choose_router_port(options_.base_port);
    if (port == 0) return;
    std::vector<std::string> arguments{"router", "--threads", std::to_string(options_.thread_count), "--nodes"};
    for (const Member& node : std::span(members_).subspan(1, 1 + options_.follower_count))
      arguments.push_back(node.address);
    SecurityOptions security = options_.security;
    security.users_path.clear();
    append_security_arguments(security, arguments);
    add_member(Role::kRouter, "router", std::move(arguments), port);
  }

  void add_member(Role role, std::string name, std::vector<std::string> arguments,
                  std::optional<size_t> port = std::nullopt) {
    std::string address = format_address(port.value_or(options_.base_port + members_.size()));
    arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
    arguments.insert(arguments.end(), {"--listen", address});
    members_.push_back({role, std::move(name), std::move(address), std::move(arguments)});
  }

  [[nodiscard]] std::filesystem::path get_path(const Member& member, std::string_view extension) const {
    return options_.data_directory / fmt::format("{}.{}", member.name, extension);
  }

  void remove_pid_file(const Member& member) const { unlink(get_path(member, "pid").c_str()); }

  Status start_members(Role role, const client::Connector& connector, TimePoint deadline) {
    for (Member& member : members_) {
      if (member.role != role) continue;
      auto process = ChildProcess::start(member.arguments, get_path(member, "log"));
      FSTORE_RETURN_IF_ERROR(process);
      const pid_t pid = member.process.emplace(std::move(*process)).get_pid();
      if (!(std::ofstream(get_path(member, "pid")) << pid << '\n' << std::flush)) {
        return make_error(ErrorCode::kUnavailable, "cannot write {}", get_path(member, "pid").string());
      }
    }
    for (const Member& member : members_) {
      while (member.role == role && !is_stop_requested_) {
        const Result<bool> is_ready = is_serving(member, connector);
        FSTORE_RETURN_IF_ERROR(is_ready);
        if (*is_ready) break;
        wait_for_signal(kStartupPollInterval);
        FSTORE_RETURN_IF_ERROR(check_no_member_exited());
        if (BootClock::now() < deadline) continue;
        return make_error(ErrorCode::kUnavailable, "{} is not serving after --startup-timeout {}; {}", member.name,
                          format_duration(options_.startup_timeout), read_log_tail(get_path(member, "log")));
      }
    }
    return {};
  }

  Status check_no_member_exited() {
    for (Member& member : members_) {
      if (const auto outcome = member.process ? member.process->poll_exit() : std::nullopt) {
        return make_error(ErrorCode::kUnavailable, "{} {} during startup; {}", member.name, *outcome,
                          read_log_tail(get_path(member, "log")));
      }
    }
    return {};
  }

  void print_ready_line() const {
    fmt::print("ready store={} primary={} followers={}\n", store_url_, members_[1].address,
               fmt::join(list_addresses(Role::kFollower), ","));
    if (members_.back().role == Role::kRouter) fmt::print("router={}\n", members_.back().address);
    (void)std::fflush(stdout);
  }

  // A child that ends is not restarted and does not affect the others, so that failures can be tested manually.
  Status supervise_members() {
    size_t running_count = members_.size();
    while (!is_stop_requested_) {
      for (Member& member : members_) {
        const auto outcome = member.process ? member.process->poll_exit() : std::nullopt;
        if (!outcome) continue;
        remove_pid_file(member);
        spdlog::warn("{} {} (log: {}); to restart it: {}", member.name, *outcome, get_path(member, "log").string(),
                     fmt::join(member.arguments, " "));
        if (--running_count == 0) return make_error(ErrorCode::kUnavailable, "every child process has ended");
      }
      wait_for_signal(1h);
    }
    return {};
  }

  void wait_for_signal(Duration timeout) {
    const timespec interval{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    const int signal_number = sigtimedwait(&signals_, nullptr, &interval);
    if (signal_number > 0 && signal_number != SIGCHLD) is_stop_requested_ = true;
  }

  const LocalClusterOptions& options_;
  std::string store_url_;
  std::vector<Member> members_;  // The page store, the primary, the followers, the log nodes, the router.
  sigset_t signals_{};
  bool is_stop_requested_ = false;
};

}  // namespace

size_t compute_default_memory_cache(size_t machine_memory_bytes, size_t node_count) {
  return std::clamp(machine_memory_bytes / 2 / node_count / kMiB * kMiB, 16 * kMiB, 4 * kGiB);
}

Status run_local_cluster(const LocalClusterOptions& options) {
  if (options.base_port + 1 + options.follower_count + options.log_node_count > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "--base-port {} with --followers {} needs a port above 65535",
                      options.base_port, options.follower_count);
  }
  const auto lock = lock_data_directory(options.data_directory);
  FSTORE_RETURN_IF_ERROR(lock);
  LocalCluster cluster(options);
  Status status = cluster.run();
  cluster.stop();
  return status;
}

}  // namespace fstore
