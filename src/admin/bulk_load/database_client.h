#pragma once

#include <absl/functional/function_ref.h>
#include <stop_token>

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "admin/client/node_verifier.h"
#include "runtime/base/backoff.h"
#include "runtime/client/connector.h"
#include "storage/metadata/history_reader.h"
#include "storage/object_store/s3_client.h"

namespace fstore {

struct DatabaseClientOptions {
  S3Options store{.retries_refusals = true};
  client::Connector connector;
  Duration retry_timeout = 2min;  // For one request to the store or the primary.
  Duration reply_timeout = 15s;   // Of the primary. Above the default --write-timeout of a node.
  // A lower limit for replies that fail their checksum, since the stored object may be damaged.
  std::optional<Duration> corruption_timeout = 10s;
  StoreAccess access = StoreAccess::kWrite;
};

// A reply with its arrays flattened.
struct PrimaryReply {
  std::string error;               // Empty unless it is an error reply.
  std::vector<uint64_t> integers;  // Of an error reply, its position.
  std::vector<std::string> strings;
};

// Blocking access to a database's store and to whichever node is its primary, for tools. A node gets commands only
// after it has proven that it uses the same store. Thread-safe.
class DatabaseClient {
 public:
  // Fails unless the store holds a database. Once `is_interrupted` is set, failed requests are no longer retried.
  static Result<std::unique_ptr<DatabaseClient>> open(const DatabaseClientOptions& options,
                                                      const std::atomic<bool>& is_interrupted);
  // For a prefix that gets its database later. Only the store may be used.
  static Result<std::unique_ptr<DatabaseClient>> open_prefix(const DatabaseClientOptions& options,
                                                             const std::atomic<bool>& is_interrupted);

  [[nodiscard]] ObjectStore& get_store() const { return *store_; }
  [[nodiscard]] uint64_t get_database_id() const { return database_id_; }
  [[nodiscard]] const std::atomic<bool>& get_interrupt_flag() const { return is_interrupted_; }
  [[nodiscard]] const std::string& get_store_url() const { return options_.store.url; }
  [[nodiscard]] const client::Connector& get_connector() const { return options_.connector; }
  [[nodiscard]] Duration get_retry_timeout() const { return options_.retry_timeout; }
  [[nodiscard]] RetryLimit get_retry_limit() const {
    return {options_.retry_timeout, &is_interrupted_, options_.corruption_timeout.value_or(options_.retry_timeout)};
  }
  [[nodiscard]] Status check_interrupt() const;

  template <typename T>
  T run_task(Task<T> task) {
    return runner_.run_task(std::move(task));
  }

  template <typename T>
  T wait_for_future(Future<T> future) {
    return future.is_ready() ? future.take_value() : run_task(await_future(std::move(future)));
  }

  // Repeats `attempt` while it fails with kUnavailable or kStoreFull, within the retry timeout, or with kCorrupt,
  // within the corruption timeout, since the damage may be in transit. A stop request on `stop_token` ends that.
  template <typename Function>
  std::invoke_result_t<Function> retry_request(Function attempt, const std::stop_token& stop_token = {}) {
    for (RetryState state;;) {
      auto result = attempt();
      const bool is_transient = has_error_code(result, ErrorCode::kUnavailable) ||
                                has_error_code(result, ErrorCode::kStoreFull) ||
                                has_error_code(result, ErrorCode::kCorrupt);
      if (!is_transient || stop_token.stop_requested()) return result;
      if (Status status = wait_for_retry(state, result.error()); !status) return tl::unexpected(status.error());
    }
  }

  Result<Root> read_root();
  // fstore::create_object() with retries.
  Status create_object(const std::string& key, const SharedBytes& body);
  Result<std::string> find_primary_address();

  // Sends encoded `commands` as one pipeline. All are sent again, to the current primary, after a lost connection or
  // a transient refusal, so they may execute more than once. Other error replies are returned as replies.
  Result<std::vector<PrimaryReply>> call_primary(std::string_view commands, size_t reply_count);
  // The same, without retries.
  Result<std::vector<PrimaryReply>> call_primary_once(std::string_view commands, size_t reply_count);
  // Fails with kPermissionDenied if the primary would refuse the write `command` to this user. It has no effect.
  Status check_rights_once(const std::vector<std::string_view>& command);

 private:
  struct RetryState {
    std::optional<TimePoint> corruption_deadline;
    TimePoint start_time = BootClock::now();
    Backoff backoff;
  };

  DatabaseClient(DatabaseClientOptions options, const std::atomic<bool>& is_interrupted)
      : options_(std::move(options)), is_interrupted_(is_interrupted) {}

  template <typename T>
  static Task<T> await_future(Future<T> future) {
    co_return co_await future;
  }

  // Fails if there is to be no retry.
  Status wait_for_retry(RetryState& state, const Error& error);
  Result<Root> read_root_once();
  Result<client::BlockingClient> connect_to_primary();

  DatabaseClientOptions options_;
  const std::atomic<bool>& is_interrupted_;
  std::atomic<TimePoint> warning_time_ = kDistantPast;
  uint64_t database_id_ = 0;
  TaskRunner runner_{"database-client"};
  std::unique_ptr<ObjectStore> store_;  // Its threads post to `runner_`.
  std::optional<NodeVerifier> verifier_;
};

}  // namespace fstore
