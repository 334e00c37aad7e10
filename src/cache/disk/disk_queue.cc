#include "cache/disk/disk_queue.h"

#include <algorithm>

#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"

namespace fstore {
namespace {

// Holds the pages of a short scan.
constexpr size_t kPooledBufferBytes = 32 * kKiB;
// The duration of a longer transfer says little about that of a page.
constexpr size_t kMaxSampleBytes = 256 * kKiB + DiskDevice::kMaxAlignment;
// Under overload, the depth converges so that the oldest transfer has this age. The device's own queue is not
// fair, so this is what an overload costs the tenants that are within their share.
constexpr Duration kTargetDeviceLatency = 2ms;
constexpr Duration kOverloadHoldTime = 1s;
constexpr double kMinDepth = 4;
constexpr double kDepthStep = 0.125;  // For each finished transfer.
// A transfer that others overtake, as at a bad sector, fails after this many checks. Long ones get more.
constexpr size_t kMaxTransferCheckCount = 10;
constexpr size_t kBytesPerStallCheck = 2 * kMiB;

}  // namespace

DiskQueue::Transfer::Transfer(DiskQueue& owner)
    : queue(owner), pooled_buffer(allocate_aligned_buffer(DiskDevice::kMaxAlignment, kPooledBufferBytes)) {}

bool DiskQueue::Transfer::is_latency_sample() const { return range.length <= kMaxSampleBytes; }

DiskQueue::DiskQueue(DiskDevice& device, PackIndex& index, DiskHealth& health)
    : device_(device), index_(index), health_(health) {
  tasks_.spawn(dispatch_queued_reads());
  tasks_.spawn(detect_stalls());
}

std::optional<Duration> DiskQueue::estimate_latency(TimePoint now) const {
  if (health_.is_suspended) return std::nullopt;
  const Transfer* oldest = find_oldest_transfer();
  return std::max(read_latency_.get_average(now), oldest != nullptr ? now - oldest->request_time : Duration::zero());
}

const DiskQueue::Transfer* DiskQueue::find_oldest_transfer() const {
  const auto oldest = std::ranges::find_if(transfers_, &Transfer::is_latency_sample);
  return oldest != transfers_.end() ? &*oldest : nullptr;
}

void DiskQueue::add_statistics(DiskCacheStatistics& statistics) const {
  statistics.hit_count += hit_count_.get_value();
  statistics.read_latency += device_latencies_.get_counts();
  statistics.read_queue += queue_.get_statistics();
}

void DiskQueue::start_read(RangeRead& read) {
  if (read.request->priority != Priority::kBackground) health_.record_client_read(read.start_time);
  read.is_backfill = read.is_backfill && health_.has_recent_client_read(read.start_time);
  if (read.is_backfill) {
    if (!try_start_read(read, false, read.start_time)) backfill_reads_.push_back(read);
    return start_next_backfill(read.start_time);
  }
  const bool may_start_transfer = queue_.is_empty() && (transfers_.empty() || has_capacity());
  if (try_start_read(read, may_start_transfer, read.start_time)) return queue_.record_immediate_admission();
  if (read.request->is_sheddable) overload_time_ = read.start_time;
  const TimePoint refusal_time = queue_.get_next_refusal_time();
  queue_.push(read, *read.request, 1 + read.range.length / kPooledBufferBytes, read.start_time);
  if (queue_.get_next_refusal_time() < refusal_time) dispatch_needed_.notify_all();
}

void DiskQueue::start_next_backfill(TimePoint now) {
  while (!backfill_reads_.empty() && (transfers_.empty() || has_capacity()) &&
         std::ranges::none_of(transfers_, &Transfer::is_backfill)) {
    RangeRead& read = take_first_read(backfill_reads_);
    read.start_time = now;  // Its wait says nothing about the latency of other reads.
    try_start_read(read, true, now);
  }
}

void DiskQueue::start_probe(PackId pack, ByteRange range, TimePoint now) {
  if (!transfers_.empty() || !read_latency_.is_probe_due(now)) return;
  const PackLocation location = index_.locate_pack(pack, false);
  if (!location.extents.is_empty() && range.offset + range.length <= location.byte_count) {
    start_transfer(pack, range, location.extents, now);
  }
}

bool DiskQueue::try_start_read(RangeRead& read, bool may_start_transfer, TimePoint now) {
  PackLocation location = index_.locate_pack(read.pack, false);
  const uint64_t end_offset = read.range.offset + read.range.length;
  // The intact pages of a damaged pack are usable, but a peer's fill would copy the damage.
  const bool copies_damage =
      location.is_damaged && read.page_count == 0 && read.request->priority == Priority::kBackground;
  // The rest of the pack's last block holds older data, possibly of another database.
  if (end_offset > location.byte_count || copies_damage) location = {};
  // An empty range asks whether the disk has the pack.
  if (read.range.length == 0 && location.is_readable())
    location = {.buffer = end_offset == 0 ? share_bytes({}) : nullptr};
  if (location.extents.is_empty()) {
    finish_read_later(read, std::move(location.buffer));
    return true;
  }
  for (Transfer& transfer : transfers_) {
    if (transfer.pack == read.pack && transfer.range.offset <= read.range.offset &&
        end_offset <= transfer.range.offset + transfer.range.length && transfer.extents == location.extents) {
      transfer.reads.push_back(read);
      return true;
    }
  }
  if (!may_start_transfer) return false;
  Transfer& transfer = start_transfer(read.pack, read.range, location.extents, now, read.is_backfill);
  transfer.request_time = read.start_time;
  if (transfer.large_buffer) transfer.reservation = read.request->reservation;
  transfer.reads.push_back(read);
  return true;
}

// The read is absent if `pack_bytes` is null.
void DiskQueue::finish_read_later(RangeRead& read, SharedBytes pack_bytes) {
  if (pack_bytes) hit_count_.increment(read.page_count);
  RangeReadList reads;
  reads.push_back(read);
  executor_.post([reads = std::move(reads), pack_bytes = std::move(pack_bytes)]() mutable {
    if (reads.empty()) return;
    RangeRead& first = take_first_read(reads);
    const auto bytes = pack_bytes ? std::string_view(*pack_bytes).substr(first.range.offset, first.range.length) : "";
    first.finish_read(pack_bytes ? RangeOutcome::kStoredBytes : RangeOutcome::kAbsent, bytes, get_current_time());
  });
}

DiskQueue::Transfer& DiskQueue::start_transfer(PackId pack, ByteRange range, const Extents& extents, TimePoint now,
                                               bool is_backfill) {
  if (depth_ == 0) depth_ = static_cast<double>(device_.get_max_read_depth());
  if (free_transfers_.empty()) free_transfers_.push_back(&transfer_storage_.emplace_back(*this));
  Transfer& transfer = *free_transfers_.back();
  free_transfers_.pop_back();
  transfers_.push_back(transfer);
  const size_t alignment = health_.read_alignment;
  transfer.pack = pack;
  transfer.range.offset = range.offset / alignment * alignment;
  transfer.range.length = round_up(range.offset + range.length, alignment) - transfer.range.offset;
  transfer.extents = extents;
  transfer.is_backfill = is_backfill;
  transfer.received_bytes = transfer.stall_check_count = 0;
  transfer.request_time = transfer.submission_time = now;
  if (transfer.range.length > kPooledBufferBytes) {
    transfer.large_buffer = allocate_aligned_buffer(alignment, transfer.range.length);
  }
  start_next_extent(transfer);
  if (!std::exchange(is_detecting_stalls_, true)) transfer_started_.notify_all();
  return transfer;
}

void DiskQueue::start_next_extent(Transfer& transfer) {
  transfer.buffer = {};
  uint64_t request_bytes = transfer.range.length - transfer.received_bytes;
  if (transfer.is_backfill) {
    // On a slow device, reads would accumulate behind a whole request.
    const uint64_t divisor = last_device_latency_ > kTargetDeviceLatency ? 2 : 1;
    request_bytes = std::min(request_bytes, kYieldingRequestBytes / divisor);
  }
  transfer.extents.visit_range(transfer.range.offset + transfer.received_bytes, request_bytes,
                               [&](uint64_t offset, uint64_t length) {
                                 if (!transfer.buffer.empty()) return;
                                 transfer.offset = offset;
                                 transfer.buffer = {transfer.get_bytes() + transfer.received_bytes, length};
                               });
  device_.start_read(transfer);
}

void DiskQueue::finish_extent(Transfer& transfer, int64_t result) {
  const TimePoint now = executor_.get_time();
  const Duration latency = now - transfer.submission_time;
  health_.record_finished_read(latency, now);
  transfer.received_bytes += static_cast<size_t>(std::max<int64_t>(result, 0));
  if (std::cmp_equal(result, transfer.buffer.size()) && transfer.received_bytes < transfer.range.length) {
    return start_next_extent(transfer);
  }
  device_latencies_.record_duration(latency);
  if (transfer.is_latency_sample()) {
    read_latency_.record_latency(std::min(now - transfer.request_time, kStallCheckInterval), now);
    last_device_latency_ = latency;
    min_device_latency_ = std::min(min_device_latency_, latency);
  }
  if (result < 0) {
    report_damage(transfer, "cannot read: " + describe_errno(static_cast<int>(-result)));
    fail_reads(transfer.reads, now);
  }
  deliver_bytes(transfer, now);

  transfer.large_buffer = nullptr;
  transfer.reservation = nullptr;
  transfers_.erase(transfers_.iterator_to(transfer));
  free_transfers_.push_back(&transfer);
  if (!queue_.is_empty() && finished_count_++ == 0) dispatch_needed_.notify_all();
  if (health_.is_suspended && transfers_.empty()) {
    start_transfer(transfer.pack, {transfer.range.offset, 1}, transfer.extents, now);  // A probe.
  }
  if (!health_.is_suspended) start_next_backfill(now);
}

void DiskQueue::deliver_bytes(Transfer& transfer, TimePoint now) {
  while (!transfer.reads.empty()) {
    RangeRead& read = take_first_read(transfer.reads);
    const uint64_t offset = read.range.offset - transfer.range.offset;
    const size_t page_count = read.page_count;
    if (offset + read.range.length > transfer.received_bytes) {
      report_damage(transfer, fmt::format("the data file ends within {}", get_pack_key(transfer.pack)));
      read.finish_read(RangeOutcome::kFailed, {}, now);
    } else if (page_count == 0 && index_.locate_pack(transfer.pack, false).extents != transfer.extents) {
      read.finish_read(RangeOutcome::kAbsent, {}, now);  // Another pack may have overwritten the unverified bytes.
    } else if (const std::optional<PageReference> page = read.finish_read(
                   RangeOutcome::kStoredBytes, {transfer.get_bytes() + offset, read.range.length}, now)) {
      report_damage(transfer, fmt::format("the page at offset {} of {} failed verification", page->offset,
                                          get_pack_key(transfer.pack)));
    } else {
      hit_count_.increment(page_count);
    }
  }
}

void DiskQueue::report_damage(const Transfer& transfer, std::string message) {
  // It is no error if the pack was removed during the read.
  if (!index_.mark_damaged(transfer.pack, transfer.extents)) return;
  record_rare_branch("damaged pack on the disk");
  health_.report_error({ErrorCode::kCorrupt, std::move(message)});
}

Task<> DiskQueue::dispatch_queued_reads() {
  while (true) {
    co_await dispatch_needed_.wait(queue_.get_next_refusal_time());
    const TimePoint now = executor_.get_time();
    adjust_depth();
    while (!queue_.is_empty() && (has_capacity() || health_.is_suspended)) {
      auto& read = static_cast<RangeRead&>(*queue_.pop(now));
      if (health_.is_suspended) {
        read.finish_read(RangeOutcome::kFailed, {}, now);
      } else {
        try_start_read(read, true, now);
      }
    }
    while (auto* read = static_cast<RangeRead*>(queue_.pop_refused(now))) {
      read->finish_read(read->is_shed() ? RangeOutcome::kOverloaded : RangeOutcome::kFailed, {}, now);
    }
  }
}

// A device can be slow without being saturated, and a lower depth would then cause a backlog. So the depth falls only
// under overload. Finished transfers alone would seem slow when this thread was busy, and the oldest one when it is an
// outlier.
void DiskQueue::adjust_depth() {
  const TimePoint finish_time = read_latency_.get_sample_time();
  const Transfer* oldest = find_oldest_transfer();
  const Duration latency =
      oldest != nullptr ? std::min(last_device_latency_, finish_time - oldest->submission_time) : 0s;
  const bool is_saturated = finish_time - overload_time_ < kOverloadHoldTime &&
                            latency > std::max(kTargetDeviceLatency, 2 * min_device_latency_);
  const double change =
      static_cast<double>(std::exchange(finished_count_, 0)) * (is_saturated ? -kDepthStep : kDepthStep);
  depth_ = std::min(std::max(depth_ + change, kMinDepth), static_cast<double>(device_.get_max_read_depth()));
}

Task<> DiskQueue::detect_stalls() {
  for (size_t stall_count = 0;;) {
    if (transfers_.empty()) {
      is_detecting_stalls_ = false;
      co_await transfer_started_.wait();
      stall_count = 0;
    }
    const TimePoint read_time = health_.get_last_read_time();
    co_await sleep_for(kStallCheckInterval);
    const TimePoint now = executor_.get_time();
    stall_count = read_time == health_.get_last_read_time() ? stall_count + 1 : 0;
    for (Transfer& transfer : transfers_) {
      const size_t extra_count = transfer.range.length / kBytesPerStallCheck;
      if (std::min(++transfer.stall_check_count, stall_count) >= kStallCheckCount + extra_count) {
        health_.suspend_disk(now - transfer.submission_time);
      }
      if (health_.is_suspended || transfer.stall_check_count >= kMaxTransferCheckCount + extra_count) {
        fail_reads(transfer.reads, now);
        if (transfer.is_backfill || health_.is_suspended) fail_reads(backfill_reads_, now);
      }
    }
    if (health_.is_suspended) dispatch_needed_.notify_all();
  }
}

}  // namespace fstore
