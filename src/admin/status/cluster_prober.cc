#include "admin/status/cluster_prober.h"

#include <absl/strings/numbers.h>

#include <charconv>

#include "admin/inspect/stored_database.h"
#include "storage/metadata/stored_nodes.h"

namespace fstore::monitoring {
namespace {

constexpr Duration kSilentNodeLifetime = 5min;
constexpr size_t kMaxNodeCount = 1024;

std::set<std::string> list_named_addresses(const NodeSample& node) {
  std::set<std::string> addresses{node.get_text("primary_address").value_or("")};
  for (const auto& [address, follower] : node.get_followers()) addresses.insert(address);
  return addresses;
}

// A node that was probed under a second name stays only under its advertised address.
void remove_aliases(std::map<std::string, NodeSample>& nodes) {
  std::erase_if(nodes, [&](const auto& entry) {
    const auto advertised = nodes.find(entry.second.get_text("advertised_address").value_or(entry.first));
    return advertised != nodes.end() && advertised->first != entry.first &&
           advertised->second.get_text("advertised_address") == advertised->first &&
           advertised->second.get_text("process_id") == entry.second.get_text("process_id");
  });
}

bool has_database_id(const NodeSample& node, const Root& root) {
  return node.get_text("database_id") == fmt::format("{:016x}", root.database_id);
}

// Discards what a primary that uses another store and its followers have reported.
void discard_copies(std::map<std::string, NodeSample>& nodes) {
  std::set<std::string> primary_ids;
  for (const auto& [address, node] : nodes) {
    if (node.uses_same_store == false) primary_ids.insert(node.get_text("primary_id").value_or(""));
  }
  primary_ids.erase("");
  for (auto& [address, node] : nodes) {
    if (node.uses_same_store != false && !primary_ids.contains(node.get_text("primary_id").value_or(""))) continue;
    node.info =
        make_error(ErrorCode::kPreconditionFailed,
                   "{} serves another database: it uses another store, of which this one may be a copy", address);
  }
}

}  // namespace

std::optional<std::string> NodeSample::get_text(std::string_view name) const {
  if (!info) return std::nullopt;
  const auto field = info->find(name);
  return field != info->end() ? std::optional(field->second) : std::nullopt;
}

std::optional<int64_t> NodeSample::get_number(std::string_view name) const {
  int64_t number = 0;
  return absl::SimpleAtoi(get_text(name).value_or(""), &number) ? std::optional(number) : std::nullopt;
}

std::map<std::string, std::string> NodeSample::get_fields_with_prefix(std::string_view prefix) const {
  std::map<std::string, std::string> fields;
  if (!info) return fields;
  for (const auto& [name, value] : *info) {
    if (name.starts_with(prefix)) fields.emplace(name.substr(prefix.size()), value);
  }
  return fields;
}

std::map<std::string, FollowerSample> NodeSample::get_followers() const {
  constexpr std::string_view kAddressLabel = ",address=";
  constexpr std::string_view kFormatLabel = ",format=";
  std::map<std::string, FollowerSample> followers;
  for (size_t index = 0; const std::optional<std::string> field = get_text(fmt::format("follower{}", index)); ++index) {
    if (const size_t offset = field->find(kAddressLabel); offset != std::string::npos) {
      FollowerSample& follower = followers[field->substr(offset + kAddressLabel.size())];
      follower.is_connected = field->starts_with("connected=1");
      if (const size_t format_offset = field->find(kFormatLabel); format_offset < offset) {
        std::from_chars(field->data() + format_offset + kFormatLabel.size(), field->data() + offset,
                        follower.newest_stored_format);
      }
    }
  }
  return followers;
}

const NodeSample* ClusterSample::find_primary() const {
  const auto entry = root ? nodes.find(root->primary_address) : nodes.end();
  if (entry == nodes.end() || entry->second.get_text("role") != "primary") return nullptr;
  return has_database_id(entry->second, *root) ? &entry->second : nullptr;
}

ClusterSample ClusterProber::read_root() {
  ClusterSample sample{runner_.run_task(inspect::read_root(store_))};
  if (!sample.root) return sample;
  // The id that the nodes report.
  sample.root->database_id = sample.root->get_public_id(store_.get_location());
  if (sample.root->is_duplicate_at(store_.get_location())) {
    sample.root->log_nodes = {};
    sample.root->generation = {};
  }
  return sample;
}

std::future<LogNodeInfos> ClusterProber::probe_log_nodes(const ClusterSample& sample) const {
  std::vector<std::string> addresses;
  if (sample.root) addresses = list_log_node_addresses(*sample.root, store_.get_location());
  const std::launch policy = addresses.empty() ? std::launch::deferred : std::launch::async;
  return std::async(policy, fetch_log_node_infos, std::move(addresses), timeout_, connector_);
}

ClusterSample ClusterProber::take_log_sample() {
  ClusterSample sample = read_root();
  std::future<LogNodeInfos> log_nodes = probe_log_nodes(sample);
  if (sample.root && !sample.root->primary_address.empty()) {
    sample.nodes.emplace(sample.root->primary_address, probe_node(sample.root->primary_address, sample.root));
  }
  discard_copies(sample.nodes);
  sample.log_nodes = log_nodes.get();
  return sample;
}

ClusterSample ClusterProber::take_sample() {
  ClusterSample sample = read_root();
  std::future<LogNodeInfos> log_nodes = probe_log_nodes(sample);
  std::set<std::string> addresses = fixed_addresses_;
  if (sample.root) addresses.insert(sample.root->primary_address);
  std::erase_if(last_answer_times_,
                [](const auto& entry) { return BootClock::now() - entry.second > kSilentNodeLifetime; });
  for (const auto& [address, time] : last_answer_times_) addresses.insert(address);
  probe_nodes(std::move(addresses), sample);
  const std::set<std::string> stored_addresses = list_stored_addresses(sample);
  probe_nodes(stored_addresses, sample);
  remove_aliases(sample.nodes);
  discard_copies(sample.nodes);
  // A duplicated prefix has the list of the original.
  std::erase_if(sample.nodes, [&](const auto& entry) {
    const auto is_served = [&](const CopyOrigin& origin) {
      return entry.second.get_text("database_id") == fmt::format("{:016x}", origin.database_id);
    };
    const bool is_of_original =
        stored_addresses.contains(entry.first) && (has_error_code(entry.second.info, ErrorCode::kPreconditionFailed) ||
                                                   std::ranges::any_of(sample.root->origins, is_served));
    if (is_of_original) last_answer_times_.erase(entry.first);
    return is_of_original;
  });
  sample.log_nodes = log_nodes.get();
  return sample;
}

ClusterSample ClusterProber::take_sample_without_stopped_nodes() {
  ClusterSample sample = take_sample();
  const NodeSample* primary = sample.find_primary();
  // A list without the primary is lost or not current.
  if (primary == nullptr || !sample.recorded_addresses.contains(sample.root->primary_address)) return sample;
  const std::map<std::string, FollowerSample> followers = primary->get_followers();
  std::erase_if(sample.nodes, [&](const auto& entry) {
    const auto follower = followers.find(entry.first);
    return has_error_code(entry.second.info, ErrorCode::kUnavailable) && !fixed_addresses_.contains(entry.first) &&
           !sample.recorded_addresses.contains(entry.first) &&
           (follower == followers.end() || !follower->second.is_connected);
  });
  return sample;
}

std::set<std::string> ClusterProber::list_stored_addresses(ClusterSample& sample) {
  const auto primary = sample.root ? sample.nodes.find(sample.root->primary_address) : sample.nodes.end();
  // Without a primary, nothing keeps the list current.
  if (primary == sample.nodes.end() || primary->second.get_text("role") != "primary") return {};
  const Result<StoredNodes> stored = runner_.run_task(read_stored_nodes(store_));
  sample.node_list_status = stored.map([](const StoredNodes&) {});
  std::set<std::string> addresses;
  for (const StoredNodes::Entry& entry : stored.value_or(StoredNodes()).entries) {
    if (entry.is_absent) continue;
    sample.recorded_addresses.insert(entry.address);
    if (!sample.nodes.contains(entry.address)) addresses.insert(entry.address);
  }
  return addresses;
}

void ClusterProber::probe_nodes(std::set<std::string> addresses, ClusterSample& sample) {
  while (!addresses.empty()) {
    std::map<std::string, std::future<NodeSample>> probes;
    for (const std::string& address : std::exchange(addresses, {})) {
      if (address.empty() || sample.nodes.contains(address) || sample.nodes.size() + probes.size() == kMaxNodeCount)
        continue;
      probes.emplace(address,
                     std::async(std::launch::async, &ClusterProber::probe_node, this, address, std::cref(sample.root)));
    }
    for (auto& [address, probe] : probes) {
      const NodeSample& node = sample.nodes.emplace(address, probe.get()).first->second;
      if (node.info) last_answer_times_[address] = node.time;
      const bool is_foreign = sample.root && (!has_database_id(node, *sample.root) || node.uses_same_store == false);
      if (!is_foreign) addresses.merge(list_named_addresses(node));
    }
  }
}

NodeSample ClusterProber::probe_node(const std::string& address, const Result<Root>& root) {
  Result<client::BlockingClient> connection = client::BlockingClient::connect(address, timeout_, connector_);
  NodeSample node{connection.and_then(&client::BlockingClient::fetch_info), BootClock::now()};
  if (root && (has_database_id(node, *root) || root->is_duplicate_at(store_.get_location())) &&
      (address == root->primary_address || node.get_text("role") == "primary")) {
    node.uses_same_store = verifier_.verify_node(*connection);
  }
  return node;
}

}  // namespace fstore::monitoring
