#include "simulation/hot_row_client.h"

namespace fstore::simulation {
namespace {

constexpr size_t kRowCount = 40;
constexpr size_t kValueBytes = 150;
constexpr Duration kReplyTimeout = 300ms;

class HotRowClient {
 public:
  HotRowClient(Workload& workload, const DatabaseModel& model, std::string table, uint64_t seed)
      : workload_(workload), model_(model), table_(std::move(table)), random_(seed) {}

  Task<> run_writes() {
    for (const Duration max_idle_time = random_.draw_duration(100ms, 600ms);;) {
      ConnectionHistory& connection = workload_.open_connection(workload_.choose_node(/*prefers_primary=*/true));
      co_await connection.send_request(generate_write()).future.wait_until_ready(get_current_time() + kReplyTimeout);
      co_await sleep_for(random_.draw_duration(20ms, max_idle_time));
    }
  }

  Task<> run_reads(size_t node_index, double snapshot_probability) {
    while (true) {
      ConnectionHistory& connection = workload_.open_connection(node_index);
      for (bool is_in_snapshot = false; connection.connection->is_open();) {
        Request request{Request::Type::kGet};
        if (random_.draw_chance(is_in_snapshot ? 0.05 : snapshot_probability)) {
          request.type = is_in_snapshot ? Request::Type::kSnapshotEnd : Request::Type::kSnapshotBegin;
          is_in_snapshot = !is_in_snapshot;
        } else {
          request.rows.push_back({table_, random_.draw_chance(0.9) ? draw_hot_key() : draw_key()});
        }
        co_await connection.send_request(std::move(request)).future.wait_until_ready(kNoDeadline);
        co_await sleep_for(random_.draw_duration(5ms, 40ms));
      }
      co_await sleep_for(kReplyTimeout);
    }
  }

 private:
  static std::string make_key(size_t index) { return fmt::format("k{}", index); }
  std::string draw_key() { return make_key(random_.draw_integer(1, kRowCount)); }
  std::string draw_hot_key() { return make_key(random_.draw_value({1, 20, 30, 9})); }  // In different leaves.

  // Other clients may have dropped, truncated or replaced the table.
  Request generate_write() {
    using enum Mutation::Type;
    const std::optional<TableId> id = model_.find_table(table_, model_.get_position());
    if (!id) return {Request::Type::kWrite, {{"TABLE.CREATE", table_}}, {{kCreateTable, table_}}};
    const bool is_filled = model_.find_value(*id, make_key(kRowCount), model_.get_position()).has_value();
    if (is_filled && random_.draw_chance(0.2)) {
      const std::string key = draw_hot_key();
      return {Request::Type::kWrite, {{"ROW.DEL", table_, key}}, {{kDeleteRow, table_, key}}};
    }
    Request request{Request::Type::kWrite, {{"ROW.PUT", table_}}};
    for (size_t index = 1; index <= (is_filled ? 1 : kRowCount); ++index) {
      const std::string key = is_filled ? draw_hot_key() : make_key(index);
      const std::string value = fmt::format("h{:.<{}}", ++value_count_, kValueBytes);
      request.transaction.emplace_back(kPutRow, table_, key, value);
      request.write_commands.front().insert(request.write_commands.front().end(), {key, value});
    }
    return request;
  }

  Workload& workload_;
  const DatabaseModel& model_;
  std::string table_;
  Random random_;
  uint64_t value_count_ = 0;
};

}  // namespace

Task<> run_hot_row_client(Workload& workload, const DatabaseModel& model, std::string table, uint64_t seed) {
  HotRowClient client(workload, model, std::move(table), seed);
  TaskGroup readers;
  for (int count = 0; count < 2; ++count) {
    // The first reader caches the rows of new checkpoints while the second is in a snapshot of an old one.
    const size_t node_index = workload.choose_node(/*prefers_primary=*/false);
    for (const double probability : {0.0, 0.5}) readers.spawn(client.run_reads(node_index, probability));
  }
  co_await client.run_writes();
}

}  // namespace fstore::simulation
