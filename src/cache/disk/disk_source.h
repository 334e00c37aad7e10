#pragma once

#include "cache/disk/disk_queue.h"
#include "runtime/base/executor_local.h"

namespace fstore {

// The packs on the local disk, as a source of pages for this node and of bytes for its peers.
class DiskSource final : public CacheSource {
 public:
  DiskSource(DiskDevice& device, PackIndex& index, DiskHealth& health)
      : device_(device), index_(index), health_(health) {}

  [[nodiscard]] bool has_page(const PageReference& reference) const override;
  void add_readers(PackId pack, Priority priority, RangeReaders& readers) override;

  // Passes exactly `range` to `consume`, unverified, or fails: with kNotFound if the pack is not stored.
  Task<Status> read_stored_bytes(PackId pack, ByteRange range, const RequestContext& request,
                                 absl::FunctionRef<void(std::string_view)> consume);
  // Thread-safe. Sets the fields that describe reads.
  void add_statistics(DiskCacheStatistics& statistics) const;

 private:
  [[nodiscard]] bool is_readable(const PackLocation& location) const;

  DiskDevice& device_;
  PackIndex& index_;
  DiskHealth& health_;
  ExecutorLocal<DiskQueue> queues_;
};

}  // namespace fstore
