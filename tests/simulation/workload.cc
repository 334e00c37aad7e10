#include "simulation/workload.h"

#include "simulation/hot_row_client.h"
#include "simulation/restore_check.h"
#include "simulation/transfer_client.h"

namespace fstore::simulation {

Workload::Workload(Cluster& cluster, StoreAuditor& store, uint64_t seed)
    : cluster_(cluster), store_(store), random_(seed), generator_(store.get_model(), random_.draw_seed()) {}

void Workload::start_routers() {
  const size_t router_count = random_.draw_integer(1, 2);
  routers_.emplace(cluster_, router_count, random_.draw_seed()).start_faults();
  clients_.spawn(run_client(0.3));
}

void Workload::stop_clients() {
  clients_.cancel_all();
  if (routers_) routers_->stop_faults();
}

void Workload::start_clients() {
  for (size_t count = random_.draw_integer(2, 3); count > 0; --count) clients_.spawn(run_client(0.8));
  for (size_t count = random_.draw_integer(1, 3); count > 0; --count) clients_.spawn(run_client(0.02));
  for (size_t count = random_.draw_value({0, 0, 1, 2}); count > 0; --count) {
    clients_.spawn(run_transfers(cluster_, *this, generator_, store_, random_.draw_seed()));
  }
}

void Workload::start_hot_row_client() {
  // The other clients also use "t1".
  const std::string table = random_.draw_value({"t1", "hot"});
  clients_.spawn(run_hot_row_client(*this, store_.get_model(), table, random_.draw_seed()));
}

void Workload::start_history_clients() {
  clients_.spawn(change_history_window(cluster_.get_bucket(), random_.draw_seed()));
  for (int count = 0; count < 2; ++count)
    clients_.spawn(run_restores(cluster_, *this, generator_, store_, random_.draw_seed()));
}

void Workload::start_feed_consumers() {
  for (int count = 0; count < 2; ++count) {
    consumer_tasks_.spawn(consumers_.emplace_back(*this, store_, random_.draw_seed()).run());
  }
}

Task<Status> Workload::finish_feed_consumers(TimePoint deadline) {
  const Position position = store_.get_model().get_position();
  for (FeedConsumer& consumer : consumers_) consumer.finish_reading();
  for (const FeedConsumer& consumer : consumers_) {
    while (consumer.get_cursor() < position && get_current_time() < deadline) co_await sleep_for(100ms);
    if (consumer.get_cursor() >= position) continue;
    co_return make_error(ErrorCode::kUnavailable, "a consumer stays at position {}, expected {}", consumer.get_cursor(),
                         position);
  }
  consumer_tasks_.cancel_all();
  co_return Status();
}

std::shared_ptr<ClientConnection> Workload::open_unrecorded_connection() {
  if (routers_ && random_.draw_chance(0.75)) return random_.draw_element(routers_->get_routers()).connect_client();
  return cluster_.get_node(choose_node(/*prefers_primary=*/false)).connect_client();
}

ConnectionHistory& Workload::open_connection(size_t node_index) {
  SimulatedNode& node = cluster_.get_node(node_index);
  return history_.emplace_back(node_index, node.get_start_count(), node.get_start_time(), node.connect_client());
}

Task<Status> Workload::commit_write(TimePoint deadline) {
  const std::optional<size_t> index = cluster_.find_primary_index();
  if (!index) co_return make_error(ErrorCode::kUnavailable, "no node is the primary");
  const std::string table = fmt::format("final{}", store_.get_model().get_position());
  ConnectionHistory& connection = open_connection(*index);
  connection.send_request({Request::Type::kWrite, {{"TABLE.CREATE", table}}, {{Mutation::Type::kCreateTable, table}}});
  co_return co_await connection.wait_for_success(deadline);
}

ConnectionHistory& Workload::open_routed_connection() {
  const size_t index = random_.draw_integer(0, routers_->get_routers().size() - 1);
  return history_.emplace_back(index, 0, kDistantPast, routers_->get_routers()[index].connect_client(), true);
}

Task<> Workload::run_client(double write_probability) {
  const Duration max_idle_time = random_.draw_duration(40ms, 250ms);
  const Duration reply_timeout = random_.draw_duration(50ms, 500ms);
  Position seen_position = 0;
  while (true) {
    ConnectionHistory& connection = routers_ && random_.draw_chance(0.75)
                                        ? open_routed_connection()
                                        : open_connection(choose_node(random_.draw_chance(write_probability)));
    bool is_in_snapshot = false;
    for (size_t pipeline_count = random_.draw_scaled(1, 12); pipeline_count > 0; --pipeline_count) {
      send_pipeline(connection, write_probability, seen_position, is_in_snapshot);
      Exchange& last = connection.exchanges.back();
      co_await last.future.wait_until_ready(get_current_time() + reply_timeout);
      const Response* response = last.poll_response();
      if (response == nullptr) break;
      if (!last.request.is_string) seen_position = std::max(seen_position, response->get_position().value_or(0));
      // Occasionally long, so that the log goes idle and snapshots expire.
      co_await sleep_for(random_.draw_duration(2ms, random_.draw_chance(0.02) ? 2s : max_idle_time));
      if (!connection.connection->is_open() || response->get_error_code() == "READONLY") break;
    }
    if (random_.draw_chance(0.2)) connection.connection->close();
  }
}

// A writer picks any node that considers itself the primary, rightly or not.
size_t Workload::choose_node(bool prefers_primary) {
  std::vector<size_t> primaries;
  for (size_t index = 0; prefers_primary && index < cluster_.get_nodes().size(); ++index) {
    if (cluster_.get_node(index).is_primary()) primaries.push_back(index);
  }
  return primaries.empty() ? random_.draw_integer(0, cluster_.get_nodes().size() - 1) : random_.draw_element(primaries);
}

void Workload::send_pipeline(ConnectionHistory& connection, double write_probability, Position seen_position,
                             bool& is_in_snapshot) {
  for (size_t request_count = random_.draw_scaled(1, connection.is_routed ? 12 : 5); request_count > 0;
       --request_count) {
    if (random_.draw_chance(is_in_snapshot ? 0.15 : 0.03)) {
      connection.send_request(is_in_snapshot ? Request{Request::Type::kSnapshotEnd}
                                             : generator_.generate_snapshot_begin(seen_position));
      is_in_snapshot = !is_in_snapshot;
    } else if (random_.draw_chance(0.02)) {
      connection.send_request({Request::Type::kInfo});
    } else if (!is_in_snapshot && has_strings_ && random_.draw_chance(0.4)) {
      connection.send_request(generator_.generate_string_request(random_.draw_chance(write_probability)));
    } else if (!is_in_snapshot && random_.draw_chance(write_probability)) {
      connection.send_request(generator_.generate_write());
    } else {
      connection.send_request(generator_.generate_read(seen_position));
    }
  }
}

}  // namespace fstore::simulation
