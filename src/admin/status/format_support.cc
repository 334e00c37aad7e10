#include "admin/status/format_support.h"

#include <fmt/ranges.h>

#include "runtime/metrics/logging.h"

namespace fstore::monitoring {

Status check_format_support(const ClusterSample& sample, StoredFormat format) {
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

  // A node's own report is newer than the primary's, which may be of the process that had the address before.
  std::map<std::string, int64_t> newest_formats;
  for (const auto& [address, follower] : primary->second.get_followers()) {
    if (follower.is_connected) newest_formats[address] = follower.newest_stored_format;
  }
  for (const auto& [address, node] : sample.nodes) {
    // Version 0.1.0 lacks the field.
    if (is_member(node)) newest_formats[address] = node.get_number("newest_stored_format").value_or(1);
  }
  std::vector<std::string> outdated_addresses;
  for (const auto& [address, newest_format] : newest_formats) {
    if (newest_format < fmt::underlying(format)) outdated_addresses.push_back(escape_unprintable(address));
  }
  if (outdated_addresses.empty()) return {};
  return make_error(ErrorCode::kPreconditionFailed,
                    "stored format {} needs a newer fstore on {}; upgrade or stop those nodes first",
                    fmt::underlying(format), fmt::join(outdated_addresses, ", "));
}

}  // namespace fstore::monitoring
