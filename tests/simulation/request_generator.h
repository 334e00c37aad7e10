#pragma once

#include "simulation/database_model.h"
#include "simulation/history.h"
#include "simulation/random.h"

namespace fstore::simulation {

// Draws requests over a small set of table names and keys, whose sizes and mix depend on the seed. It consults the
// model so that most requests are valid, although concurrent ones invalidate some.
class RequestGenerator {
 public:
  RequestGenerator(const DatabaseModel& model, uint64_t seed);

  void enable_expiry() { max_time_to_live_ = random_.draw_duration(200ms, 8s); }
  Request generate_write();
  // `seen_position` is the highest that the client has seen.
  Request generate_read(Position seen_position);
  Request generate_string_request(bool is_write);
  Request generate_snapshot_begin(Position seen_position);
  std::string draw_table(bool should_exist = true);
  std::string draw_key();
  std::string draw_value();

 private:
  void add_row_command(Request& request);
  void add_comparison_command(Request& request);
  void add_increment_command(Request& request);
  void add_expiry_command(Request& request);
  void add_schema_command(Request& request);
  CommandLine draw_string_read();
  CommandLine draw_string_write();
  CommandLine draw_set_command();
  std::string draw_string_key();
  void add_read_options(Request& request, Position seen_position);
  // In seeds with expiring rows, half of the results are not kNever.
  Expiry draw_expiry();

  const DatabaseModel& model_;
  Random random_;
  size_t table_count_;
  size_t key_count_;
  size_t max_value_bytes_;
  size_t max_batch_row_count_;
  double schema_change_probability_;
  double option_probability_;
  std::optional<Duration> max_time_to_live_;
  uint64_t value_count_ = 0;
};

}  // namespace fstore::simulation
