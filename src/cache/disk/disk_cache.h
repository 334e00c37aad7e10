#pragma once

#include "cache/disk/disk_source.h"
#include "cache/disk/disk_statistics.h"
#include "cache/disk/pack_filler.h"
#include "cache/disk/pack_scrubber.h"
#include "storage/format/catalog.h"

namespace fstore {

struct DiskCacheOptions {
  static constexpr size_t kMinCapacityBytes = 4 * kMiB;

  size_t capacity_bytes = 8 * kGiB;  // Of both files.
  FillOptions fill;
};

// Copies of the database's packs on a local disk. A page's reference names its pack and offset, so neither memory nor
// start time depends on the page count. The disk is not trusted: every page is verified when it is read. Thread-safe,
// except where noted.
class DiskCache {
 public:
  // Fills run on `executor`. Without `supplier`, the disk downloads every pack from `store`.
  DiskCache(const DiskCacheOptions& options, Executor& executor, DiskDevice& device, ObjectStore& store,
            ErrorReporter& errors, PackSupplier* supplier = nullptr);

  // Starts opening the files, unless an earlier call has. The other calls that change the cache follow this one.
  void start(uint64_t database_id);
  // Resumes once the files are open, have failed to open, or `deadline` has passed.
  Signal::Awaiter wait_until_opened(TimePoint deadline) { return open_attempted_.wait_for_change(0, deadline); }

  // These are called on the executor. See CacheTiers.
  void replace_catalog(std::span<const PackUsage> packs);
  Task<Status> add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes);
  void finish_adoption() { tracker_.finish_adoption(); }
  // Changes that no checkpoint has yet.
  void apply_changes(std::span<const PackUsage> changes);
  // The supplier's roles have changed, of some packs or of all.
  Task<> update_roles(std::vector<PackId> packs);
  Task<> update_all_roles();
  // A peer has received a damaged copy of `pack`.
  void verify_pack(PackId pack) { scrubber_.add_suspect(pack); }
  [[nodiscard]] DiskState get_state() const;
  // Those of an open import are staged again by its next listing.
  void release_all_staged_packs();
  // Removes the packs that were released until `max_release_time`, and overwrites the blocks of all removed packs.
  Task<Status> erase_released_packs(TimePoint max_release_time);

  // The packs that an import has uploaded so far, and the end of its lease.
  void stage_packs(std::vector<PackUsage> packs);
  void release_staged_packs(LeaseId import);

  [[nodiscard]] DiskSource& get_source() { return source_; }
  // True if the disk has all that it can get for now, or is unusable.
  [[nodiscard]] bool is_filled() const { return is_idle() || is_unusable(); }
  [[nodiscard]] bool is_idle() const { return !is_comparing_packs_ && filler_.is_idle(); }
  [[nodiscard]] DiskCacheStatistics get_statistics() const;

  // The id that the files hold, or 0. Both require that they are open.
  [[nodiscard]] uint64_t get_member_id() const { return file_.get_member_id(); }
  // `new_disk_nonce` is used if the files have no id yet.
  void set_member_id(uint64_t id, uint32_t new_disk_nonce);

 private:
  Task<> run(uint64_t database_id);
  Task<> compare_inherited_packs();
  [[nodiscard]] bool is_unusable() const;

  Executor& executor_;
  DiskHealth health_;
  PackIndex index_;
  PackFile file_;
  DiskSource source_;
  PackSupplier store_supplier_;
  PackSupplier& supplier_;
  PackTracker tracker_{supplier_, index_, file_};
  PackFiller filler_;
  PackScrubber scrubber_;
  uint64_t base_checkpoint_id_ = 0;
  std::atomic<bool> is_started_ = false;
  std::atomic<bool> is_comparing_packs_ = false;  // No pack counts as coverage meanwhile.
  Signal open_attempted_;
  Signal catalog_replaced_;
  TimePoint open_time_ = kNoDeadline;
  TaskGroup tasks_;
};

// The arguments of replace_catalog() and add_checkpoints().
std::vector<PackUsage> list_packs(const Catalog& catalog);
std::vector<PackUsage> collect_pack_changes(std::span<const Manifest> manifests);

}  // namespace fstore
