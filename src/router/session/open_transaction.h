#pragma once

#include "router/session/routed_request.h"
#include "server/resp/request_parser.h"
#include "server/session/commands.h"

namespace fstore::router {

// The writes between MULTI and EXEC. They are sent whole, so a node never gets a part of them outside a transaction.
//
// Only a node can check a command. If the client sends EXEC without waiting, the replies come with that of EXEC. If it
// waits, a validation request gets them.
class OpenTransaction {
 public:
  OpenTransaction();

  // Fails beyond the limits of a transaction.
  [[nodiscard]] Status check_size(const Command& command, Arguments arguments) const;
  void add_command(const Command& command, Arguments arguments, uint8_t database, const TenantRule& tenant_rule);
  // Requires that all commands have been answered.
  void abort();

  [[nodiscard]] bool is_empty() const { return command_count_ == 0; }
  [[nodiscard]] bool is_aborted() const { return is_aborted_; }
  [[nodiscard]] bool has_values() const { return has_values_; }
  [[nodiscard]] bool has_unanswered_commands() const { return answered_count_ < command_count_; }
  [[nodiscard]] size_t get_memory_bytes() const { return bytes_.size(); }

  // For the unanswered commands, which count as answered from now on.
  void fill_validation(RoutedRequest& request);
  // Returns the client's replies. It aborts the transaction if one is an error.
  std::string finish_validation(const RoutedRequest& request);
  // `token` is that of EXEC, or 0. The transaction is not used afterwards.
  void fill_commit(RoutedRequest& request, Position token);

 private:
  std::string bytes_;  // Starts with MULTI.
  TenantSet tenants_;
  std::optional<uint8_t> call_database_;
  size_t answered_bytes_;
  size_t argument_bytes_ = 0;
  size_t mutation_count_ = 0;
  uint32_t command_count_ = 0;
  uint32_t answered_count_ = 0;
  bool is_aborted_ = false;
  bool has_values_ = false;  // In the reply to EXEC.
};

}  // namespace fstore::router
