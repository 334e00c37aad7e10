#include "tools/page_store/operation_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/object_store/signature_v4.h"

namespace fstore {
namespace {

constexpr uint64_t kMaxBufferedBytes = 2 * kGiB;
// The unit of pacing and of disk reads.
constexpr uint64_t kChunkSize = 256 * kKiB;
constexpr Duration kDisconnectPollInterval = 100ms;

std::mt19937_64& get_random_generator() {
  thread_local std::mt19937_64 generator(std::random_device{}());
  return generator;
}

Task<> sleep_unless_past(TimePoint time) {
  if (time > get_current_time()) co_await sleep_until(time);
}

tl::unexpected<HttpResponse> make_injected_error(const Fault& fault) {
  if (fault.kind == FaultKind::kStatus503) return make_s3_error(503, "SlowDown", "injected fault");
  if (fault.kind == FaultKind::kStatus507) return make_s3_error(507, "InsufficientStorage", "injected fault");
  if (fault.kind == FaultKind::kStatus409) return make_s3_error(409, "ConditionalRequestConflict", "injected fault");
  return make_s3_error(fault.status, fault.code, "injected fault");
}

class OperationRunner {
 public:
  OperationRunner(PageStoreState& state, const HttpRequestHead& head, const S3Operation& operation,
                  HttpServerConnection& connection)
      : state_(state), profile_(state.options.latency), head_(head), operation_(operation), connection_(connection) {}

  Task<> run() {
    ++state_.request_counts[static_cast<size_t>(operation_.method)];
    if (operation_.method == S3Method::kPut) {
      if (const auto received = co_await receive_object(); !received) {
        co_await connection_.send_response(received.error());
        co_return;
      }
    }
    const Duration latency = draw_latency();
    if (!is_within_request_rate()) {
      co_await sleep_unless_past(start_time_ + latency);
      co_await connection_.send_response(make_s3_error(503, "SlowDown", "Please reduce your request rate.").value());
      co_return;
    }
    const std::optional<Fault> fault = state_.faults.draw_fault(FaultStage::kRequest, operation_);
    if (fault && !co_await inject_request_fault(*fault, latency)) co_return;

    const Duration effect_delay(std::uniform_int_distribution<int64_t>(0, latency.count())(get_random_generator()));
    co_await sleep_unless_past(start_time_ + effect_delay);
    const S3Result<HttpResponse> result = co_await apply_effect();

    first_byte_time_ = start_time_ + latency;
    co_await sleep_unless_past(first_byte_time_ + profile_.get_transfer_time(std::min(range_.length, kChunkSize)));
    if (is_cold_) state_.directory->mark_cached(operation_.path);
    if (fault && fault->kind == FaultKind::kLoseReply) {
      co_await sleep_for(fault->delay);
      co_await drop_connection(*fault);
    } else if (result) {
      co_await send_success(*result);
    } else {
      co_await connection_.send_response(result.error());
    }
  }

 private:
  // The body is written and synced while the latency runs, so that the disk adds to it as little as possible.
  Task<S3Result<void>> receive_object() {
    const uint64_t size = operation_.body_size;
    const uint64_t buffered_size = state_.buffered_bytes.fetch_add(size);
    S3Result<void> result;
    if (buffered_size > 0 && buffered_size + size > kMaxBufferedBytes) {
      result = make_s3_error(503, "SlowDown", "too many uploads are in progress");
    } else if (const auto body = co_await connection_.read_body(size); !body) {
      result = make_s3_error(400, "IncompleteBody", body.error().message);
    } else {
      state_.bytes_received += size;
      co_await wait_for_link(size);
      start_time_ = std::max(get_current_time(), start_time_ + profile_.get_transfer_time(size));
      result = co_await state_.write_pool->run_job([&] { return stage_object(*body); });
    }
    state_.buffered_bytes -= size;
    co_return result;
  }

  Task<> wait_for_link(uint64_t size) {
    return state_.link.transfer_bytes(size, state_.options.total_bytes_per_second);
  }

