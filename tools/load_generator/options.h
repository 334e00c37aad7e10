#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"
#include "runtime/base/scheduling.h"
#include "runtime/client/connector.h"
#include "tools/history/checker.h"
#include "tools/history/commands.h"

namespace fstore::bench {

enum class Peer : uint8_t { kNone, kValkey, kKvrocks, kPostgresql, kEtcd, kStrings, kStringsWithWaitAof };
enum class ValueFormat : uint8_t { kRandom, kJson, kPadded };

// The defaults are the shop workload. tools/commands/bench_command.cc describes each field.
struct Options {
  std::string primary;
  std::vector<std::string> followers;
  std::vector<std::string> routers;
  bool routes_writes = false;
  client::Connector connector;
  uint32_t reader_user_count = 0;
  std::vector<client::Connector> reader_logins;  // One for each of those users.
  Peer peer = Peer::kNone;

  Duration duration = 60s;
  Duration warmup = 5s;
  uint64_t seed = 0;
  uint32_t thread_count = 1;
  CpuList reader_cpus;
  // Cuts the send delay at the cost of one busy core per thread, so it is for generators with their own CPUs.
  // See journal/load-generator.md.
  Duration spin_time{};
  Duration read_timeout = 5s;
  Duration write_timeout = 10s;
  Duration setup_timeout = 2min;

  std::string table_prefix = "bench:";
  uint32_t merchant_count = 2000;
  size_t data_size = 2 * kGiB;
  size_t min_value_size = 100;
  size_t max_value_size = 1000;
  ValueFormat value_format = ValueFormat::kRandom;
  history::NameFormats name_formats;
  double zipf_exponent = 0.99;
  Duration hot_set_period{};
  bool reads_one_table = false;

  double read_rate = 40'000;
  double connection_rate = 0;
  double step_factor = 1;
  Duration step_delay{};
  double surge_factor = 1;
  Duration surge_delay{};
  Duration surge_duration{};
  uint32_t session_count = 250;
  uint32_t roaming_session_count = 4;
  uint32_t pipeline_depth = 0;
  double scan_percent = 10;
  double multi_get_percent = 5;
  double list_percent = 0;
  double recent_read_percent = 20;
  double max_staleness_percent = 20;
  double latest_percent = 0;
  bool has_options_by_session = false;
  uint32_t max_staleness_ms = 1000;
  uint32_t scan_row_count = 20;
  uint32_t multi_get_key_count = 10;

  double write_rate = 10'000;
  uint32_t write_connection_count = 16;
  double scattered_write_percent = 0;
  double cas_percent = 0;
  uint32_t cas_client_count = 0;
  double expiring_percent = 0;
  Duration time_to_live = 10s;
  bool writes_tables_in_turn = false;
  double append_percent = 50;
  double recent_write_percent = 40;
  double delete_percent = 0;
  double transaction_percent = 0;
  double schema_change_rate = 20;

  double burst_read_factor = 0;
  double burst_write_factor = 0;
  Duration burst_delay{};

  std::string store_url;
  uint32_t load_thread_count = 8;
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  uint32_t writer_id = 1;  // Not 0, which stamps the imported values.
  bool loads_only = false;
  bool skips_load = false;
  bool skips_verification = false;
  bool has_null_target = false;
  bool shows_progress = true;
  uint32_t report_interval_seconds = 0;  // 0 is never.
  std::string history_path;
  history::CheckerOptions checker;
  // Above 1, it raises the checker's limit of about 3 million gets/s but misses wrong answers, so it is for
  // measurements of peak throughput only. See journal/peers.md.
  uint32_t check_stride = 1;

  // Node 0 is the primary, and node i + 1 is follower i.
  [[nodiscard]] uint32_t get_node_count() const { return static_cast<uint32_t>(followers.size()) + 1; }
  [[nodiscard]] const std::string& get_node_address(uint32_t node) const {
    return node == 0 ? primary : followers.at(node - 1);
  }
  // Reads go to this node and all later ones: the followers, or the primary if there are none.
  [[nodiscard]] uint32_t get_first_read_node() const { return followers.empty() ? 0 : 1; }
  // Whether the nodes are fstore's, whose INFO and positions the monitor and the checker need.
  [[nodiscard]] bool has_fstore_nodes() const { return !has_null_target && peer == Peer::kNone; }
  [[nodiscard]] bool has_imported_dataset() const { return !store_url.empty(); }
  // `elapsed` counts from the start of the warm-up.
  [[nodiscard]] bool is_after_step(Duration elapsed) const { return step_factor > 1 && elapsed >= warmup + step_delay; }
  [[nodiscard]] bool is_in_surge(Duration elapsed) const {
    return elapsed >= warmup + surge_delay && elapsed < warmup + surge_delay + surge_duration;
  }
  [[nodiscard]] bool has_cas_writes() const { return cas_percent > 0 || cas_client_count > 0; }
  [[nodiscard]] bool is_closed_loop() const { return pipeline_depth > 0; }
};

}  // namespace fstore::bench
