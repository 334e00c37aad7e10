#include "admin/bulk_load/database_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <thread>

#include "runtime/client/blocking_client.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr Duration kWarningInterval = 5s;
constexpr std::array<std::string_view, 6> kTransientErrorCodes = {"READONLY",      "LOADING", "UNAVAILABLE",
                                                                  "INDETERMINATE", "STALE",   "BEHIND"};

PrimaryReply copy_reply(client::Reply reply) {
  PrimaryReply copy;
  for (const client::ReplyValue& value : reply) {
    if (value.type == client::ReplyType::kError) copy.error = value.text;
    if (value.type == client::ReplyType::kInteger) copy.integers.push_back(static_cast<uint64_t>(value.integer));
    if (value.type == client::ReplyType::kString) copy.strings.emplace_back(value.text);
  }
  const std::string_view position = client::get_error_field(reply, "position");
  if (!position.empty()) std::from_chars(position.begin(), position.end(), copy.integers.emplace_back());
  return copy;
}

Result<std::vector<PrimaryReply>> exchange_commands(client::BlockingClient& connection, std::string_view commands,
                                                    size_t reply_count) {
  std::vector<PrimaryReply> replies;
  std::string refusal;
  FSTORE_RETURN_IF_ERROR(connection.execute_commands(commands, reply_count, [&](client::Reply reply) {
    replies.push_back(copy_reply(reply));
    if (std::ranges::count(kTransientErrorCodes, client::get_error_code(reply)) > 0) refusal = reply[0].text;
  }));
  if (refusal.empty()) return replies;
  return make_error(ErrorCode::kUnavailable, "{} replied {}", connection.get_address(), refusal);
}

// The message of `error` starts with an address.
Error name_primary(const Error& error) { return {error.code, "the primary at " + error.message}; }

}  // namespace

Result<std::unique_ptr<DatabaseClient>> DatabaseClient::open_prefix(const DatabaseClientOptions& options,
                                                                    const std::atomic<bool>& is_interrupted) {
  std::unique_ptr<DatabaseClient> database(new DatabaseClient(options, is_interrupted));
  Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  FSTORE_RETURN_IF_ERROR(store);
  database->store_ = std::move(*store);
  database->verifier_.emplace(database->runner_, *database->store_, options.access);
  return database;
}

Result<std::unique_ptr<DatabaseClient>> DatabaseClient::open(const DatabaseClientOptions& options,
                                                             const std::atomic<bool>& is_interrupted) {
  Result<std::unique_ptr<DatabaseClient>> prefix = open_prefix(options, is_interrupted);
  FSTORE_RETURN_IF_ERROR(prefix);
  std::unique_ptr<DatabaseClient> database = std::move(*prefix);
  const Result<Root> root = database->read_root();
  if (has_error_code(root, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound, "{} holds no database; a primary creates one", options.store.url);
  }
  FSTORE_RETURN_IF_ERROR(root);
  if (options.access == StoreAccess::kWrite) FSTORE_RETURN_IF_ERROR(check_format_is_writable(*root));
  database->database_id_ = root->database_id;
  return database;
}

Status DatabaseClient::check_interrupt() const {
  if (is_interrupted_) return make_error(ErrorCode::kUnavailable, "interrupted");
  return {};
}

Status DatabaseClient::wait_for_retry(RetryState& state, const Error& error) {
  const TimePoint now = BootClock::now();
  FSTORE_RETURN_IF_ERROR(check_interrupt());
  if (now - state.start_time >= options_.retry_timeout) return tl::unexpected(error);
  if (error.code == ErrorCode::kCorrupt && options_.corruption_timeout) {
    if (!state.corruption_deadline) state.corruption_deadline = now + *options_.corruption_timeout;
    if (now >= *state.corruption_deadline) return tl::unexpected(error);
  }
  if (now - warning_time_.load() >= kWarningInterval) {
    warning_time_ = now;
    spdlog::warn("{}; retrying", error.message);
  }
  std::this_thread::sleep_for(state.backoff.take_delay(now));
  return {};
}

Result<Root> DatabaseClient::read_root_once() {
  Result<Root> root =
      run_task(read_object_or_confirm_absence<Root>(*store_, {std::string(kRootKey), {}, Priority::kControl}));
  if (!root || database_id_ == 0 || root->database_id == database_id_) return root;
  return make_error(ErrorCode::kPreconditionFailed, "database {:016x} has replaced database {:016x} in {}",
                    root->database_id, database_id_, options_.store.url);
}

Status DatabaseClient::create_object(const std::string& key, const SharedBytes& body) {
  return retry_request([&] { return run_task(fstore::create_object(*store_, key, body)); });
}

Result<Root> DatabaseClient::read_root() {
  return retry_request([&] { return read_root_once(); });
}

Result<std::vector<PrimaryReply>> DatabaseClient::call_primary(std::string_view commands, size_t reply_count) {
  return retry_request([&] { return call_primary_once(commands, reply_count); });
}

Result<std::vector<PrimaryReply>> DatabaseClient::call_primary_once(std::string_view commands, size_t reply_count) {
  Result<client::BlockingClient> connection = connect_to_primary();
  FSTORE_RETURN_IF_ERROR(connection);
  return exchange_commands(*connection, commands, reply_count).map_error(name_primary);
}

Status DatabaseClient::check_rights_once(const std::vector<std::string_view>& command) {
  std::string commands;
  client::append_command(commands, {"MULTI"});
  client::append_command(commands, command);
  client::append_command(commands, {"DISCARD"});
  Result<std::vector<PrimaryReply>> replies = call_primary_once(commands, 3);
  Status verification = replies.map([](const auto&) {});
  // A full store has no space for the challenge. A refusal counts even so.
  if (has_error_code(replies, ErrorCode::kStoreFull)) {
    const auto connect = [&](const Root& root) {
      return client::BlockingClient::connect(root.primary_address, options_.reply_timeout, options_.connector);
    };
    if (auto connection = read_root_once().and_then(connect)) replies = exchange_commands(*connection, commands, 3);
    if (!replies) return verification;
  }
  FSTORE_RETURN_IF_ERROR(replies);
  const std::string& error = (*replies)[1].error;
  if (error.starts_with("NOPERM")) return make_error(ErrorCode::kPermissionDenied, "the primary replied {}", error);
  return verification;
}

Result<std::string> DatabaseClient::find_primary_address() {
  return retry_request([&] { return connect_to_primary().map(&client::BlockingClient::get_address); });
}

Result<client::BlockingClient> DatabaseClient::connect_to_primary() {
  const Result<Root> root = read_root_once();
  FSTORE_RETURN_IF_ERROR(root);
  if (root->primary_address.empty()) return make_error(ErrorCode::kUnavailable, "the database has no primary yet");
  Result<client::BlockingClient> connection =
      client::BlockingClient::connect(root->primary_address, options_.reply_timeout, options_.connector);
  const Result<bool> is_same_store = connection.and_then([&](auto& node) { return verifier_->verify_node(node); });
  FSTORE_RETURN_IF_ERROR(is_same_store.map_error(name_primary));
  if (*is_same_store) return connection;
  // A failover may replace the address.
  return make_error(ErrorCode::kUnavailable,
                    "{} has no running primary: the node at {} uses another store, so the prefix is a copy or the "
                    "address was reused",
                    options_.store.url, root->primary_address);
}

}  // namespace fstore
