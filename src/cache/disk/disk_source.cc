#include "cache/disk/disk_source.h"

#include <algorithm>
#include <tuple>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// Pages this close share a read, which costs less than a second one.
constexpr uint64_t kMaxGapBytes = 8 * kKiB;
constexpr uint64_t kMaxRangeBytes = 128 * kKiB;
// A read stalls if two checks find it in the device, or find that no other read has finished. Checks are counted
// instead of time, so that a pause of the process is no stall. Long reads get more of them.
constexpr Duration kStallCheckInterval = 100ms;
constexpr size_t kStallCheckCount = 2;
constexpr size_t kBytesPerStallCheck = 2 * kMiB;
// A client's read that has been queued for this long still has time to try the store.
constexpr Duration kMaxQueueTime = 1s;
constexpr Duration kProbeInterval = 10ms;
constexpr Duration kMaxProbeTime = 25ms;

uint64_t get_end_offset(const PageRead* read) { return uint64_t{read->reference.offset} + read->reference.length; }

// The number of leading `reads`, which are sorted, that one range covers.
size_t count_range_pages(std::span<PageRead* const> reads) {
  const PageReference& first = reads.front()->reference;
  size_t count = 1;
  for (; count < reads.size(); ++count) {
    const PageReference& page = reads[count]->reference;
    const bool is_near = page.offset <= get_end_offset(reads[count - 1]) + kMaxGapBytes &&
                         get_end_offset(reads[count]) - first.offset <= kMaxRangeBytes;
    if (page.pack != first.pack || !(is_near || page.offset == first.offset)) break;
  }
  return count;
}

}  // namespace

bool DiskSource::has_page(const PageReference& reference) const {
  return is_usable() && index_.find_pack(reference.pack).value_or(PackState()).is_stored();
}

Task<Status> DiskSource::read_pages(std::span<PageRead> reads, const FetchOptions& options) {
  if (!is_usable()) co_return Status();
  boost::container::small_vector<PageRead*, 4> sorted;
  for (PageRead& read : reads) {
    if (!read.page) sorted.push_back(&read);
  }
  std::ranges::sort(sorted, {}, [](PageRead* read) { return std::tie(read->reference.pack, read->reference.offset); });
  boost::container::small_vector<Range, 2> ranges;
  for (std::span<PageRead*> rest(sorted.data(), sorted.size()); !rest.empty();) {
    const std::span<PageRead*> pages = rest.first(count_range_pages(rest));
    rest = rest.subspan(pages.size());
    const Extents extents = index_.record_read(pages.front()->reference.pack);
    if (!extents.is_empty()) start_range(ranges.emplace_back(Range{pages, extents}), options.request);
  }

  const bool is_background = options.request.priority == Priority::kBackground;
  const TimePoint start_time = get_current_time();
  Status status;
  for (Range& range : ranges) {
    for (const std::shared_ptr<DiskRead>& part : range.parts) {
      if (!part->is_finished()) FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_read(*part, options.request, start_time));
    }
    const Status decoded =
        decode_range(range, is_background ? CachedPage::Lifetime::kCached : CachedPage::Lifetime::kTransient);
    range.parts.clear();
    if (decoded) continue;
    status = decoded;
    // It is no error if the pack was removed during the read.
    if (index_.mark_damaged(range.pages.front()->reference.pack, range.extents)) {
      record_rare_branch("damaged pack on the disk");
      health_.report_error(decoded.error());
    }
  }
  co_return status;
}

void DiskSource::start_range(Range& range, const RequestContext& request) {
  const size_t alignment = health_.read_alignment;
  range.offset = range.pages.front()->reference.offset / alignment * alignment;
  range.extents.visit_range(range.offset, round_up(get_end_offset(range.pages.back()), alignment) - range.offset,
                            [&](uint64_t file_offset, uint64_t length) {
                              auto read = std::make_shared<DiskRead>(file_offset, length, alignment);
                              read->reservation = request.reservation;
                              device_.start_read(range.parts.emplace_back(std::move(read)));
                            });
}

Task<Status> DiskSource::wait_for_read(DiskRead& read, const RequestContext& request, TimePoint start_time) {
  const bool is_background = request.priority == Priority::kBackground;
  const TimePoint deadline = is_background ? request.deadline : std::min(request.deadline, start_time + kMaxQueueTime);
  for (size_t stall_count = 0; stall_count < kStallCheckCount + read.length / kBytesPerStallCheck;) {
    const uint64_t hit_count = hit_count_.load(std::memory_order_relaxed);
    co_await read.finished.wait_for_change(0, std::min(deadline, get_current_time() + kStallCheckInterval));
    if (read.is_finished()) co_return Status();
    if (health_.is_suspended || get_current_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "timeout while reading the disk cache");
    }
    if (read.is_submitted || hit_count == hit_count_) ++stall_count;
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

Status DiskSource::decode_range(const Range& range, CachedPage::Lifetime lifetime) {
  std::string joined;  // Only for a range that spans extents.
  std::string_view bytes;
  for (const std::shared_ptr<DiskRead>& part : range.parts) {
    if (part->result < 0) {
      return make_error(ErrorCode::kUnavailable, "cannot read: {}", describe_errno(static_cast<int>(-part->result)));
    }
    bytes = {part->buffer.get(), static_cast<size_t>(part->result)};
    if (range.parts.size() > 1) bytes = joined.append(bytes);
  }
  Status status;
  const PageRead* previous = nullptr;
  for (PageRead* read : range.pages) {
    const PageReference& reference = read->reference;
    if (previous != nullptr && previous->reference == reference) {
      read->page = previous->page;
      continue;
    }
    previous = read;
    Result<PagePointer> page = CachedPage::decode(
        reference, bytes.substr(std::min(reference.offset - range.offset, bytes.size()), reference.length), lifetime);
    if (page) {
      read->page = std::move(*page);
      hit_count_.fetch_add(1, std::memory_order_relaxed);
    } else {
      status = tl::unexpected(page.error());
    }
  }
  return status;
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