  S3Result<void> stage_object(const std::string& body) {
    const std::string_view payload_hash = get_field(head_.headers, kPayloadHashHeader);
    if (!payload_hash.empty() && payload_hash != kUnsignedPayload && payload_hash != compute_sha256(body)) {
      return make_s3_error(400, "XAmzContentSHA256Mismatch", "the body does not match x-amz-content-sha256");
    }
    auto staged = state_.directory->stage_object(operation_.path, body);
    if (!staged) return make_s3_error(staged.error());
    staged_ = std::move(*staged);
    return {};
  }

  [[nodiscard]] bool is_write() const {
    return operation_.method == S3Method::kPut || operation_.method == S3Method::kDelete;
  }

  bool is_within_request_rate() {
    return is_write() ? state_.write_limiter.try_admit_request(operation_.path, profile_.prefix_writes_per_second,
                                                               get_current_time())
                      : state_.read_limiter.try_admit_request(operation_.path, profile_.prefix_reads_per_second,
                                                              get_current_time());
  }

  Duration draw_latency() {
    const Duration latency = (is_write() ? profile_.write : profile_.read).draw_sample(get_random_generator());
    is_cold_ = operation_.method == S3Method::kGet && state_.directory->is_cold(operation_.path);
    if (!is_cold_) return latency;
    ++state_.cold_read_count;
    return std::chrono::duration_cast<Duration>(latency * profile_.cold_factor);
  }

  // Returns whether the operation proceeds.
  Task<bool> inject_request_fault(const Fault& fault, Duration latency) {
    switch (fault.kind) {
      case FaultKind::kStatus503:
      case FaultKind::kStatus409:
      case FaultKind::kStatus507:
      case FaultKind::kStatus:
        co_await sleep_until(start_time_ + latency + fault.delay);
        co_await connection_.send_response(make_injected_error(fault).value());
        co_return false;
      case FaultKind::kReset:
        co_await sleep_for(fault.delay);
        co_await drop_connection(fault);
        co_return false;
      case FaultKind::kLatePut:
        if (!fault.hangs) connection_.reset_socket();
        co_await sleep_for(fault.delay);
        (void)co_await apply_effect();
        co_await drop_connection(fault);
        co_return false;
      case FaultKind::kStall:
        co_await wait_for_release(fault, fault.delay > 0s ? get_current_time() + fault.delay : kNoDeadline);
        start_time_ = get_current_time();
        if (connection_.has_peer_closed()) connection_.close_socket();
        co_return connection_.is_open();
      case FaultKind::kIgnoreIfNoneMatch:
      case FaultKind::kIgnoreIfMatch:
        condition_ = {};
        co_return true;
      case FaultKind::kNonAtomicPut:
        if (const auto object = state_.directory->open_object(operation_.path);
            object ? condition_.if_match_etag == object->metadata.etag : condition_.if_absent) {
          condition_ = {};
          co_await sleep_for(fault.delay);
        }
        co_return true;
      case FaultKind::kRejectQuotedEtag:
        if (get_field(head_.headers, "if-match").starts_with('"')) condition_.if_match_etag = "";
        co_return true;
      case FaultKind::kIgnoreRange:
        ignores_range_ = true;
        co_return true;
      default:
        co_return true;
    }
  }

  // Resumes at `deadline`, when the rules change, or when the client disconnects.
  Task<> wait_for_release(const Fault& fault, TimePoint deadline) {
    Signal& rules_changed = state_.faults.get_change_signal();
    while (connection_.is_open() && !connection_.has_peer_closed() && get_current_time() < deadline &&
           rules_changed.get_generation() == fault.generation) {
      co_await rules_changed.wait_for_change(fault.generation,
                                             std::min(deadline, get_current_time() + kDisconnectPollInterval));
    }
  }

  Task<> drop_connection(const Fault& fault) {
    if (fault.hangs) co_await wait_for_release(fault, kNoDeadline);
    connection_.reset_socket();
  }

  Task<S3Result<HttpResponse>> apply_effect() {
    switch (operation_.method) {
      case S3Method::kPut:
        co_return co_await state_.write_pool->run_job([this] { return commit_object(); });
      case S3Method::kDelete:
        co_return co_await state_.write_pool->run_job([this] { return delete_object(); });
      case S3Method::kList:
        co_return co_await state_.read_pool->run_job(
            [this] { return make_list_response(head_, operation_, *state_.directory); });
      default:
        co_return open_object();
    }
  }

