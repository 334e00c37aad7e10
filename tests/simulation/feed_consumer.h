#pragma once

#include "simulation/client_connection.h"
#include "simulation/random.h"
#include "simulation/store_auditor.h"

namespace fstore::simulation {

class Workload;

// Keeps a copy of the tables with one prefix current through LOG.READ, on changing nodes and routers, and compares it
// with the model after each record.
class FeedConsumer {
 public:
  FeedConsumer(Workload& workload, StoreAuditor& store, uint64_t seed);

  Task<> run();
  [[nodiscard]] Position get_cursor() const { return cursor_; }
  // From now on it neither pauses nor goes back.
  void finish_reading() { is_finishing_ = true; }

 private:
  using Tables = std::map<std::string, std::map<std::string, std::string>>;

  // Returns false if the consumer should connect again.
  Task<bool> read_changes(ClientConnection& connection);
  Status handle_error(std::string_view code);
  Status apply_batch(const Value& reply, size_t limit);
  Status apply_record(Position position, const std::vector<Value>& changes);
  [[nodiscard]] Position get_history_start() const;
  [[nodiscard]] Tables list_model_tables(Position position) const;
  // Starts again at a random position in the history.
  void reload_tables();

  Workload& workload_;
  StoreAuditor& store_;
  const DatabaseModel& model_;
  Random random_;
  std::string prefix_;
  Position cursor_ = 0;
  Tables tables_;  // At `cursor_`.
  bool is_finishing_ = false;
};

}  // namespace fstore::simulation
