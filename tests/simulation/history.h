// What clients sent and received.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/primary/write.h"
#include "simulation/client_connection.h"

namespace fstore::simulation {

struct Request {
  enum class Type : uint8_t { kWrite, kGet, kMultiGet, kScan, kList, kSnapshotBegin, kSnapshotEnd, kInfo, kPromote };
  struct RowName {
    std::string table;
    std::string key;
  };

  Type type = Type::kInfo;
  // For kWrite. More than one command makes a MULTI ... EXEC.
  std::vector<CommandLine> write_commands;
  Transaction transaction;
  // It has string commands in `write_commands`, no `transaction`, and a reply without a position. A read has type kGet.
  bool is_string = false;

  std::vector<RowName> rows;  // For kScan, one with only the table.
  std::optional<std::string> from;
  std::optional<std::string> to;
  std::optional<std::string> prefix;
  size_t limit = 0;
  bool is_reversed = false;
  bool is_keys_only = false;
  bool is_time_to_live = false;  // Of the row of a get.
  bool is_count = false;         // Of the keys of a scan without a limit.
  std::optional<Position> after;
  std::optional<Duration> max_staleness;
  bool is_latest = false;
  std::optional<Duration> wait_timeout;

  // The last one gets the reply that matters.
  [[nodiscard]] std::vector<CommandLine> get_commands() const;
};

struct Exchange {
  Request request;
  Future<Response> future;
  std::optional<Response> response;

  // Null until the reply has arrived.
  const Response* poll_response();
};

struct ConnectionHistory {
  size_t node_index = 0;
  uint64_t start_count = 0;  // Of the node.
  TimePoint node_start_time;
  std::shared_ptr<ClientConnection> connection;
  bool is_routed = false;  // `node_index` is then that of a router.
  std::deque<Exchange> exchanges;

  Exchange& send_request(Request request);
  // Fails if a reply is an error, or is missing 90 s after `deadline`.
  Task<Status> wait_for_success(TimePoint deadline);
  [[nodiscard]] std::string describe_exchange(const Exchange& exchange) const;
};

using History = std::deque<ConnectionHistory>;

// Virtual seconds since the start of the run, as in the log.
std::string format_time(TimePoint time);

}  // namespace fstore::simulation
