#include "storage/object_store/request_runner.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "runtime/base/backoff.h"
#include "storage/object_store/s3_response.h"

namespace fstore {
namespace {

constexpr int kMaxAttemptCount = 10;
constexpr int kMaxRefusalCount = 6;
constexpr Duration kInitialBackoff = 10ms;
constexpr Duration kMaxBackoff = 1s;
// The reason for a deletion may no longer hold after a pause of the process, so later attempts are left to the caller.
constexpr Duration kDeletionRetryPeriod = 2s;
// `Date` and the signed expiry are both truncated to seconds, so a request with less time left could expire in transit.
constexpr Duration kMinRemainingLifetime = 2500ms;
// The `Date` of a larger response is outdated by the time of its transfer.
constexpr size_t kMaxClockSampleBytes = 64 * kKiB;
constexpr int kProgressChecksPerStallTimeout = 8;
// A transfer that progresses is abandoned only below this rate, since many may share one link.
constexpr uint64_t kMinBytesPerSecond = 4 * kKiB;
// Slow downloads halve the limit once in this time. It grows by half in twice this time without them.
constexpr Duration kDecreaseInterval = 500ms;
constexpr size_t kMinLargeUploadBytes = 32 * kKiB;
constexpr Duration kSlowUploadPeriod = 5s;
constexpr int kSlowReplyTimeoutFactor = 6;
constexpr int kComparisonsPerStallTimeout = 3;
constexpr uint64_t kMinSecondDownloadSpeedup = 4;

Duration get_transfer_time(uint64_t size, uint64_t bytes_per_second) {
  return 1us * (size * 1'000'000 / bytes_per_second);
}

size_t get_body_size(const S3Request& request) { return request.body ? request.body->size() : 0; }

}  // namespace

RequestRunner::RequestRunner(RequestRunnerOptions options)
    : options_(std::move(options)), client_(loop_, options_.http), concurrency_(options_.concurrency) {
  loop_.start_thread(options_.thread_name);
}

void RequestRunner::add_traffic_to(StoreTraffic& traffic) const {
  traffic.request_count += request_count_;
  traffic.get_count += get_count_;
  traffic.put_count += put_count_;
  traffic.listing_count += listing_count_;
  traffic.deletion_count += deletion_count_;
  traffic.throttled_count += throttled_count_;
  traffic.retry_count += retry_count_;
  traffic.bytes_read += bytes_read_;
  traffic.bytes_written += bytes_written_;
  if (options_.is_limited_by_downloads) return;
  traffic.get_durations += get_durations_.get_counts();
  traffic.put_durations += put_durations_.get_counts();
}

void RequestRunner::enqueue_call(std::unique_ptr<Call> call) {
  if (queue_length_++ >= options_.max_queue_length) {
    --queue_length_;
    fail_call(*call, ErrorCode::kUnavailable, fmt::format("{} requests are already queued", options_.max_queue_length));
    return;
  }
  call->deadline = loop_.get_time() + options_.request_timeout;
  call->max_deadline = loop_.get_time() + options_.max_request_timeout +
                       get_transfer_time(get_body_size(call->request), kMinBytesPerSecond);
  loop_.post([this, queued = std::move(call)]() mutable {
    queue_.push_back(std::move(queued));
    start_worker();
  });
}

void RequestRunner::start_worker() {
  if (!queue_.empty() && workers_.get_task_count() < concurrency_.get_count()) workers_.spawn(drain_queue());
}

void RequestRunner::fail_call(Call& call, ErrorCode code, std::string_view cause) const {
  const HttpRequestHead& head = call.request.head;
  const std::string_view prefix = get_field(head.query, "prefix");
  call.fail({code, fmt::format("{} {}{}{}{}: {}", head.method, options_.origin, encode_path(head.path),
                               head.query.contains("prefix") ? "?prefix=" : "", encode_path(prefix), cause)});
}

Task<> RequestRunner::drain_queue() {
  // An attempt that is abandoned at once would only add to the store's load.
  const Duration min_attempt_time = std::min(options_.stall_timeout, options_.request_timeout / 2);
  while (!queue_.empty() && workers_.get_task_count() <= concurrency_.get_count()) {
    const std::unique_ptr<Call> call = std::move(queue_.front());
    queue_.pop_front();
    --queue_length_;
    if (loop_.get_time() + min_attempt_time < call->deadline) {
      ++running_count_;
      const TimePoint start_time = loop_.get_time();
      co_await run_call(*call);
      (call->request.body ? put_durations_ : get_durations_).record_duration(loop_.get_time() - start_time);
      --running_count_;
      start_worker();  // The limit may have risen.
    } else {
      fail_call(*call, ErrorCode::kUnavailable, "timed out while waiting for a connection");
    }
  }
}

Task<> RequestRunner::run_call(Call& call) {
  S3Request& request = call.request;
  // The store sends nothing while it makes an upload durable, for a time that grows with the size.
  Duration stall_timeout = (request.waits_for_reply ? options_.request_timeout : options_.stall_timeout) +
                           get_transfer_time(get_body_size(request), 4 * kMiB);
  call.deadline += get_transfer_time(get_body_size(request), kMiB);
  if (request.may_reply_slowly) call.deadline += (kSlowReplyTimeoutFactor - 1) * options_.request_timeout;

  const TimePoint deletion_deadline = loop_.get_time() + kDeletionRetryPeriod;
  Backoff backoff(kInitialBackoff, kMaxBackoff);
  for (int attempt_count = 1;; ++attempt_count) {
    if (attempt_count > 1) ++retry_count_;
    Task<Result<HttpResponse>> attempt =
        request.expiry_time ? run_expiring_attempt(call, stall_timeout) : run_synced_attempt(call, stall_timeout);
    const TimePoint start_time = loop_.get_time();
    auto response = co_await attempt;
    const bool awaits_credentials = response && options_.authorizer.observe_response(*response, loop_.get_time());
    const bool is_bucket_missing = response && reports_missing_bucket(*response);
    // Without a response, kInvalidArgument means that the object exceeds `max_response_size`.
    const bool has_response = response.has_value();
    const Status status = response ? call.try_complete(std::move(*response)) : tl::unexpected(response.error());
    if (status || has_error_code(status, ErrorCode::kNotFound)) *options_.has_seen_bucket = true;
    if (request.tracked_get) {
      const bool has_failed = has_error_code(status, ErrorCode::kUnavailable) ||
                              has_error_code(status, ErrorCode::kPermissionDenied) ||
                              (has_response && has_error_code(status, ErrorCode::kInvalidArgument));
      options_.read_failures->record_attempt(*request.tracked_get, start_time, !has_failed);
    }
    if (status) co_return;

    const auto& [code, cause] = status.error();
    const Duration delay = backoff.take_delay(loop_.get_time());
    const bool is_refused = code == ErrorCode::kPermissionDenied || code == ErrorCode::kInvalidArgument;
    const bool is_transient = code == ErrorCode::kUnavailable || awaits_credentials ||
                              (is_refused && options_.retries_refusals && attempt_count < kMaxRefusalCount);
    if (!is_transient || request.is_sent_once || attempt_count == kMaxAttemptCount ||
        loop_.get_time() + delay >= std::min(call.deadline, call.max_deadline)) {
      if (is_bucket_missing && !*options_.has_seen_bucket) {
        co_return fail_call(call, ErrorCode::kInvalidArgument, cause + "; create the bucket first");
      }
      fail_call(call, code, attempt_count == 1 ? cause : fmt::format("{} (attempt {})", cause, attempt_count));
      co_return;
    }
    spdlog::debug("retrying {} {:?}: {}", request.head.method, request.head.path, cause);
    co_await sleep_for(delay);
    if (request.head.method == "DELETE" && loop_.get_time() > deletion_deadline) {
      co_return fail_call(call, code, fmt::format("{} (attempt {})", cause, attempt_count));
    }
  }
}

Task<Result<HttpResponse>> RequestRunner::run_signed_attempt(Call& call, Duration& stall_timeout) {
  const uint64_t signing_time_ms =
      options_.store_clock->get_signing_time_ms(loop_.get_wall_time_ms(), BootClock::now());
  options_.authorizer.authorize_request(call.request.head, call.request.body.get(),
                                        std::chrono::sys_seconds() + 1ms * static_cast<int64_t>(signing_time_ms));
  Task<Result<HttpResponse>> attempt = get_body_size(call.request) >= kMinLargeUploadBytes
                                           ? run_large_upload(call, stall_timeout)
                                           : run_attempt(call, stall_timeout);
  Result<HttpResponse> response = co_await attempt;
  if (response && reports_clock_skew(*response))
    options_.store_clock->record_skew_refusal(signing_time_ms, parse_time_header(*response, "date"), BootClock::now());
  co_return response;
}

Task<Result<HttpResponse>> RequestRunner::run_synced_attempt(Call& call, Duration& stall_timeout) {
  Result<HttpResponse> response = co_await run_signed_attempt(call, stall_timeout);
  if (!response || !may_precede_sync(call.request.head, *response)) co_return response;
  // After a failed condition, the object may be that of an earlier attempt, or one that the store cannot read.
  call.is_put_applied = call.is_put_applied || response->status == 200;
  const Status sync = co_await sync_object(call, stall_timeout);
  if (call.is_put_applied) FSTORE_CO_RETURN_IF_ERROR(sync);
  co_return response;
}

// MinIO renames an object into place, and replies without syncing the directory. It does sync a change of the object's
// tags, on the same drives, which commits the earlier rename in the journal of ext4 and XFS.
Task<Status> RequestRunner::sync_object(const Call& put, Duration& stall_timeout) {
  TypedCall<void> call(nullptr);
  call.request = {.head = {.method = "PUT",
                           .path = put.request.head.path,
                           .query = {{"tagging", ""}},
                           .headers = {{"host", std::string(get_field(put.request.head.headers, "host"))}}},
                  .body = share_bytes("<Tagging><TagSet></TagSet></Tagging>"),
                  .max_response_size = put.request.max_response_size};
  call.deadline = std::max(put.deadline, loop_.get_time() + stall_timeout);
  call.max_deadline = put.max_deadline;
  const Result<HttpResponse> response = co_await run_signed_attempt(call, stall_timeout);
  const Status status = response.and_then(parse_tagging_response);
  if (status) co_return status;
  if (status.error().code != ErrorCode::kPermissionDenied || rejects_credentials(*response))
    co_return make_error(ErrorCode::kUnavailable, "syncing the object: {}", status.error().message);
  if (!std::exchange(has_warned_about_tagging_, true)) {
    spdlog::warn(
        "MinIO can lose its last objects in a power loss: grant s3:PutObjectTagging, with which fstore syncs "
        "them, or mount its drives with dirsync; {}",
        status.error().message);
  }
  co_return Status();
}

// The signed expiry follows from the caller's, not from the time of signing, so no pause of the process prolongs it.
Task<Result<HttpResponse>> RequestRunner::run_expiring_attempt(Call& call, Duration& stall_timeout) {
  const TimePoint expiry_time = call.request.expiry_time.value_or(kDistantPast);
  const uint64_t wall_time_ms = loop_.get_wall_time_ms();  // First, so that a pause before `now` shortens the lifetime.
  const TimePoint now = BootClock::now();
  if (now + kMinRemainingLifetime > expiry_time)
    co_return make_error(ErrorCode::kUnavailable, "the request expired before it was sent");
  const auto store_time = std::chrono::sys_seconds() +
                          1ms * static_cast<int64_t>(options_.store_clock->estimate_time_ms(wall_time_ms, now));
  const auto store_expiry_time = std::chrono::floor<std::chrono::seconds>(store_time + (expiry_time - now));

  HttpRequestHead unsigned_head = call.request.head;
  options_.authorizer.authorize_expiring_request(
      call.request.head, std::chrono::floor<std::chrono::seconds>(store_time), store_expiry_time);
  Result<HttpResponse> response = co_await run_attempt(call, stall_timeout);
  call.request.head = unsigned_head;
  if (response && reports_expired_request(*response)) {
    options_.store_clock->record_refusal(to_milliseconds(store_expiry_time.time_since_epoch()), BootClock::now());
  } else if (response && may_reject_presigning(*response) && BootClock::now() < expiry_time) {
    // Otherwise a store that accepts signatures only in the Authorization header would fill up.
    response = co_await run_signed_attempt(call, stall_timeout);
    call.request.head = std::move(unsigned_head);
    if (response && response->status < 300 && !std::exchange(has_warned_about_presigning_, true)) {
      spdlog::warn("the store refused a presigned DELETE; one with an Authorization header stays valid for 15 minutes");
    }
  }
  co_return response;
}

Task<Result<HttpResponse>> RequestRunner::run_attempt(Call& call, Duration& stall_timeout) {
  const S3Request& request = call.request;
  const TimePoint start_time = loop_.get_time();
  const auto hedge_delay = request.is_hedgeable ? hedging_.get_delay() : std::nullopt;
  TimePoint hedge_time = hedge_delay ? start_time + *hedge_delay : kNoDeadline;
  TimePoint progress_time = start_time;
  TimePoint comparison_time = request.body ? kNoDeadline : start_time + options_.stall_timeout;
  uint64_t transferred_size = 0;

  Signal finished;
  uint64_t generation = 0;
  std::vector<std::unique_ptr<HttpTransfer>> transfers;
  transfers.push_back(start_transfer(request, finished));
  while (true) {
    const TimePoint check_time = loop_.get_time() + stall_timeout / kProgressChecksPerStallTimeout;
    co_await finished.wait_for_change(generation, std::min(hedge_time, check_time));
    const TimePoint now = loop_.get_time();
    for (const auto& transfer : transfers) {
      if (options_.is_limited_by_downloads) check_download(*transfer);
      if (transfer->is_finished()) co_return finish_transfer(request, *transfer, start_time);
      if (const uint64_t size = transfer->get_transferred_size(); size > transferred_size) {
        transferred_size = size;
        progress_time = now;
      }
    }
    const TimePoint deadline =
        std::min(call.deadline, call.max_deadline) + get_transfer_time(transferred_size, kMinBytesPerSecond);
    // Socket buffers that filled slowly also drain slowly.
    const Duration drain_time =
        request.body ? std::min(progress_time - start_time, options_.request_timeout) : Duration();
    if (now >= std::min(deadline, progress_time + stall_timeout + drain_time)) {
      stall_timeout *= 2;
      // A NAT or load balancer that loses its state drops all connections silently, and each retry would take the next.
      client_.expire_idle_connections(progress_time);
      if (request.may_reply_slowly && transferred_size == 0 && now < deadline) {
        transfers.push_back(start_transfer(request, finished));
        continue;
      }
      call.deadline += progress_time - start_time;
      co_return make_error(ErrorCode::kUnavailable, "timed out after {} ms and {} body bytes",
                           to_milliseconds(now - start_time), transferred_size);
    }
    if (now >= hedge_time) {
      hedge_time = kNoDeadline;
      if (transferred_size == 0 && hedging_.try_acquire_hedge()) transfers.push_back(start_transfer(request, finished));
    }
    if (progress_time == now && now >= std::max(comparison_time, next_comparison_time_)) {
      comparison_time = now + (now - start_time);
      co_await try_second_download(request, transfers, finished);
      // A discarded second download may have finished.
      if (std::ranges::none_of(transfers, &HttpTransfer::is_finished)) generation = finished.get_generation();
    }
  }
}

// A download on one bad connection progresses, and so would end only after minutes.
Task<> RequestRunner::try_second_download(const S3Request& request,
                                          std::vector<std::unique_ptr<HttpTransfer>>& transfers, Signal& finished) {
  const auto get_total_size = [&] {
    uint64_t size = 0;
    for (const auto& transfer : transfers) size += transfer->get_transferred_size();
    return size;
  };
  const uint64_t start_size = get_total_size();
  const TimePoint end_time = loop_.get_time() + options_.stall_timeout / kComparisonsPerStallTimeout;
  next_comparison_time_ = loop_.get_time() + options_.stall_timeout;
  const uint64_t generation = finished.get_generation();
  std::unique_ptr<HttpTransfer> second = start_transfer(request, finished);
  co_await finished.wait_for_change(generation, end_time);
  // One that has finished with fewer bytes than the first has failed.
  if (second->get_transferred_size() >
      (second->is_finished() ? start_size : kMinSecondDownloadSpeedup * (get_total_size() - start_size))) {
    transfers.push_back(std::move(second));
  }
}

std::unique_ptr<HttpTransfer> RequestRunner::start_transfer(const S3Request& request, Signal& finished) {
  ++request_count_;
  if (request.body) {
    ++put_count_;
  } else if (request.head.method == "DELETE") {
    ++deletion_count_;
  } else {
    ++(request.head.query.contains("prefix") ? listing_count_ : get_count_);
  }
  return std::make_unique<HttpTransfer>(client_, request.head, request.body, request.max_response_size, finished,
                                        !request.is_sent_once);
}

// Uploads that share a slow link show no progress while buffers drain, time out together, and restart from their first
// byte. So after a timeout, attempts get the whole request timeout, and if that does not suffice, fewer run at once. A
// longer timeout would prolong an outage in which requests get no reply.
Task<Result<HttpResponse>> RequestRunner::run_large_upload(Call& call, Duration& stall_timeout) {
  const Duration max_timeout = options_.request_timeout + get_transfer_time(get_body_size(call.request), kMiB);
  while (upload_count_ >= upload_limit_) {
    co_await upload_finished_.wait();
    call.deadline = std::max(call.deadline, upload_success_time_ + max_timeout);
    if (loop_.get_time() >= call.deadline)
      co_return make_error(ErrorCode::kUnavailable, "timed out behind other uploads");
  }
  const TimePoint start_time = loop_.get_time();
  const size_t concurrent_count = ++upload_count_;
  const Duration timeout =
      start_time - slow_upload_time_ < kSlowUploadPeriod ? max_timeout : std::min(stall_timeout, max_timeout);
  Duration next_timeout = timeout;
  Result<HttpResponse> response = co_await run_attempt(call, next_timeout);
  const TimePoint now = loop_.get_time();
  if (now - start_time >= stall_timeout) slow_upload_time_ = now;
  if (next_timeout != timeout) {
    stall_timeout = next_timeout;
    slow_upload_time_ = now;
    if (timeout == max_timeout && start_time >= upload_decrease_time_) {
      upload_limit_ = std::max<size_t>(std::max(concurrent_count, upload_count_) / 2, 1);
      upload_decrease_time_ = now;
    }
  } else if (response) {
    upload_success_time_ = now;
    if (now - start_time < max_timeout / 2) ++upload_limit_;
  }
  --upload_count_;
  upload_finished_.notify_all();
  co_return response;
}

void RequestRunner::check_download(const HttpTransfer& transfer) {
  const TimePoint now = loop_.get_time();
  const Duration duration = transfer.get_receiving_duration(now);
  if (downloads_.is_slow(transfer.get_received_size(), duration)) {
    concurrency_.record_stall(now - kDecreaseInterval, now, running_count_);
    next_increase_time_ = now + 2 * kDecreaseInterval;
  } else if (transfer.is_finished()) {
    downloads_.record_download(transfer.get_received_size(), duration);
    if (now < next_increase_time_) return;
    concurrency_.increase_by_half();
    next_increase_time_ = now + 2 * kDecreaseInterval;
  }
}

Result<HttpResponse> RequestRunner::finish_transfer(const S3Request& request, HttpTransfer& transfer,
                                                    TimePoint start_time) {
  auto response = transfer.take_response();
  if (!response) return response;
  // An error document, such as that for an empty log slot, is not stored data, and its size depends on the store.
  if (response->status < 300) bytes_read_ += response->body.size();
  bytes_written_ += get_body_size(request);
  if (response->status == 503 || response->status == 429) ++throttled_count_;
  if (response->status >= 500) return response;
  if (!request.head.headers.contains("range") && response->body.size() <= kMaxClockSampleBytes) {
    if (const auto date_ms = parse_time_header(*response, "date"))
      options_.store_clock->record_date(*date_ms, BootClock::now());
  }
  const Duration latency = loop_.get_time() - start_time;
  if (request.is_hedgeable) hedging_.record_latency(latency);
  return response;
}

}  // namespace fstore
