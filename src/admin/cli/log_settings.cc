#include "admin/cli/log_settings.h"

#include <poll.h>

#include <algorithm>
#include <thread>

#include "admin/cli/root_update.h"
#include "admin/cli/units.h"
#include "admin/inspect/stored_database.h"
#include "runtime/base/address.h"

namespace fstore {
namespace {

constexpr Duration kMaxRequestTimeout = 2s;
constexpr Duration kPollInterval = 50ms;
// Above the interval at which a primary repeats its deletions.
constexpr Duration kErasureTimeout = 7s;

bool contains(const std::vector<std::string>& addresses, const std::string& address) {
  return std::ranges::count(addresses, address) > 0;
}

Task<Status> change_root(RootTracker& roots, absl::FunctionRef<Status(Root&)> change) {
  for (Backoff backoff;; co_await backoff.sleep()) {
    Result<StoredRoot> current = co_await roots.read_root();
    if (has_error_code(current, ErrorCode::kUnavailable)) continue;
    FSTORE_CO_RETURN_IF_ERROR(current);
    Root root = current->root;
    FSTORE_CO_RETURN_IF_ERROR(change(root));
    if (root.log_nodes == current->root.log_nodes && root.generation == current->root.generation) co_return Status();
    if (co_await roots.replace_root(std::move(*current), std::move(root))) co_return Status();
  }
}

// True if a listed address leads to the same process, as after a change from IP addresses to host names.
bool is_listed(const monitoring::ClusterSample& sample, const LogNodeInfo& info) {
  return std::ranges::any_of(sample.root->log_nodes.addresses, [&](const std::string& address) {
    const Result<LogNodeInfo>& listed = sample.log_nodes.at(address);
    return listed && listed->description.process_id == info.description.process_id;
  });
}

// True if a process accepts a connection at `address`, and neither answers nor closes it within `timeout`.
bool is_unresponsive(const std::string& address, Duration timeout) {
  // Without TLS or a login, since a refusal is an answer too.
  constexpr std::string_view kRequest = "*1\r\n$4\r\nPING\r\n";
  Result<Socket> socket = resolve_address(address).and_then(
      [](const SocketAddress& resolved) { return client::Connector().open_socket(resolved); });
  if (!socket) return false;
  const auto wait_for_event = [&](int16_t event) {
    pollfd request{socket->get_descriptor(), event, 0};
    return poll(&request, 1, static_cast<int>(to_milliseconds(timeout))) > 0;
  };
  return wait_for_event(POLLOUT) && !socket->send_bytes(kRequest).is_failed() && !wait_for_event(POLLIN);
}

// Returns why writes do not commit as `addresses` asks, or nothing if they do.
std::optional<std::string> find_obstacle(const monitoring::ClusterSample& sample,
                                         const std::vector<std::string>& addresses) {
  if (!sample.root) return sample.root.error().message;
  const LogGeneration& generation = sample.root->generation;
  if (addresses.empty() && !generation.is_open()) return std::nullopt;
  const monitoring::NodeSample* primary = sample.find_primary();
  if (primary == nullptr) return "there is no primary";
  const auto is_working = [&](const std::string& address) {
    const Result<LogNodeInfo>& info = sample.log_nodes.at(address);
    return contains(addresses, address) && info &&
           info->get_state(sample.root->database_id, generation, address).status == quorum::GenerationStatus::kOpen;
  };
  if (std::cmp_equal(std::ranges::count_if(generation.members, is_working), quorum::kMemberCount)) return std::nullopt;
  const std::string error = primary->get_text("log_error").value_or("");
  return error.empty() ? "the primary has not switched; see its log" : "the primary reports: " + error;
}

}  // namespace

Result<std::unique_ptr<LogSettings>> LogSettings::open(S3Options store, client::Connector connector, Duration timeout) {
  std::unique_ptr<LogSettings> settings(new LogSettings(std::move(connector), timeout));
  store.request_timeout = std::min(timeout, kMaxRequestTimeout);
  Result<std::unique_ptr<ObjectStore>> opened = open_s3_store(store);
  FSTORE_RETURN_IF_ERROR(opened);
  settings->store_ = std::move(*opened);
  settings->prober_.emplace(settings->runner_, *settings->store_, settings->connector_, std::vector<std::string>(),
                            store.request_timeout);
  return settings;
}

Status LogSettings::update_root(absl::FunctionRef<Status(Root&)> change) {
  const auto change_original = [&](Root& root) -> Status {
    if (!root.is_duplicate_at(store_->get_location())) return change(root);
    return make_error(
        ErrorCode::kPreconditionFailed,
        "this prefix is a duplicate, and its log nodes belong to the original; start a primary on it first");
  };
  return runner_.run_task(update_root_setting(*store_, "log's settings", timeout_,
                                              [&](RootTracker& roots) { return change_root(roots, change_original); }));
}

Status LogSettings::check_new_log_nodes(const std::vector<std::string>& addresses) const {
  if (addresses.size() < quorum::kMemberCount) {
    return make_error(ErrorCode::kInvalidArgument, "--nodes needs at least {} log nodes, but has {}",
                      quorum::kMemberCount, addresses.size());
  }
  // The timeout is long, since a log node that has just started reads its whole disk before it answers.
  const LogNodeInfos infos = fetch_log_node_infos(addresses, timeout_, connector_);
  for (const auto& [address, info] : infos) FSTORE_RETURN_IF_ERROR(info);
  return check_failure_domains(infos, addresses);
}

Result<std::vector<std::string>> LogSettings::set_log_nodes(const std::vector<std::string>& addresses) {
  if (const Result<Root> root = runner_.run_task(inspect::read_root(*store_));
      has_error_code(root, ErrorCode::kInvalidArgument)) {
    return tl::unexpected(root.error());
  }
  if (!addresses.empty()) FSTORE_RETURN_IF_ERROR(check_new_log_nodes(addresses));
  FSTORE_RETURN_IF_ERROR(update_root([&](Root& root) -> Status {
    if (!addresses.empty() && root.stored_format < StoredFormat::k5) {
      return make_error(ErrorCode::kUnsupported,
                        "log nodes need stored format 5, but the database has {}; run fstore upgrade",
                        fmt::underlying(root.stored_format));
    }
    std::vector<std::string> former_addresses = list_log_node_addresses(root, store_->get_location());
    std::erase_if(former_addresses, [&](const std::string& address) { return contains(addresses, address); });
    root.log_nodes = {addresses, std::move(former_addresses)};
    return {};
  }));
  FSTORE_RETURN_IF_ERROR(wait_for_switch(addresses));
  return forget_erased_log_nodes();
}

Status LogSettings::wait_for_switch(const std::vector<std::string>& addresses) {
  for (const TimePoint deadline = BootClock::now() + timeout_;; std::this_thread::sleep_for(kPollInterval)) {
    const monitoring::ClusterSample sample = prober_->take_log_sample();
    if (sample.root && sample.root->log_nodes.addresses != addresses) {
      return make_error(ErrorCode::kPreconditionFailed, "another command has changed the log nodes meanwhile");
    }
    const std::optional<std::string> obstacle = find_obstacle(sample, addresses);
    if (!obstacle) return {};
    if (BootClock::now() < deadline) continue;
    return make_error(ErrorCode::kUnavailable, "the setting is stored, but has not taken effect within {}: {}",
                      format_duration(timeout_), *obstacle);
  }
}

Result<std::vector<std::string>> LogSettings::forget_erased_log_nodes() {
  for (const TimePoint deadline = BootClock::now() + kErasureTimeout;; std::this_thread::sleep_for(kPollInterval)) {
    const monitoring::ClusterSample sample = prober_->take_log_sample();
    FSTORE_RETURN_IF_ERROR(sample.root);
    std::vector<std::string> erased_addresses;
    std::vector<std::string> other_addresses;
    bool is_erasing = false;
    for (const std::string& address : sample.root->log_nodes.former_addresses) {
      const Result<LogNodeInfo>& info = sample.log_nodes.at(address);
      const bool is_erased =
          info && (info->list_generations(sample.root->database_id).empty() || is_listed(sample, *info));
      (is_erased ? erased_addresses : other_addresses).push_back(address);
      is_erasing |= info && !is_erased;
    }
    if (is_erasing && sample.find_primary() != nullptr && BootClock::now() < deadline) continue;
    if (!erased_addresses.empty()) FSTORE_RETURN_IF_ERROR(forget_log_nodes(erased_addresses));
    return other_addresses;
  }
}

Status LogSettings::forget_log_nodes(const std::vector<std::string>& addresses) {
  return update_root([&](Root& root) -> Status {
    for (const std::string& address : addresses) {
      if (contains(root.log_nodes.addresses, address) || contains(root.generation.members, address)) {
        return make_error(ErrorCode::kPreconditionFailed, "the log node {} is in use; remove it with --nodes first",
                          address);
      }
      std::erase(root.log_nodes.former_addresses, address);
    }
    return {};
  });
}

Result<monitoring::ClusterSample> LogSettings::accept_data_loss() {
  monitoring::ClusterSample sample = prober_->take_log_sample();
  FSTORE_RETURN_IF_ERROR(sample.root);
  if (!sample.root->generation.is_open()) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "the store has every acknowledged write, so there is nothing to recover");
  }
  if (const auto node = sample.nodes.find(sample.root->primary_address);
      node != sample.nodes.end() && has_error_code(node->second.info, ErrorCode::kPermissionDenied)) {
    return make_error(ErrorCode::kPermissionDenied, "cannot tell whether the primary runs: {}",
                      node->second.info.error().message);
  }
  if (sample.find_primary() != nullptr) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "the primary at {} runs, and needs no log node to keep every write",
                      sample.root->primary_address);
  }
  const Duration probe_timeout = std::min(timeout_, kMaxRequestTimeout);
  if (is_unresponsive(sample.root->primary_address, probe_timeout)) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "the primary at {} accepts connections but does not answer, so it may acknowledge further "
                      "writes; stop that process first",
                      sample.root->primary_address);
  }
  for (const std::string& address : sample.root->generation.members) {
    if (sample.log_nodes.at(address) || !is_unresponsive(address, timeout_)) continue;
    return make_error(ErrorCode::kPreconditionFailed,
                      "the log node {} accepts connections but has not answered within {}; wait until it has read its "
                      "file, or stop that process if its disk is lost",
                      address, format_duration(timeout_));
  }
  FSTORE_RETURN_IF_ERROR(update_root([&](Root& root) -> Status {
    if (root.generation.serial == sample.root->generation.serial) root.generation.is_loss_accepted = true;
    return {};
  }));
  return sample;
}

}  // namespace fstore
