#include "router/session/open_transaction.h"

#include "router/session/request_tenants.h"
#include "router/session/string_calls.h"
#include "runtime/client/resp.h"
#include "server/session/transaction_builder.h"

namespace fstore::router {
namespace {

constexpr std::string_view kMultiCommand = "*1\r\n$5\r\nMULTI\r\n";
// The command's name and RESP headers per valid operation. SET with all options has the most: 47 bytes with those of
// STRING.CALL, and up to 13 for each of its 6 arguments.
constexpr size_t kMaxFramingBytes = 128;
constexpr size_t kMaxEncodedBytes = kMaxTransactionBytes + (kMaxMutationCount * kMaxFramingBytes);

size_t count_argument_bytes(Arguments arguments) {
  size_t byte_count = 0;
  for (const std::string_view argument : arguments.subspan(1)) byte_count += argument.size();
  return byte_count;
}

}  // namespace

OpenTransaction::OpenTransaction() : bytes_(kMultiCommand), answered_bytes_(bytes_.size()) {}

Status OpenTransaction::check_size(const Command& command, Arguments arguments) const {
  const size_t argument_bytes = argument_bytes_ + count_argument_bytes(arguments);
  if (argument_bytes > kMaxTransactionBytes)
    return make_size_error("transaction", argument_bytes, kMaxTransactionBytes);
  const size_t mutation_count = mutation_count_ + TransactionBuilder::count_mutations(command, arguments);
  if (mutation_count <= kMaxMutationCount && bytes_.size() <= kMaxEncodedBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "transaction exceeds the limit of {} operations", kMaxMutationCount);
}

void OpenTransaction::add_command(const Command& command, Arguments arguments, uint8_t database,
                                  const TenantRule& tenant_rule) {
  add_write_tenants(command, arguments, tenant_rule, tenants_);
  argument_bytes_ += count_argument_bytes(arguments);
  mutation_count_ += TransactionBuilder::count_mutations(command, arguments);
  ++command_count_;
  has_values_ = has_values_ || returns_values(command, arguments);
  if (command.is_string_command()) call_database_ = database;
  append_write(command, arguments, database, bytes_);
}

void OpenTransaction::abort() {
  *this = {};
  bytes_.shrink_to_fit();
  is_aborted_ = true;
}

void OpenTransaction::fill_validation(RoutedRequest& request) {
  request.bytes.append(kMultiCommand).append(bytes_, std::exchange(answered_bytes_, bytes_.size()));
  client::append_command(request.bytes, {"DISCARD"});
  request.reply_count = command_count_ - std::exchange(answered_count_, command_count_) + 2;
}

std::string OpenTransaction::finish_validation(const RoutedRequest& request) {
  std::string replies;
  const std::string_view following = skip_lines(request.reply, 1);
  if (is_error(request.reply)) {
    // It is the router's own, or NOAUTH.
    for (size_t count = 2; count < request.reply_count; ++count) {
      replies.append(request.reply, 0, request.reply.size() - following.size());
    }
  } else {
    replies = following.substr(0, following.size() - skip_lines(following, request.reply_count - 2).size());
  }
  if (is_aborted_ || is_error(replies) || replies.find("\n-") != std::string::npos) abort();
  return replies;
}

void OpenTransaction::fill_commit(RoutedRequest& request, Position token) {
  request.bytes.swap(bytes_);
  request.tenants = tenants_;
  request.call_database = call_database_;
  if (token == 0) {
    client::append_command(request.bytes, {"EXEC"});
  } else {
    client::append_command(request.bytes, {"EXEC", "AFTER", std::to_string(token)});
  }
  request.reply_count = command_count_ + 2;
  request.acknowledged_count = answered_count_ + 1;
}

}  // namespace fstore::router
