#include "admin/purge/node_purger.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "cluster/membership/member_registry.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::purge {
namespace {

constexpr Duration kNodeTimeout = 10s;
// A node that has answered gets this long to restart, or to recover from an error.
constexpr Duration kRecoveryTimeout = 30s;

std::string encode_request(const PurgeRequest& request) {
  const std::vector<std::string> arguments = make_purge_command(request);
  std::string command;
  client::append_command(command, std::vector<std::string_view>(arguments.begin(), arguments.end()));
  return command;
}

// Returns true once the erasure is finished.
Result<bool> poll_erasure(client::BlockingClient& connection, uint64_t checkpoint_id) {
  Result<bool> is_finished;
  const std::string command = encode_request({PurgeStep::kCache, checkpoint_id});
  FSTORE_RETURN_IF_ERROR(connection.execute_commands(command, 1, [&](client::Reply reply) {
    const std::string_view code = client::get_error_code(reply);
    is_finished = reply.size() == 2 && reply[1].integer == 1;
    if (code.empty()) return;
    is_finished = make_error(code == "UNAVAILABLE" ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                             "it replied {}", reply[0].text);
  }));
  return is_finished;
}

uint64_t parse_disk_id(const monitoring::NodeSample& node) {
  uint64_t id = 0;
  return absl::SimpleHexAtoi(node.get_text("cache_disk_id").value_or(""), &id) ? id : 0;
}

// A node that has just started learns the id from the primary, which a standby lacks.
uint64_t wait_for_disk_id(client::BlockingClient& connection, Duration poll_interval) {
  for (const TimePoint deadline = BootClock::now() + kNodeTimeout;; std::this_thread::sleep_for(poll_interval)) {
    const monitoring::NodeSample node{connection.fetch_info()};
    if (!node.info || node.get_number("disk_cache_capacity_bytes") == 0 || node.get_number("follows_standby") == 1)
      return 0;
    if (const uint64_t id = parse_disk_id(node); id != 0 || BootClock::now() >= deadline) return id;
  }
}

}  // namespace

NodePurger::NodePurger(DatabaseClient& database, TaskRunner& runner, const std::vector<std::string>& addresses,
                       RewriteOptions options)
    : database_(database),
      options_(std::move(options)),
      prober_(runner, database.get_store(), database.get_connector(), addresses,
              std::min(kNodeTimeout, options_.timeout)),
      verifier_(runner, database.get_store(), StoreAccess::kRead) {}

Status NodePurger::find_nodes() {
  FSTORE_RETURN_IF_ERROR(send_to_primary({PurgeStep::kCatalog, 0}));
  const monitoring::ClusterSample sample = prober_.take_sample();
  FSTORE_RETURN_IF_ERROR(sample.root);
  may_have_unrecorded_disks_ = may_have_unrecorded_disks(*sample.root);
  for (const auto& [address, node] : sample.nodes) {
    if (address == sample.root->primary_address && node.info && !node.get_number("term")) {
      return make_error(ErrorCode::kPermissionDenied, "finding the followers requires the right 'monitor'");
    }
    addresses_.insert(address);
  }
  const Result<StoredNodes> nodes = read_nodes();
  FSTORE_RETURN_IF_ERROR(nodes);
  for (const StoredNodes::Entry& node : nodes->entries) {
    if (node.disk_id != 0 && !node.address.empty()) addresses_.insert(node.address);
  }
  return {};
}

Task<PurgeReply> NodePurger::call_primary(PurgeRequest request) { co_return send_to_primary(request); }

PurgeReply NodePurger::send_to_primary(const PurgeRequest& request) {
  Result<std::vector<PrimaryReply>> replies = database_.call_primary(encode_request(request), 1);
  // The client has repeated the request for its whole retry timeout.
  if (has_error_code(replies, ErrorCode::kUnavailable)) replies.error().code = ErrorCode::kPreconditionFailed;
  FSTORE_RETURN_IF_ERROR(replies);
  const PrimaryReply& reply = replies->front();
  if (!reply.error.empty()) return make_error(ErrorCode::kInvalidArgument, "the primary replied {}", reply.error);
  return std::vector<bool>(reply.integers.begin(), reply.integers.end());
}

