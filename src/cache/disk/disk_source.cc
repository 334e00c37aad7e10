#include "cache/disk/disk_source.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "cache/fetch/page_runs.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// A read stalls if two checks find it in the device, or find that no other read has finished. Checks are counted
// instead of time, so that a pause of the process is no stall. Long reads get more of them.
constexpr Duration kStallCheckInterval = 100ms;
constexpr size_t kStallCheckCount = 2;
constexpr size_t kBytesPerStallCheck = 2 * kMiB;
// A client's read that has been queued for this long still has time to try the store.
constexpr Duration kMaxQueueTime = 1s;
// This many reads keep the device busy. More would only pin pages, at the expense of the memory cache, whose misses
// would then prolong the backlog.
constexpr size_t kCongestedCallCount = 64;
constexpr Duration kProbeInterval = 10ms;
constexpr Duration kMaxProbeTime = 25ms;

}  // namespace

bool DiskSource::has_page(const PageReference& reference) const {
  return is_readable(index_.locate_pack(reference.pack, false));
}

bool DiskSource::is_congested() const {
  return pending_call_count_.load(std::memory_order_relaxed) >= kCongestedCallCount;
}

Task<Status> DiskSource::read_pages(std::span<PageRead> reads, const FetchOptions& options) {
  const PageRuns runs(reads);
  boost::container::small_vector<std::pair<PageRun, Range>, 2> ranges;
  for (const PageRun& run : runs.get_runs()) {
    const PackLocation location = index_.locate_pack(run.get_pack(), true);
    if (location.buffer) {
      if (run.decode_pages(*location.buffer, 0, options.request.priority)) hit_count_ += run.pages.size();
    } else if (is_readable(location)) {
      ranges.emplace_back(run, start_range(location.extents, run.get_range(), options.request));
    }
  }

  const size_t call_count = options.request.priority == Priority::kRead ? 1 : 0;
  pending_call_count_.fetch_add(call_count, std::memory_order_relaxed);
  const absl::Cleanup end_call = [&] { pending_call_count_.fetch_sub(call_count, std::memory_order_relaxed); };
  const TimePoint start_time = get_current_time();
  Status status;
  for (auto& [run, range] : ranges) {
    for (const std::shared_ptr<DiskRead>& part : range.parts) {
      if (!part->is_finished()) FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_read(*part, options.request, start_time));
    }
    std::string buffer;
    const Result<std::string_view> bytes = range.join_parts(buffer);
    const Status decoded =
        bytes ? run.decode_pages(*bytes, range.offset, options.request.priority) : tl::unexpected(bytes.error());
    range.parts.clear();
    const auto page_count =
        std::ranges::count_if(run.pages, [](const PageRead* read) { return read->page != nullptr; });
    hit_count_.fetch_add(static_cast<uint64_t>(page_count), std::memory_order_relaxed);
    if (decoded) continue;
    status = decoded;
    report_damage(run.get_pack(), range.extents, decoded.error());
  }
  co_return status;
}

Task<Status> DiskSource::read_stored_bytes(PackId pack, ByteRange range, const RequestContext& request,
                                           absl::FunctionRef<void(std::string_view)> consume) {
  const tl::unexpected<Error> absent({ErrorCode::kNotFound, "absent"});
  const PackLocation location = index_.locate_pack(pack, request.priority == Priority::kRead);
  // The rest of the pack's last block holds older data, possibly of another database.
  if (!is_readable(location) || range.offset + range.length > location.byte_count) co_return absent;
  // A client can use the intact pages of a damaged pack, but a fill would copy the damage.
  if (location.is_damaged && request.priority == Priority::kBackground) co_return absent;
  if (location.buffer) {
    consume(std::string_view(*location.buffer).substr(range.offset, range.length));
    co_return Status();
  }
  const Extents& extents = location.extents;
  const Range read = start_range(extents, range, request);
  const TimePoint start_time = get_current_time();
  for (const std::shared_ptr<DiskRead>& part : read.parts) {
    if (!part->is_finished()) FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_read(*part, request, start_time));
  }
  served_count_.fetch_add(1, std::memory_order_relaxed);
  if (index_.locate_pack(pack, false).extents != extents) co_return absent;  // Another pack may have overwritten it.
  std::string buffer;
  const Result<std::string_view> bytes = read.join_parts(buffer);
  if (!bytes) report_damage(pack, extents, bytes.error());
  FSTORE_CO_RETURN_IF_ERROR(bytes);
  const uint64_t skipped_bytes = range.offset - read.offset;
  if (bytes->size() < skipped_bytes + range.length) co_return absent;
  consume(bytes->substr(skipped_bytes, range.length));
  co_return Status();
}