  S3Result<HttpResponse> commit_object() {
    const auto staged = std::move(staged_);
    const Status status = state_.directory->commit_object(*staged, condition_);
    if (!status) return make_s3_error(status.error());
    return HttpResponse{.headers = {{"etag", staged->metadata.etag}}};
  }

  S3Result<HttpResponse> delete_object() {
    const Status status = state_.directory->delete_object(operation_.path);
    if (!status) return make_s3_error(status.error());
    return HttpResponse{.status = 204};
  }

  S3Result<HttpResponse> open_object() {
    auto object = state_.directory->open_object(operation_.path);
    if (!object) return make_s3_error(object.error());
    auto response = make_object_response(ignores_range_ ? HttpRequestHead() : head_, operation_, object->metadata);
    FSTORE_RETURN_IF_ERROR(response);
    content_length_ = response->range.length;
    if (operation_.method == S3Method::kGet) range_ = response->range;
    file_ = std::move(object->file);
    return std::move(response->head);
  }

  Task<> send_success(HttpResponse response) {
    if (!file_) content_length_ = response.body.size();
    const bool has_body = range_.length > 0 || !response.body.empty();
    const auto fault = has_body ? state_.faults.draw_fault(FaultStage::kResponseBody, operation_) : std::nullopt;
    const bool is_truncated = fault && fault->kind == FaultKind::kTruncateBody;
    if (fault) co_await sleep_for(fault->delay);
    if (is_truncated) {
      response.body.resize(response.body.size() / 2);
      range_.length /= 2;
    }
    state_.bytes_sent += response.body.size() + range_.length;
    if (operation_.path.find("/packs/") != std::string::npos) state_.pack_bytes_sent += range_.length;
    co_await wait_for_link(response.body.size());
    co_await connection_.start_response(std::move(response), content_length_);
    co_await send_range(/*corrupts_body=*/fault && !is_truncated);
    if (is_truncated && fault->hangs) co_await wait_for_release(*fault, kNoDeadline);
    if (is_truncated) connection_.close_socket();
  }

  Task<> send_range(bool corrupts_body) {
    for (uint64_t sent_size = 0; sent_size < range_.length && connection_.is_open();) {
      const uint64_t offset = range_.offset + sent_size;
      const uint64_t length = std::min(range_.length - sent_size, kChunkSize);
      const bool corrupts_chunk = corrupts_body && sent_size == 0;
      sent_size += length;
      co_await wait_for_link(length);
      co_await sleep_unless_past(first_byte_time_ + profile_.get_transfer_time(sent_size));
      if (!corrupts_chunk && is_byte_resident(file_->get(), offset + length - 1)) {
        co_await connection_.send_file(file_->get(), offset, length);
        continue;
      }
      auto chunk = co_await state_.read_pool->run_job([&] { return read_file_range(file_->get(), offset, length); });
      if (!chunk) {
        spdlog::error("object {:?}: {}", operation_.path, chunk.error().message);
        connection_.reset_socket();
        co_return;
      }
      if (corrupts_chunk) (*chunk)[get_random_generator()() % length] ^= 1;
      co_await connection_.send_bytes(*chunk, /*has_more=*/false);
    }
  }

  PageStoreState& state_;
  const LatencyProfile& profile_;
  const HttpRequestHead& head_;
  const S3Operation& operation_;
  HttpServerConnection& connection_;

  TimePoint start_time_ = get_current_time();  // When the latency starts to run.
  TimePoint first_byte_time_;
  PutCondition condition_ = operation_.condition;
  bool ignores_range_ = false;
  bool is_cold_ = false;
  std::unique_ptr<ObjectDirectory::StagedObject> staged_;
  std::shared_ptr<const FileDescriptor> file_;
  ByteRange range_;  // The part of file_ to send.
  uint64_t content_length_ = 0;
};

}  // namespace

Task<> run_s3_operation(PageStoreState& state, const HttpRequestHead& head, const S3Operation& operation,
                        HttpServerConnection& connection) {
  OperationRunner runner(state, head, operation, connection);
  co_await runner.run();
}

}  // namespace fstore
