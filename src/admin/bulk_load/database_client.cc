#include "admin/bulk_load/database_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <thread>

#include "runtime/client/blocking_client.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kWarningInterval = 5s;
constexpr Duration kReplyTimeout = 15s;  // Above the default --write-timeout of a node.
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

}  // namespace

Result<std::unique_ptr<DatabaseClient>> DatabaseClient::open(const DatabaseClientOptions& options,
                                                             const std::atomic<bool>& is_interrupted) {
  std::unique_ptr<DatabaseClient> database(new DatabaseClient(options, is_interrupted));
  Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  FSTORE_RETURN_IF_ERROR(store);
  database->store_ = std::move(*store);
  const Result<Root> root = database->read_root();
  if (has_error_code(root, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound, "{} holds no database; a primary creates one", options.store.url);
  }
  FSTORE_RETURN_IF_ERROR(root);
  database->database_id_ = root->database_id;
  database->stored_format_ = root->stored_format;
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
  if (now - warning_time_.load() >= kWarningInterval) {
    warning_time_ = now;
    spdlog::warn("{}; retrying", error.message);
  }
  std::this_thread::sleep_for(std::exchange(state.delay, std::min(2 * state.delay, kMaxRetryDelay)));
  return {};
}

Result<Root> DatabaseClient::read_root_once() {
  return run_task(read_object<Root>(*store_, {std::string(kRootKey), {}, Priority::kControl}));
}

Result<Root> DatabaseClient::read_root() {
  return retry_request([&] { return read_root_once(); });
}

Result<std::vector<PrimaryReply>> DatabaseClient::call_primary(std::string_view commands, size_t reply_count) {
  return retry_request([&] { return call_primary_once(commands, reply_count); });
}

Result<std::vector<PrimaryReply>> DatabaseClient::call_primary_once(std::string_view commands, size_t reply_count) {
  const Result<Root> root = read_root_once();
  FSTORE_RETURN_IF_ERROR(root);
  if (root->primary_address.empty()) return make_error(ErrorCode::kUnavailable, "the database has no primary yet");
  std::vector<PrimaryReply> replies;
  std::string refusal;
  const auto handle_reply = [&](client::Reply reply) {
    replies.push_back(copy_reply(reply));
    if (std::ranges::count(kTransientErrorCodes, client::get_error_code(reply)) > 0) refusal = reply[0].text;
  };
  Result<client::BlockingClient> connection =
      client::BlockingClient::connect(root->primary_address, kReplyTimeout, options_.connector);
  const Status status = connection ? connection->execute_commands(commands, reply_count, handle_reply)
                                   : tl::unexpected(connection.error());
  if (!status) return make_error(status.error().code, "the primary at {}", status.error().message);
  if (!refusal.empty()) {
    return make_error(ErrorCode::kUnavailable, "the primary at {} replied {}", root->primary_address, refusal);
  }
  return replies;
}

}  // namespace fstore