DiskSource::Range DiskSource::start_range(const Extents& extents, ByteRange bytes, const RequestContext& request) {
  const size_t alignment = health_.read_alignment;
  Range range{extents, bytes.offset / alignment * alignment};
  extents.visit_range(range.offset, round_up(bytes.offset + bytes.length, alignment) - range.offset,
                      [&](uint64_t file_offset, uint64_t length) {
                        auto read = std::make_shared<DiskRead>(file_offset, length, alignment);
                        read->reservation = request.reservation;
                        device_.start_read(range.parts.emplace_back(std::move(read)));
                      });
  return range;
}

Task<Status> DiskSource::wait_for_read(DiskRead& read, const RequestContext& request, TimePoint start_time) {
  const bool is_background = request.priority == Priority::kBackground;
  const TimePoint deadline = is_background ? request.deadline : std::min(request.deadline, start_time + kMaxQueueTime);
  for (size_t stall_count = 0; stall_count < kStallCheckCount + read.length / kBytesPerStallCheck;) {
    const uint64_t finished_count = get_finished_count();
    co_await read.finished.wait_for_change(0, std::min(deadline, get_current_time() + kStallCheckInterval));
    if (read.is_finished()) co_return Status();
    if (health_.is_suspended || get_current_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "timeout while reading the disk cache");
    }
    if (read.is_submitted || finished_count == get_finished_count()) ++stall_count;
  }
  record_rare_branch("disk suspended");
  const auto error = make_error(ErrorCode::kUnavailable, "a read of {} bytes has been pending for {} ms", read.length,
                                to_milliseconds(get_current_time() - start_time));
  health_.report_error(error.value());
  stalled_offset_ = read.offset;
  health_.is_suspended = true;
  suspended_.notify_all();
  co_return error;
}

Result<std::string_view> DiskSource::Range::join_parts(std::string& buffer) const {
  std::string_view bytes;
  for (const std::shared_ptr<DiskRead>& part : parts) {
    if (part->result < 0) {
      return make_error(ErrorCode::kUnavailable, "cannot read: {}", describe_errno(static_cast<int>(-part->result)));
    }
    bytes = {part->buffer.get(), static_cast<size_t>(part->result)};
    if (parts.size() > 1) bytes = buffer.append(bytes);
  }
  return bytes;
}

void DiskSource::report_damage(PackId pack, const Extents& extents, const Error& error) {
  // It is no error if the pack was removed during the read.
  if (!index_.mark_damaged(pack, extents)) return;
  record_rare_branch("damaged pack on the disk");
  health_.report_error(error);
}

Task<> DiskSource::run_probes() {
  while (true) {
    const uint64_t generation = suspended_.get_generation();
    if (!health_.is_suspended) {
      co_await suspended_.wait_for_change(generation);
      continue;
    }
    const size_t alignment = health_.read_alignment;
    const auto probe = std::make_shared<DiskRead>(stalled_offset_, alignment, alignment);
    const TimePoint start_time = get_current_time();
    device_.start_read(probe);
    co_await probe->finished.wait_for_change(0);
    health_.is_suspended = get_current_time() - start_time > kMaxProbeTime;
    if (health_.is_suspended) co_await sleep_for(kProbeInterval);
  }
}

}  // namespace fstore
