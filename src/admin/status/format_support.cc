#include "admin/status/format_support.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cerrno>

#include "runtime/metrics/logging.h"

namespace fstore::monitoring {

Status check_format_support(const ClusterSample& sample, StoredFormat format,
                            std::span<const std::string> required_addresses) {
  const Root& root = *sample.root;
  const auto is_member = [&](const NodeSample& node) {
    return node.get_text("database_id") == fmt::format("{:016x}", root.database_id);
  };
  const auto primary = sample.nodes.find(root.primary_address);
  if (primary == sample.nodes.end() || !is_member(primary->second) || primary->second.get_text("role") != "primary" ||
      primary->second.get_number("term") != root.term) {
    return make_error(ErrorCode::kUnavailable,
                      "only the primary knows the members, and it does not report them; see `fstore status`");
  }
  if (const Result<bool>& uses_same_store = primary->second.uses_same_store; !uses_same_store) {
    return make_error(uses_same_store.error().code, "cannot verify that the primary uses this store: {}",
                      uses_same_store.error().message);
  }

  // A paused or partitioned process does not answer either, so only a refused connection shows that none runs.
  const auto may_be_running = [&](const std::string& address) {
    const auto node = sample.nodes.find(address);
    return node == sample.nodes.end() ||
           (!node->second.info && !node->second.info.error().message.ends_with(describe_errno(ECONNREFUSED)) &&
            node->second.info.error().code != ErrorCode::kPreconditionFailed);
  };
  // A node's own report is newer than the primary's, which may be of the process that had the address before.
  std::map<std::string, int64_t> newest_formats;
  for (const auto& [address, follower] : primary->second.get_followers()) {
    if (follower.is_connected || may_be_running(address)) newest_formats[address] = follower.newest_stored_format;
  }
  for (const auto& [address, node] : sample.nodes) {
    if (is_member(node)) newest_formats[address] = node.get_number("newest_stored_format").value_or(1);
  }
  std::vector<std::string> outdated_addresses;
  for (const auto& [address, newest_format] : newest_formats) {
    if (newest_format < fmt::underlying(format)) outdated_addresses.push_back(escape_unprintable(address));
  }
  if (!outdated_addresses.empty()) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "stored format {} needs a newer fstore on {}; upgrade or stop those nodes first",
                      fmt::underlying(format), fmt::join(outdated_addresses, ", "));
  }
  // The primary does not list a node that has been silent since before its term. The object `nodes` has its address
  // for NodeRecorder::kAbsenceTimeout, but not its version.
  for (const auto& [address, node] : sample.nodes) {
    if (newest_formats.contains(address) || !may_be_running(address)) continue;
    if (std::ranges::find(required_addresses, address) != required_addresses.end()) {
      return make_error(ErrorCode::kPreconditionFailed, "cannot tell which fstore runs on --node {}: {}", address,
                        node.info.error().message);
    }
    return make_error(
        ErrorCode::kPreconditionFailed,
        "cannot tell which fstore runs on {}: {}; resume or stop that node, or wait until `fstore status` "
        "no longer lists it (about 5 minutes)",
        escape_unprintable(address), escape_unprintable(node.info.error().message));
  }
  if (!sample.node_list_status) {
    return make_error(ErrorCode::kUnavailable, "cannot read the list of nodes: {}",
                      sample.node_list_status.error().message);
  }
  return {};
}

}  // namespace fstore::monitoring
