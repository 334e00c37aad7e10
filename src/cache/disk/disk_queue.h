#pragma once

#include <deque>

#include "cache/disk/disk_device.h"
#include "cache/disk/disk_health.h"
#include "cache/disk/disk_statistics.h"
#include "cache/disk/pack_index.h"
#include "cache/fetch/latency_estimator.h"
#include "cache/fetch/range_reader.h"
#include "runtime/base/task_group.h"

namespace fstore {

// One executor's reads of the local disk. A device serves its requests in order, so under overload it gets only as many
// as keep it busy; the others wait in a FairQueue, where they hold no buffer. A read whose range is being transferred
// already shares that transfer. A short read allocates nothing.
class DiskQueue final : public RangeReader {
 public:
  // Called on the executor.
  DiskQueue(DiskDevice& device, PackIndex& index, DiskHealth& health);

  [[nodiscard]] PageTier get_tier() const override { return PageTier::kDisk; }
  [[nodiscard]] std::optional<Duration> estimate_latency(TimePoint now) const override;
  void start_read(RangeRead& read) override;
  void start_probe(PackId pack, ByteRange range, TimePoint now) override;

  // For a pack that is not written yet, whose latency does not depend on the device.
  RangeReader& get_buffer_reader() { return buffer_reader_; }
  // Thread-safe.
  void add_statistics(DiskCacheStatistics& statistics) const;

 private:
  // An aligned range of a pack. The device reads its extents one after the other, into one buffer.
  struct Transfer final : DiskRead, boost::intrusive::list_base_hook<> {
    explicit Transfer(DiskQueue& owner);
    void finish_read(int64_t result) override { queue.finish_extent(*this, result); }
    [[nodiscard]] char* get_bytes() const { return (large_buffer ? large_buffer : pooled_buffer).get(); }
    [[nodiscard]] bool is_latency_sample() const;

    DiskQueue& queue;
    PackId pack = 0;
    ByteRange range;
    Extents extents;
    size_t received_bytes = 0;
    TimePoint request_time;
    TimePoint submission_time;
    size_t stall_check_count = 0;
    bool is_backfill = false;
    RangeReadList reads;
    const AlignedBuffer pooled_buffer;
    std::shared_ptr<const void> reservation;  // For `large_buffer`. See RequestContext.
    AlignedBuffer large_buffer;
  };
  struct BufferReader final : RangeReader {
    explicit BufferReader(DiskQueue& owner) : queue(owner) {}
    [[nodiscard]] PageTier get_tier() const override { return PageTier::kDisk; }
    [[nodiscard]] std::optional<Duration> estimate_latency(TimePoint /*now*/) const override { return 0s; }
    void start_read(RangeRead& read) override { queue.start_read(read); }

    DiskQueue& queue;
  };

  [[nodiscard]] bool has_capacity() const { return static_cast<double>(transfers_.size() + 1) <= depth_; }
  // Null if no short transfer is in the device.
  [[nodiscard]] const Transfer* find_oldest_transfer() const;
  // Returns false if the read needs a new transfer, and `may_start_transfer` is false.
  bool try_start_read(RangeRead& read, bool may_start_transfer, TimePoint now);
  void finish_read_later(RangeRead& read, SharedBytes pack_bytes);
  Transfer& start_transfer(PackId pack, ByteRange range, const Extents& extents, TimePoint now,
                           bool is_backfill = false);
  void start_next_backfill(TimePoint now);
  void start_next_extent(Transfer& transfer);
  void finish_extent(Transfer& transfer, int64_t result);
  void deliver_bytes(Transfer& transfer, TimePoint now);
  void report_damage(const Transfer& transfer, std::string message);
  Task<> dispatch_queued_reads();
  void adjust_depth();
  Task<> detect_stalls();

  DiskDevice& device_;
  PackIndex& index_;
  DiskHealth& health_;
  Executor& executor_ = Executor::get_current();
  BufferReader buffer_reader_{*this};
  FairQueue queue_;
  RangeReadList backfill_reads_;  // They enter the device one at a time. See kYieldingRequestBytes.
  std::deque<Transfer> transfer_storage_;
  std::vector<Transfer*> free_transfers_;
  boost::intrusive::list<Transfer> transfers_;  // In the device, oldest first.
  double depth_ = 0;                            // The limit on them. 0 before the first one.
  size_t finished_count_ = 0;                   // Since the depth was adjusted, while reads were queued.
  LatencyEstimator read_latency_;               // Including the wait in the queue.
  Duration min_device_latency_ = kStallCheckInterval;
  Duration last_device_latency_{};
  TimePoint overload_time_ = kDistantPast;  // When a sheddable read was last queued.
  Counter hit_count_;
  DurationHistogram device_latencies_;
  Signal dispatch_needed_;
  Signal transfer_started_;
  bool is_detecting_stalls_ = false;
  TaskGroup tasks_;
};

}  // namespace fstore