Result<CacheSummary> NodePurger::erase_caches(uint64_t checkpoint_id,
                                              const std::set<std::string>& forgotten_addresses) {
  FSTORE_RETURN_IF_ERROR(find_nodes());
  ErasedDisks erased_disks;
  Result<CacheSummary> summary = erase_nodes(addresses_, checkpoint_id, erased_disks);
  FSTORE_RETURN_IF_ERROR(summary);
  Result<std::vector<uint64_t>> disk_ids = find_remaining_disks(erased_disks, forgotten_addresses, *summary);
  FSTORE_RETURN_IF_ERROR(disk_ids);
  PendingErasure pending{checkpoint_id, {}, std::move(*disk_ids)};
  for (const auto& [address, reason] : summary->failed_nodes) pending.addresses.push_back(address);
  // It is stored even without a node, because it also tells the copiers of standbys about the purge.
  FSTORE_RETURN_IF_ERROR(database_.retry_request([&] {
    return database_.wait_for_future(
        database_.get_store().put_object({std::string(kPendingErasureKey), share_bytes(encode_object(pending))}));
  }));
  return summary;
}

Result<CacheSummary> NodePurger::erase_standby_caches(const std::set<std::string>& addresses, uint64_t checkpoint_id) {
  ErasedDisks erased_disks;
  return erase_nodes(addresses, checkpoint_id, erased_disks);
}

Result<CacheSummary> NodePurger::erase_nodes(const std::set<std::string>& addresses, uint64_t checkpoint_id,
                                             ErasedDisks& erased_disks) {
  const Result<EtagsByKey> old_etags = read_hot_set_etags();
  FSTORE_RETURN_IF_ERROR(old_etags);
  spdlog::info("erasing the caches of {} nodes, once their snapshots have expired", addresses.size());
  std::map<std::string, std::future<Result<uint64_t>>> erasures;
  for (const std::string& address : addresses) {
    erasures.emplace(address, std::async(std::launch::async, &NodePurger::erase_node, this, address, checkpoint_id));
  }
  CacheSummary summary;
  std::map<std::string, bool> is_erased;  // By the key of the node's hot set.
  for (auto& [address, erasure] : erasures) {
    const Result<uint64_t> disk_id = erasure.get();
    is_erased[get_hot_set_key(address)] = disk_id.has_value();
    if (disk_id) {
      summary.erased_nodes.push_back(address);
      erased_disks[address] = *disk_id;
    } else {
      summary.failed_nodes[address] = disk_id.error().message;
    }
  }

  const Result<EtagsByKey> etags = read_hot_set_etags();
  FSTORE_RETURN_IF_ERROR(etags);
  for (const auto& [key, etag] : *etags) {
    if (etag.empty()) continue;  // An earlier purge has erased it.
    if (!is_erased.contains(key) && key != kHotSetKey) ++summary.unknown_hot_set_count;
    if (is_erased[key] && (!old_etags->contains(key) || old_etags->at(key) != etag)) continue;
    FSTORE_RETURN_IF_ERROR(
        database_.retry_request([&] { return database_.run_task(erase_hot_set(database_.get_store(), key)); }));
  }
  return summary;
}

Result<StoredNodes> NodePurger::read_nodes() {
  return database_.retry_request([&]() -> Result<StoredNodes> {
    Result<StoredNodes> nodes = database_.run_task(read_stored_nodes(database_.get_store()));
    FSTORE_RETURN_IF_ERROR(nodes);
    if (nodes->entries.empty())
      return make_error(ErrorCode::kUnavailable, "object '{}' is missing, and the primary has not written it",
                        kNodesKey);
    return nodes;
  });
}

