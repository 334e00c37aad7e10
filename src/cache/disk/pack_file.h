#pragma once

#include <boost/icl/interval_set.hpp>
#include <vector>

#include "cache/disk/disk_device.h"
#include "cache/disk/disk_health.h"
#include "cache/disk/pack_index.h"

namespace fstore {

// Places packs in the data file, and keeps a record of each in the index file. It needs no fsync: every page is
// verified when it is read, so a record that outlived its data costs one refill. Used on one executor.
class PackFile {
 public:
  struct Allocation {
    Extents extents;
    uint32_t record_index = 0;
  };

  // A read can queue behind one write, so writes are short.
  static constexpr uint64_t kWriteBytes = 256 * kKiB;
  // Resumes once the byte at the given offset of a pack is due, and returns how many are due from there: a multiple of
  // kDiskBlockBytes, or at least the rest.
  using WriteSchedule = absl::AnyInvocable<Task<uint64_t>(uint64_t)>;

  // `capacity_bytes` limits both files together.
  PackFile(DiskDevice& device, PackIndex& index, DiskHealth& health, uint64_t capacity_bytes);
  // The capacity that allows a data file of `data_bytes`.
  static uint64_t compute_capacity(uint64_t data_bytes);

  // Retries until the files open, and adds the packs of this database to the index.
  Task<> open_files(uint64_t database_id, Signal& attempted);
  // Polls for files that were deleted while open, creates them again, and removes all packs so that they are refilled.
  Task<> monitor_files();

  // Extends the data file if the pack does not fit otherwise. One call at a time.
  Task<std::optional<Allocation>> allocate_pack(uint64_t byte_count);
  // Finds out whether a full file system has space again. Not concurrent with allocate_pack().
  Task<> retry_growth() { co_await grow_file(0); }
  void release_allocation(const Allocation& allocation);
  // After a success, the caller adds the allocation to the index. Without `schedule`, all bytes are due at once.
  Task<Status> write_pack(PackId pack, Allocation allocation, SharedBytes bytes, WriteSchedule schedule = nullptr);
  // Does nothing unless the pack is stored.
  void remove_pack(PackId pack);
  // Durably overwrites what is left of the packs that were removed before the call, by this process or an earlier one.
  Task<Status> erase_removed_packs();

  // Keeps the id in a record without extents.
  void set_member_id(uint64_t id);

  // Thread-safe, like the next four. 0 if the files hold none.
  [[nodiscard]] uint64_t get_member_id() const { return member_id_; }
  // These two are thread-safe.
  [[nodiscard]] std::optional<uint32_t> get_disk_nonce() const {
    const uint64_t nonce = disk_nonce_;
    return nonce <= UINT32_MAX ? std::optional(static_cast<uint32_t>(nonce)) : std::nullopt;
  }
  void set_disk_nonce(uint32_t nonce) { disk_nonce_ = nonce; }
  [[nodiscard]] uint64_t get_data_capacity_bytes() const { return max_block_count_ * kDiskBlockBytes; }
  [[nodiscard]] bool is_file_system_full() const { return usable_block_count_ < max_block_count_; }
  // Less than the data capacity while the file system is full.
  [[nodiscard]] uint64_t get_usable_bytes() const { return usable_block_count_ * kDiskBlockBytes; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  void load_records(std::string_view bytes);
  std::optional<uint32_t> allocate_record();
  void write_member_record();
  void erase_record(uint32_t record_index);
  // Allocates a record for each block, so that a full file system leaves all of the data file usable.
  Future<Status> reserve_records(uint64_t data_bytes);
  Task<bool> grow_file(uint64_t min_byte_count);
  // Queues all requests at once, so that the device does not wait for this executor between them.
  Task<Status> write_range(Extents extents, SharedBytes bytes, ByteRange range);
  Future<Status> write_zeros(uint64_t offset, uint64_t length);
  // Overwrites the rest of the last block of a pack of `byte_count` bytes.
  Future<Status> erase_padding(const Extents& extents, uint64_t byte_count);

  DiskDevice& device_;
  PackIndex& index_;
  DiskHealth& health_;
  const uint32_t max_block_count_;
  const uint32_t max_record_count_;
  std::atomic<uint32_t> usable_block_count_ = max_block_count_;
  uint64_t database_id_ = 0;
  uint64_t recreation_count_ = 0;
  uint32_t block_count_ = 0;
  uint32_t record_count_ = 0;
  std::vector<uint32_t> free_records_;
  ExtentAllocator allocator_;
  boost::icl::interval_set<uint64_t> stale_ranges_;  // Of the data file. They may hold the bytes of removed packs.
  // Taken from `stale_ranges_` by an erasure that is running or has failed.
  boost::icl::interval_set<uint64_t> unconfirmed_ranges_;
  bool has_stale_padding_ = true;  // Earlier versions did not overwrite it.
  TimePoint next_growth_time_ = kDistantPast;
  std::optional<uint32_t> member_record_index_;
  std::atomic<uint64_t> member_id_ = 0;
  std::atomic<uint64_t> disk_nonce_ = UINT64_MAX;  // Stored as the byte count of the member id's record.
  std::atomic<uint64_t> written_bytes_ = 0;
};

}  // namespace fstore
