// `fstore purge` and `fstore copy` without their blocking parts.
#pragma once

#include "admin/copy/pack_copier.h"
#include "admin/inspect/stored_database.h"
#include "admin/purge/database_rewriter.h"
#include "simulation/cluster.h"
#include "simulation/history.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::simulation {

inline Task<Result<Response>> call_node(SimulatedNode& node, CommandLine command) {
  const std::shared_ptr<ClientConnection> connection = node.connect_client();
  Future<Response> future = connection->send_command(command);
  co_await future.wait_until_ready(get_current_time() + 2s);
  if (!future.is_ready()) co_return make_error(ErrorCode::kUnavailable, "no reply");
  Response response = future.take_value();
  if (!response.get_error_code().empty()) co_return make_error(ErrorCode::kUnavailable, "{}", response.value.text);
  co_return response;
}

inline Task<Result<Position>> read_latest_position(SimulatedNode& node) {
  const CommandLine command =
      Request{.type = Request::Type::kList, .limit = 1, .is_latest = true}.get_commands().front();
  co_return (co_await call_node(node, command)).map([](const Response& response) {
    return response.get_position().value_or(0);
  });
}

inline Task<PurgeReply> send_purge_request(SimulatedNode* node, PurgeRequest request) {
  if (node == nullptr) co_return make_error(ErrorCode::kUnavailable, "no node is the primary");
  const Result<Response> response = co_await call_node(*node, purge::make_purge_command(request));
  FSTORE_CO_RETURN_IF_ERROR(response);
  std::vector<bool> is_finished;
  is_finished.reserve(response->value.elements.size());
  for (const Value& element : response->value.elements) is_finished.push_back(element.integer == 1);
  co_return is_finished;
}

// Copies the newest checkpoint, without a lease.
inline Task<Result<copy::PackCopySummary>> copy_checkpoint(ObjectStore& source, ObjectStore& output, uint64_t seed) {
  const Result<Root> root = co_await inspect::read_root(source);
  FSTORE_CO_RETURN_IF_ERROR(root);
  const Result<Catalog> catalog = co_await read_catalog(source, *root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  copy::Destination destination(output, 10s, seed);
  FSTORE_CO_RETURN_IF_ERROR(
      co_await destination.claim_prefix(*root, catalog->checkpoint, /*allows_earlier_position=*/false));
  FSTORE_CO_RETURN_IF_ERROR(co_await destination.delete_abandoned_packs(*catalog));
  const copy::PackCopyOptions options;
  const Result<copy::PackCopySummary> summary = co_await copy::copy_packs(source, *catalog, destination, options);
  FSTORE_CO_RETURN_IF_ERROR(summary);
  FSTORE_CO_RETURN_IF_ERROR(co_await destination.publish_catalog(*catalog));
  FSTORE_CO_RETURN_IF_ERROR(co_await destination.delete_unneeded_objects());
  co_return summary;
}

}  // namespace fstore::simulation
