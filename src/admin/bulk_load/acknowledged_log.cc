#include "admin/bulk_load/acknowledged_log.h"

namespace fstore {
namespace {

// Returns the first integer of the reply.
Result<Position> request_position(DatabaseClient& database, std::initializer_list<std::string_view> arguments) {
  std::string command;
  client::append_command(command, arguments);
  const Result<std::vector<PrimaryReply>> replies = database.call_primary(command, 1);
  FSTORE_RETURN_IF_ERROR(replies);
  const PrimaryReply& reply = replies->front();
  if (reply.error.empty() && !reply.integers.empty()) return reply.integers.front();
  return make_error(ErrorCode::kInvalidArgument, "the primary replied '{}' to {}", reply.error, *arguments.begin());
}

}  // namespace

Result<Position> read_latest_position(DatabaseClient& database) {
  return request_position(database, {"TABLE.LIST", "LIMIT", "1", "LATEST"});
}

Status wait_until_log_is_stored(DatabaseClient& database) {
  const Result<Root> root = database.read_root();
  FSTORE_RETURN_IF_ERROR(root);
  if (!root->has_open_generation(database.get_store().get_location())) return {};
  const Result<Position> position = read_latest_position(database);
  FSTORE_RETURN_IF_ERROR(position);
  return request_position(database, {"LOG.WAIT", std::to_string(*position)}).map([](Position) {});
}

}  // namespace fstore
