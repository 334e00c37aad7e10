#pragma once

#include <memory>
#include <vector>

#include "tools/load_generator/channel.h"
#include "tools/load_generator/context.h"
#include "tools/load_generator/monitor.h"
#include "tools/load_generator/values.h"

namespace fstore::bench {

struct CompletedWrite {
  std::vector<history::Operation> operations;
  history::WriteResult result;
};

// Sends pipelined writes to whichever node is the primary, and records them in the history. One thread uses it at a
// time. Connections to a former primary stay open, so that the checker sees any acknowledgement it still sends.
class WriteClient {
 public:
  WriteClient(Context& context, const Monitor& monitor);
  ~WriteClient();

  // Generates a new value for each put. Every write completes, at the latest after the write timeout.
  void send_write(std::vector<history::Operation> operations, history::Traffic traffic, TimePoint intended_time,
                  std::optional<std::string_view> expected_value = {});
  // Reads `row` from a node that serves reads, and then replaces the returned value with ROW.CAS. If the read fails,
  // the write completes with Outcome::kNotSent.
  void send_compare_and_set(history::Row row, TimePoint intended_time);
  // Sends the new writes, with one system call per connection. Waits for I/O until `deadline`, and returns the writes
  // that have completed.
  std::vector<CompletedWrite> poll_writes(TimePoint deadline);

  // Includes completed writes that poll_writes() has not returned yet.
  [[nodiscard]] size_t get_pending_count() const { return pending_count_; }
  [[nodiscard]] history::Position get_highest_position() const { return highest_position_; }
  // The most recent error reply.
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

 private:
  class ReadChannel;
  class WriteChannel;

  WriteChannel* find_channel();
  void complete_write(CompletedWrite&& write);
  void handle_error_reply(client::Reply reply);
  void maintain_channels(TimePoint now);

  Context& context_;
  const Monitor& monitor_;
  ValueGenerator values_;
  Poller poller_;
  std::vector<std::vector<std::unique_ptr<WriteChannel>>> channels_;  // Indexed by node.
  std::vector<std::unique_ptr<ReadChannel>> read_channels_;
  std::vector<WriteChannel*> unflushed_channels_;
  std::vector<CompletedWrite> completed_writes_;

  uint32_t primary_node_ = 0;
  TimePoint redirect_expiry_time_;  // Until then, a READONLY redirect overrides the monitor.
  TimePoint maintenance_time_;
  size_t next_channel_index_ = 0;
  size_t next_read_channel_index_ = 0;
  uint64_t next_write_id_ = 1;
  uint64_t next_connection_id_ = 1;
  size_t pending_count_ = 0;
  history::Position highest_position_ = 0;
  std::string last_error_;
};

}  // namespace fstore::bench
