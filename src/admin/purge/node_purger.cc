#include "admin/purge/node_purger.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "cluster/membership/member_registry.h"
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
  for (const auto& [address, node] : sample.nodes) {
    if (address == sample.root->primary_address && node.info && !node.get_number("term")) {
      return make_error(ErrorCode::kPermissionDenied, "finding the followers requires the right 'monitor'");
    }
    addresses_.insert(address);
    diskless_addresses_.erase(address);
    if (node.get_number("disk_cache_capacity_bytes") == 0) diskless_addresses_.insert(address);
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

Result<CacheSummary> NodePurger::erase_caches(uint64_t checkpoint_id) {
  FSTORE_RETURN_IF_ERROR(find_nodes());
  const Result<EtagsByKey> old_etags = read_hot_set_etags();
  FSTORE_RETURN_IF_ERROR(old_etags);
  spdlog::info("erasing the caches of {} nodes, once their snapshots have expired", addresses_.size());
  std::map<std::string, std::future<Status>> erasures;
  for (const std::string& address : addresses_) {
    erasures.emplace(address, std::async(std::launch::async, &NodePurger::erase_node, this, address, checkpoint_id));
  }
  CacheSummary summary;
  std::map<std::string, bool> is_erased;  // By the key of the node's hot set.
  for (auto& [address, erasure] : erasures) {
    const Status status = erasure.get();
    status ? summary.erased_nodes.push_back(address) : void(summary.failed_nodes[address] = status.error().message);
    is_erased[get_hot_set_key(address)] = status.has_value();
  }

  const Result<EtagsByKey> etags = read_hot_set_etags();
  FSTORE_RETURN_IF_ERROR(etags);
  for (const auto& [key, etag] : *etags) {
    if (!is_erased.contains(key) && key != kHotSetKey) ++summary.unknown_hot_set_count;
    if (is_erased[key] && (!old_etags->contains(key) || old_etags->at(key) != etag)) continue;
    FSTORE_RETURN_IF_ERROR(
        database_.retry_request([&] { return database_.wait_for_future(database_.get_store().delete_object(key)); }));
  }
  return count_unknown_members().map([&](size_t member_count) {
    summary.unknown_member_count = member_count;
    return summary;
  });
}

// The stored list has no addresses, and a new primary knows only those of the nodes that have connected to it.
Result<size_t> NodePurger::count_unknown_members() {
  const Result<StoredMembers> members = database_.retry_request([&] {
    return database_.run_task(read_object<StoredMembers>(database_.get_store(), {std::string(kMembersKey)}));
  });
  if (has_error_code(members, ErrorCode::kNotFound) || has_error_code(members, ErrorCode::kCorrupt)) return 0;
  FSTORE_RETURN_IF_ERROR(members);
  return members->entries.size() - std::min(members->entries.size(), addresses_.size() - diskless_addresses_.size());
}

Status NodePurger::erase_node(const std::string& address, uint64_t checkpoint_id) {
  const TimePoint deadline = BootClock::now() + options_.timeout;
  for (std::optional<TimePoint> error_time;; std::this_thread::sleep_for(options_.poll_interval)) {
    Result<client::BlockingClient> connection =
        client::BlockingClient::connect(address, std::min(kNodeTimeout, options_.timeout), database_.get_connector());
    Result<bool> result = connection.and_then([&](auto& node) { return verifier_.verify_node(node); });
    if (result == false) return make_error(ErrorCode::kPreconditionFailed, "the node there uses another store");
    if (!result && !error_time) return tl::unexpected(result.error());
    for (; result; std::this_thread::sleep_for(options_.poll_interval)) {
      result = poll_erasure(*connection, checkpoint_id);
      if (result == true) return {};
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
