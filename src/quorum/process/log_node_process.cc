#include "quorum/process/log_node_process.h"

#include <spdlog/spdlog.h>

#include "quorum/process/login_handshake.h"

namespace fstore::quorum {
namespace {

// Each node has one or two.
constexpr size_t kMaxConnectionCount = 4096;
// For the TLS handshake, and then for the login.
constexpr Duration kHandshakeTimeout = 10s;
// The kernel runs each asynchronous sync on the submitting CPU, which must not count as contention.
constexpr int kToleratedDelayPercent = 30;
constexpr Duration kFileCheckInterval = 100ms;

}  // namespace

LogNodeProcess::LogNodeProcess(MemberOptions options, std::unique_ptr<FileLogDisk> disk, NodeSecurity& security,
                               FileDescriptor listener, MetricsListener metrics_listener, Duration busy_poll_time)
    : security_(security), disk_(std::move(disk)), member_(std::move(options), *disk_) {
  disk_->attach_loop(loop_);
  monitoring_.emplace(std::move(metrics_listener), loop_, static_cast<Endpoints&>(*this));
  loop_.post([this, socket = std::move(listener)]() mutable { tasks_.spawn(run_member(std::move(socket))); });
  if (busy_poll_time > 0s)
    loop_.post([this, busy_poll_time] { loop_.enable_busy_polling(busy_poll_time, kToleratedDelayPercent); });
  loop_.start_thread("log-node");
}

LogNodeProcess::~LogNodeProcess() {
  monitoring_->stop();
  loop_.stop();
  listener_.reset();
  disk_.reset();
}

Task<> LogNodeProcess::run_member(FileDescriptor listener) {
  if (const Status status = co_await member_.open_disk(); !status) co_return fatal_error_.set_value(status.error());
  const auto add_connection = [this](size_t /*thread_index*/, Socket socket) {
    ++connection_count_;
    loop_.post([this, socket = std::move(socket)]() mutable { tasks_.spawn(serve_socket(std::move(socket))); });
  };
  listener_.emplace(
      std::move(listener), loop_,
      Listener::Options{1, std::min(kMaxConnectionCount, count_available_descriptors()), &security_, kHandshakeTimeout,
                        rejected_connection_count_, failed_handshake_count_,
                        [this] { return connection_count_.load(); }, add_connection, &anonymous_connections_});
  spdlog::info("serving disk {:016x}", member_.describe_member().disk_id);
  Future<Error> failure = member_.get_file().get_failure();
  for (Future<Status> check = disk_->check_file();;) {
    co_await failure.wait_until_ready(get_current_time() + kFileCheckInterval);
    if (failure.is_ready()) co_return fatal_error_.set_value(failure.take_value());
    if (!check.is_ready()) continue;
    if (const Status status = check.take_value(); !status) co_return fatal_error_.set_value(status.error());
    check = disk_->check_file();
  }
}

Task<> LogNodeProcess::serve_socket(Socket socket) {
  std::unique_ptr<Channel> channel = co_await accept_channel(
      loop_, std::move(socket), security_.get_authenticator(), anonymous_connections_, [this] { return format_info(); },
      get_current_time() + kHandshakeTimeout);
  if (channel) co_await member_.serve_channel(std::move(channel));
  --connection_count_;
}

std::string LogNodeProcess::format_info() const {
  const Description description = member_.describe_member();
  std::string text = fmt::format(
      "# Server\r\nfstore_version:{}\r\nrole:log-node\r\ninstance_id:{:016x}\r\nmachine_id:{:016x}\r\nzone:{}\r\n"
      "# Log\r\ndisk_id:{:016x}\r\ncapacity_bytes:{}\r\nused_bytes:{}\r\nfull:{:d}\r\nsync_duration:{}\r\n",
      FSTORE_VERSION, description.process_id, description.machine_id, description.zone, description.disk_id,
      description.capacity_bytes, description.used_bytes, member_.get_file().is_full(),
      format_histogram(member_.get_file().get_sync_durations()));
  for (size_t index = 0; const GenerationState& state : description.generations) {
    text += fmt::format(
        "generation{}:database_id={:016x},term={},nonce={:016x},address_hash={:016x},status={},first_index={},"
        "end_index={}\r\n",
        index++, state.id.database_id, state.id.term, state.id.nonce, state.id.address_hash,
        get_status_name(state.status), state.first_index, state.end_index);
  }
  return text;
}

std::vector<Metric> LogNodeProcess::collect_metrics() {
  const Description description = member_.describe_member();
  const auto make_metric = [](std::string_view name, std::string_view help, auto value) {
    return Metric{fmt::format("fstore_log_node_{}", name), help, static_cast<double>(value)};
  };
  std::vector<Metric> metrics = {
      {"fstore_log_node_sync_duration_seconds", "Time to write and sync a frame",
       member_.get_file().get_sync_durations()},
      make_metric("capacity_bytes", "Size up to which the log file grows", description.capacity_bytes),
      make_metric("used_bytes", "Part of the log file that is not free", description.used_bytes),
      make_metric("full", "1 while a batch waits for space", member_.get_file().is_full()),
      make_metric("connections", "Open connections", connection_count_.load()),
      make_metric("rejected_connections_total", "Connections over the limit", rejected_connection_count_.load()),
      make_metric("failed_handshakes_total", "Failed TLS handshakes", failed_handshake_count_.load())};
  // A node has these two under the same names, so one alert covers both.
  const std::optional<TlsContext> tls = security_.get_tls_context();
  metrics.push_back({"fstore_tls_certificate_expiry_timestamp_seconds", "Expiry of the certificate; 0 without TLS",
                     static_cast<double>(tls ? tls->get_expiry_time().time_since_epoch() / 1s : 0)});
  metrics.push_back({"fstore_security_files_valid", "0 while a changed users file or certificate is invalid",
                     security_.is_current() ? 1.0 : 0.0});
  for (const GenerationStatus status :
       {GenerationStatus::kOpen, GenerationStatus::kSealed, GenerationStatus::kRestarted}) {
    metrics.push_back(make_metric("generations", "Generations on the disk",
                                  std::ranges::count(description.generations, status, &GenerationState::status)));
    metrics.back().labels.emplace_back("status", get_status_name(status));
  }
  return metrics;
}

HttpResponse LogNodeProcess::answer_health() { return make_text_response(200, "ok"); }

HttpResponse LogNodeProcess::answer_readiness(const HttpFields& query) {
  if (!query.empty()) return make_text_response(400, "a log node takes no parameters");
  return listener_ ? make_text_response(200, "ready") : make_text_response(503, "reading the log file");
}

}  // namespace fstore::quorum
