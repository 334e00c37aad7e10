#pragma once

#include <boost/container/small_vector.hpp>

#include "cache/disk/disk_device.h"
#include "cache/disk/disk_health.h"
#include "cache/disk/pack_index.h"
#include "cache/fetch/pack_reader.h"

namespace fstore {

// Reads pages from the packs on the disk. A backlog is waited out, because the store could not serve it either. Only a
// device that is itself slower than the store is taken out of use.
class DiskSource final : public PackReader {
 public:
  DiskSource(DiskDevice& device, PackIndex& index, DiskHealth& health)
      : device_(device), index_(index), health_(health) {}

  [[nodiscard]] PageTier get_tier() const override { return PageTier::kDisk; }
  [[nodiscard]] bool has_page(const PageReference& reference) const override;
  [[nodiscard]] bool is_congested() const override;
  Task<Status> read_pages(std::span<PageRead> reads, const FetchOptions& options) override;
  Task<Status> read_stored_bytes(PackId pack, ByteRange range, const RequestContext& request,
                                 absl::FunctionRef<void(std::string_view)> consume) override;

  // Takes a suspended device back into use once a read is fast again.
  Task<> run_probes();

  // Thread-safe.
  [[nodiscard]] uint64_t get_hit_count() const { return hit_count_; }

 private:
  // The reads of a contiguous part of a pack.
  struct Range {
    // After all have finished. `buffer` is used only if the range spans extents.
    [[nodiscard]] Result<std::string_view> join_parts(std::string& buffer) const;

    Extents extents;
    uint64_t offset = 0;  // In the pack, aligned.
    boost::container::small_vector<std::shared_ptr<DiskRead>, 1> parts;
  };

  [[nodiscard]] bool is_readable(const PackLocation& location) const {
    return location.buffer || (location.is_readable() && health_.read_alignment != 0 && !health_.is_suspended);
  }
  [[nodiscard]] uint64_t get_finished_count() const { return hit_count_ + served_count_; }
  Range start_range(const Extents& extents, ByteRange bytes, const RequestContext& request);
  Task<Status> wait_for_read(DiskRead& read, const RequestContext& request, TimePoint start_time);
  void report_damage(PackId pack, const Extents& extents, const Error& error);

  DiskDevice& device_;
  PackIndex& index_;
  DiskHealth& health_;
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<size_t> pending_call_count_ = 0;  // Of read_pages(), for clients.
  std::atomic<uint64_t> served_count_ = 0;      // Of read_stored_bytes().
  std::atomic<uint64_t> stalled_offset_ = 0;
  Signal suspended_;
};

}  // namespace fstore
