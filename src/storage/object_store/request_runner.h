#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/event_loop.h"
#include "runtime/base/task_group.h"
#include "runtime/http/client.h"
#include "storage/object_store/concurrency_limit.h"
#include "storage/object_store/download_monitor.h"
#include "storage/object_store/hedging_policy.h"
#include "storage/object_store/object_store.h"
#include "storage/object_store/read_failure_tracker.h"
#include "storage/object_store/request_authorizer.h"
#include "storage/object_store/store_clock_estimator.h"

namespace fstore {

struct S3Request {
  HttpRequestHead head;
  SharedBytes body;  // Null unless the method is PUT.
  size_t max_response_size = 0;
  bool is_hedgeable = false;
  bool waits_for_reply = false;  // See PutRequest.
  bool is_sent_once = false;     // See PutRequest.
  // A correct store may send nothing for many seconds, as MinIO does while it reads the whole directory of a listing.
  // A stalled transfer then continues beside its repetition, and the request timeout is longer.
  bool may_reply_slowly = false;
  std::optional<GetRequest> tracked_get;  // For the ReadFailureTracker.
  std::optional<TimePoint> expiry_time;   // See DeleteRequest.
};

struct RequestRunnerOptions {
  std::string thread_name;
  std::string origin;  // http(s)://HOST[:PORT], for error messages.
  HttpClientOptions http;
  RequestAuthorizer authorizer;
  bool retries_refusals = false;  // See S3Options.
  // Shared by the runners of one client.
  std::shared_ptr<std::atomic<bool>> has_seen_bucket = std::make_shared<std::atomic<bool>>();
  std::shared_ptr<ReadFailureTracker> read_failures = std::make_shared<ReadFailureTracker>();
  std::shared_ptr<StoreClockEstimator> store_clock = std::make_shared<StoreClockEstimator>();
  ConcurrencyLimit::Options concurrency;
  // Otherwise the limit is fixed. Latency and stalls never lower it, because a slow store needs the concurrency.
  bool is_limited_by_downloads = false;
  size_t max_queue_length = 0;
  Duration stall_timeout{};
  Duration request_timeout{};
  Duration max_request_timeout{};
};

// Runs requests on its own thread and connections: queueing, signing, timeouts, retries and
// hedging. The public methods are thread-safe.
class RequestRunner {
 public:
  template <typename T>
  using ResponseParser = absl::AnyInvocable<Result<T>(HttpResponse)>;

  explicit RequestRunner(RequestRunnerOptions options);
  ~RequestRunner() { loop_.stop(); }

  // Repeats `request` while it or `parse_response` fails with kUnavailable, within the request timeout.
  template <typename T>
  Future<Result<T>> submit_request(S3Request request, ResponseParser<T> parse_response) {
    auto call = std::make_unique<TypedCall<T>>(std::move(parse_response));
    call->request = std::move(request);
    auto future = call->promise.get_future();
    enqueue_call(std::move(call));
    return future;
  }

  // The number of unfinished requests.
  [[nodiscard]] size_t get_load() const { return queue_length_ + running_count_; }
  [[nodiscard]] uint64_t get_throttled_count() const { return throttled_count_; }
  void add_traffic_to(StoreTraffic& traffic) const;

 private:
  struct Call {
    virtual ~Call() = default;
    // Completes the call if the response is a success.
    virtual Status try_complete(HttpResponse response) = 0;
    virtual void fail(Error error) = 0;

    S3Request request;
    TimePoint deadline;
    TimePoint max_deadline;
    bool is_put_applied = false;
  };

  template <typename T>
  struct TypedCall final : Call {
    explicit TypedCall(ResponseParser<T> parser) : parse_response(std::move(parser)) {}
    ~TypedCall() override {
      if (!promise.get_future().is_ready()) fail({ErrorCode::kUnavailable, "the S3 client was closed"});
    }
    Status try_complete(HttpResponse response) override {
      Result<T> result = parse_response(std::move(response));
      FSTORE_RETURN_IF_ERROR(result);
      promise.set_value(std::move(result));
      return {};
    }
    void fail(Error error) override { promise.set_value(tl::unexpected(std::move(error))); }

    ResponseParser<T> parse_response;
    Promise<Result<T>> promise;
  };

  void enqueue_call(std::unique_ptr<Call> call);
  void fail_call(Call& call, ErrorCode code, std::string_view cause) const;
  void start_worker();
  Task<> drain_queue();
  Task<> run_call(Call& call);
  // Signs the request, and runs one attempt of it.
  Task<Result<HttpResponse>> run_signed_attempt(Call& call, Duration& stall_timeout);
  // The same, followed by sync_object() if the store needs that.
  Task<Result<HttpResponse>> run_synced_attempt(Call& call, Duration& stall_timeout);
  // Makes the object of a PUT durable on MinIO. Fails only if that may succeed later.
  Task<Status> sync_object(const Call& put, Duration& stall_timeout);
  // Replaces run_signed_attempt() for a request with an `expiry_time`.
  Task<Result<HttpResponse>> run_expiring_attempt(Call& call, Duration& stall_timeout);
  // `stall_timeout` is doubled if the attempt exceeds it. Time with progress does not count towards the call's
  // deadline.
  Task<Result<HttpResponse>> run_attempt(Call& call, Duration& stall_timeout);
  // Replaces run_attempt() for an upload whose duration depends on the link.
  Task<Result<HttpResponse>> run_large_upload(Call& call, Duration& stall_timeout);
  // Compares a long download with a second one for a short time, and appends that to `transfers` if it is much faster.
  Task<> try_second_download(const S3Request& request, std::vector<std::unique_ptr<HttpTransfer>>& transfers,
                             Signal& finished);
  std::unique_ptr<HttpTransfer> start_transfer(const S3Request& request, Signal& finished);
  void check_download(const HttpTransfer& transfer);
  Result<HttpResponse> finish_transfer(const S3Request& request, HttpTransfer& transfer, TimePoint start_time);

  RequestRunnerOptions options_;
  std::atomic<size_t> queue_length_ = 0;  // Includes calls that are posted to the loop.
  std::atomic<size_t> running_count_ = 0;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> throttled_count_ = 0;
  std::atomic<uint64_t> retry_count_ = 0;
  std::atomic<uint64_t> get_count_ = 0;
  std::atomic<uint64_t> put_count_ = 0;
  std::atomic<uint64_t> listing_count_ = 0;
  std::atomic<uint64_t> deletion_count_ = 0;
  std::atomic<uint64_t> bytes_read_ = 0;
  std::atomic<uint64_t> bytes_written_ = 0;
  DurationHistogram get_durations_;
  DurationHistogram put_durations_;

  EventLoop loop_;
  HttpClient client_;
  HedgingPolicy hedging_;
  ConcurrencyLimit concurrency_;
  DownloadMonitor downloads_;
  TimePoint next_increase_time_ = kDistantPast;    // With is_limited_by_downloads.
  TimePoint next_comparison_time_ = kDistantPast;  // One at a time adds little to a congested link.
  // Of the large uploads.
  size_t upload_count_ = 0;
  size_t upload_limit_ = options_.concurrency.max_count;
  Signal upload_finished_;
  TimePoint upload_decrease_time_ = kDistantPast;
  TimePoint upload_success_time_ = kDistantPast;
  TimePoint slow_upload_time_ = kDistantPast;
  bool has_warned_about_presigning_ = false;
  bool has_warned_about_tagging_ = false;
  std::deque<std::unique_ptr<Call>> queue_;
  TaskGroup workers_;
};

}  // namespace fstore
