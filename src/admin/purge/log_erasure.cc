#include "admin/purge/log_erasure.h"

#include <algorithm>
#include <thread>

#include "admin/client/log_node_info.h"

namespace fstore::purge {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kReplyTimeout = 5s;

// True if the log node has no other generation than that of `root`, and none of its batches before `floor_batch`.
bool is_erased(const LogNodeInfo& info, const std::string& address, const Root& root, uint64_t database_id,
               BatchCursor floor_batch) {
  const quorum::GenerationState current = info.get_state(database_id, root.generation, address);
  const bool is_member = std::ranges::count(root.generation.members, address) > 0;
  const uint64_t first_index = is_member ? floor_batch.get_index_in(root.generation) : 0;
  return std::ranges::all_of(info.list_generations(database_id), [&](const quorum::GenerationState& state) {
    return root.generation.is_open() && state.id == current.id && state.first_index >= first_index;
  });
}

// Returns the id of a database from which that of `root` was copied, and whose batches the log node holds. No primary
// of the copy erases them, since that database may still run or be recovered.
std::optional<uint64_t> find_origin_with_batches(const LogNodeInfo& info, const Root& root, uint64_t database_id) {
  for (const quorum::GenerationState& state : info.description.generations) {
    const uint64_t id = state.id.database_id;
    if (id != database_id && state.first_index < state.end_index &&
        std::ranges::count(root.origins, id, &CopyOrigin::database_id) > 0)
      return id;
  }
  return std::nullopt;
}

}  // namespace

Result<LogErasure> wait_for_log_erasure(DatabaseClient& database, Duration timeout) {
  const std::string location = database.get_store().get_location();
  const TimePoint deadline = BootClock::now() + timeout;
  Result<Root> root = database.read_root();
  FSTORE_RETURN_IF_ERROR(root);
  const BatchCursor floor_batch = root->floor_batch;
  const uint64_t database_id = root->get_public_id(location);
  LogErasure erasure;
  for (std::vector<std::string> addresses = list_log_node_addresses(*root, location); !addresses.empty();) {
    for (const auto& [address, info] : fetch_log_node_infos(
             std::exchange(addresses, {}), std::min(timeout, kReplyTimeout), database.get_connector())) {
      if (!info) {
        erasure.failed_nodes[address] = info.error().message;
      } else if (const auto origin_id = find_origin_with_batches(*info, *root, database_id)) {
        erasure.failed_nodes[address] = fmt::format(
            "{}: it holds writes of the database {:016x}, from which this one was copied", address, *origin_id);
      } else if (is_erased(*info, address, *root, database_id, floor_batch)) {
        erasure.erased_nodes.push_back(address);
      } else if (BootClock::now() >= deadline) {
        erasure.failed_nodes[address] = address + ": the primary has not erased it within --timeout";
      } else {
        addresses.push_back(address);
      }
    }
    if (addresses.empty()) break;
    std::this_thread::sleep_for(kPollInterval);
    root = database.read_root();
    FSTORE_RETURN_IF_ERROR(root);
  }
  std::ranges::sort(erasure.erased_nodes);
  return erasure;
}

}  // namespace fstore::purge