Result<std::vector<uint64_t>> NodePurger::find_remaining_disks(const ErasedDisks& erased_disks,
                                                               const std::set<std::string>& forgotten_addresses,
                                                               CacheSummary& summary) {
  const Result<StoredNodes> nodes = read_nodes();
  FSTORE_RETURN_IF_ERROR(nodes);
  const auto is_erased = [&](const StoredNodes::Entry& node) {
    const auto erased = erased_disks.find(node.address);
    return erased != erased_disks.end() && erased->second == node.disk_id;
  };
  std::set<uint64_t> erased_ids;
  for (const auto& [address, id] : erased_disks) erased_ids.insert(id);
  std::vector<StoredNodes::Entry> obsolete_nodes;  // Their disks have been forgotten, or erased at another address.
  std::vector<uint64_t> remaining_ids;
  for (const StoredNodes::Entry& node : nodes->entries) {
    if (node.disk_id == 0 || is_erased(node)) continue;
    // A clone has the id of its original, so an erasure at another address proves nothing about an unreachable node.
    const bool has_moved =
        (node.address.empty() || (erased_disks.contains(node.address) && erased_disks.at(node.address) != 0)) &&
        erased_ids.contains(node.disk_id);
    const std::string name = node.address.empty() ? fmt::format("{:016x}", node.disk_id) : node.address;
    if (has_moved || forgotten_addresses.contains(name)) {
      obsolete_nodes.push_back(node);
      summary.failed_nodes.erase(node.address);
    } else {
      remaining_ids.push_back(node.disk_id);
      (node.address.empty() ? summary.remaining_disk_names : summary.remaining_disk_addresses).insert(name);
    }
  }
  for (const std::string& address : forgotten_addresses) summary.failed_nodes.erase(address);
  const bool has_unrecorded_disks =
      may_have_unrecorded_disks_ && std::ranges::count(nodes->forgotten_disk_ids, StoredNodes::kUnrecordedDisksId) == 0;
  const bool forgets_unrecorded_disks =
      has_unrecorded_disks && forgotten_addresses.contains(std::string(kUnrecordedDisksName));
  summary.may_have_unrecorded_disks = has_unrecorded_disks && !forgets_unrecorded_disks;
  const auto remove_nodes = [&](StoredNodes& stored) {
    if (forgets_unrecorded_disks) stored.forgotten_disk_ids.push_back(StoredNodes::kUnrecordedDisksId);
    for (const StoredNodes::Entry& obsolete : obsolete_nodes) {
      const auto is_obsolete = [&](const StoredNodes::Entry& node) {
        return node.address == obsolete.address && node.disk_id == obsolete.disk_id;
      };
      if (std::erase_if(stored.entries, is_obsolete) > 0) stored.forgotten_disk_ids.push_back(obsolete.disk_id);
    }
  };
  ObjectStore& store = database_.get_store();
  if (!obsolete_nodes.empty() || forgets_unrecorded_disks) {
    FSTORE_RETURN_IF_ERROR(
        database_.retry_request([&] { return database_.run_task(update_stored_nodes(store, remove_nodes)); }));
  }
  const Result<size_t> unknown_count = count_unknown_members(*nodes, erased_disks);
  FSTORE_RETURN_IF_ERROR(unknown_count);
  summary.unknown_member_count = *unknown_count;
  return remaining_ids;
}

Result<size_t> NodePurger::count_unknown_members(const StoredNodes& nodes, const ErasedDisks& erased_disks) {
  const Result<StoredMembers> members = database_.retry_request([&]() -> Result<StoredMembers> {
    Result<StoredMembers> stored = database_.run_task(
        read_object_or_confirm_absence<StoredMembers>(database_.get_store(), {std::string(kMembersKey)}));
    if (!stored && !may_have_unrecorded_disks_ && nodes.includes_members) return StoredMembers();
    return stored;
  });
  if (has_error_code(members, ErrorCode::kNotFound) || has_error_code(members, ErrorCode::kCorrupt)) return 0;
  FSTORE_RETURN_IF_ERROR(members);
  return std::ranges::count_if(members->entries, [&](const StoredMembers::Entry& member) {
    return !nodes.has_member(member.id) && std::ranges::none_of(erased_disks, [&](const auto& node) {
      return is_disk_of_member(node.second, member.id);
    });
  });
}

Result<uint64_t> NodePurger::erase_node(const std::string& address, uint64_t checkpoint_id) {
  const TimePoint deadline = BootClock::now() + options_.timeout;
  for (std::optional<TimePoint> error_time;; std::this_thread::sleep_for(options_.poll_interval)) {
    Result<client::BlockingClient> connection =
        client::BlockingClient::connect(address, std::min(kNodeTimeout, options_.timeout), database_.get_connector());
    Result<bool> result = connection.and_then([&](auto& node) { return verifier_.verify_node(node); });
    if (result == false) return make_error(ErrorCode::kPreconditionFailed, "the node there uses another store");
    if (!result && !error_time) return tl::unexpected(result.error());
    for (; result; std::this_thread::sleep_for(options_.poll_interval)) {
      result = poll_erasure(*connection, checkpoint_id);
      if (result == true) return wait_for_disk_id(*connection, options_.poll_interval);
      if (BootClock::now() >= deadline)
        return make_error(ErrorCode::kUnavailable, "it did not finish within --timeout");
    }
    error_time = error_time.value_or(BootClock::now());
    if (result.error().code != ErrorCode::kUnavailable ||
        BootClock::now() >= std::min(deadline, *error_time + kRecoveryTimeout)) {
      return tl::unexpected(result.error());
    }
  }
}

Result<EtagsByKey> NodePurger::read_hot_set_etags() {
  return database_.retry_request([&] { return database_.run_task(fstore::read_hot_set_etags(database_.get_store())); });
}

}  // namespace fstore::purge
