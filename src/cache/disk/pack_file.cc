#include "cache/disk/pack_file.h"

#include <algorithm>
#include <ranges>

#include "runtime/base/coverage.h"
#include "storage/format/coding.h"
#include "storage/object_store/object_store.h"

namespace fstore {
namespace {

// The file grows by an eighth, within these limits. Readers use threads meanwhile.
constexpr uint64_t kGrowthDivisor = 8;
constexpr uint64_t kMinGrowthBytes = 32 * kMiB;
constexpr uint64_t kMaxGrowthBytes = 8 * kGiB;
constexpr Duration kRetryInterval = 1s;

struct Record {
  PackId pack = 0;
  uint64_t database_id = 0;
  uint32_t byte_count = 0;
  Extents extents;
  uint64_t checksum = 0;

  [[nodiscard]] uint64_t compute_checksum() const {
    return compute_hash({reinterpret_cast<const char*>(this), offsetof(Record, checksum)});
  }
};
static_assert(sizeof(Record) == 64);

std::string encode_record(Record record) {
  record.checksum = record.compute_checksum();
  std::string bytes;
  append_fixed(bytes, record);
  return bytes;
}

boost::icl::discrete_interval<uint64_t> make_interval(uint64_t offset, uint64_t length) {
  return boost::icl::interval<uint64_t>::right_open(offset, offset + length);
}

std::vector<PackId> list_shard_packs(const PackIndex& index, size_t shard_index) {
  std::vector<PackId> packs;
  index.visit_shard(shard_index, [&](PackId pack, const PackState& /*state*/) { packs.push_back(pack); });
  return packs;
}

struct UsedExtent {
  uint32_t first_block;
  uint32_t block_count;
  uint32_t record_index;

  [[nodiscard]] uint64_t get_end_block() const { return uint64_t{first_block} + block_count; }
};

}  // namespace

PackFile::PackFile(DiskDevice& device, PackIndex& index, DiskHealth& health, uint64_t capacity_bytes)
    : device_(device),
      index_(index),
      health_(health),
      max_block_count_(static_cast<uint32_t>(
          std::min((capacity_bytes - sizeof(Record)) / (kDiskBlockBytes + sizeof(Record)), kMaxDiskBlockCount - 1))),
      // One for each block, so that small packs can fill the file, one for the member id, and one that
      // only version 0.4.0 uses. The capacity omits that one.
      max_record_count_(max_block_count_ + 2) {
  FSTORE_CHECK(capacity_bytes > sizeof(Record));
}

uint64_t PackFile::compute_capacity(uint64_t data_bytes) {
  return data_bytes + (data_bytes / kDiskBlockBytes + 1) * sizeof(Record);
}

Task<> PackFile::open_files(uint64_t database_id, Signal& attempted) {
  database_id_ = database_id;
  for (;; co_await sleep_for(kRetryInterval)) {
    const TimePoint start_time = get_current_time();
    const Result<DiskDevice::Contents> contents =
        co_await device_.open_files(get_data_capacity_bytes(), max_record_count_ * sizeof(Record));
    if (!contents) {
      health_.report_error(contents.error());
      if (attempted.get_generation() == 0) health_.failure_time = get_current_time();
      attempted.notify_all();
      continue;
    }
    block_count_ = static_cast<uint32_t>(contents->data_bytes / kDiskBlockBytes);
    load_records(contents->index);
    reserve_records(contents->data_bytes);  // Earlier versions did not.
    health_.read_alignment = contents->read_alignment;
    spdlog::info("disk cache: found {} MiB in {} ms", index_.get_totals().stored_bytes / kMiB,
                 to_milliseconds(get_current_time() - start_time));
    co_return attempted.notify_all();
  }
}

Task<> PackFile::monitor_files() {
  while (true) {
    co_await sleep_for(kRetryInterval);
    const Result<bool> is_recreated = co_await device_.recreate_deleted_files();
    if (is_recreated == false) continue;
    const std::string outcome = is_recreated ? "they are created and filled again" : is_recreated.error().message;
    health_.report_error({ErrorCode::kUnavailable, "the files were deleted: " + outcome});
    if (!is_recreated) continue;
    ++recreation_count_;
    reserve_records(block_count_ * kDiskBlockBytes);
    write_member_record();
    for (size_t shard_index = 0; shard_index < PackIndex::kShardCount; ++shard_index) {
      for (const PackId pack : list_shard_packs(index_, shard_index)) remove_pack(pack);
      co_await yield_to_executor();
    }
  }
}

void PackFile::load_records(std::string_view bytes) {
  record_count_ = static_cast<uint32_t>(bytes.size() / sizeof(Record));
  const auto get_record = [&](uint32_t index) { return load_fixed<Record>(&bytes[index * sizeof(Record)]); };
  std::vector<bool> is_valid(record_count_);
  std::vector<UsedExtent> extents;
  for (uint32_t index = 0; index < record_count_; ++index) {
    const Record record = get_record(index);
    is_valid[index] = record.checksum == record.compute_checksum() && record.database_id == database_id_ &&
                      !record.extents.is_empty() && record.byte_count <= record.extents.get_byte_count();
    for (size_t part = 0; is_valid[index] && part < Extents::kMaxCount; ++part) {
      const UsedExtent extent{record.extents.first_blocks[part], record.extents.block_counts[part], index};
      if (extent.block_count > 0) extents.push_back(extent);
      is_valid[index] = extent.get_end_block() <= block_count_;
    }
  }
  // After a power loss, a record that was erased can share blocks with a later one.
  std::ranges::sort(extents, {}, &UsedExtent::first_block);
  for (size_t index = 1, farthest = 0; index < extents.size(); ++index) {
    if (extents[index].first_block < extents[farthest].get_end_block()) {
      record_rare_branch("disk records overlap");
      is_valid[extents[index].record_index] = is_valid[extents[farthest].record_index] = false;
    }
    if (extents[index].get_end_block() > extents[farthest].get_end_block()) farthest = index;
  }

  for (uint32_t index = record_count_; index-- > 0;) {
    const Record record = get_record(index);
    if (is_valid[index]) {
      index_.edit_pack(record.pack, [&](PackState& state) {
        is_valid[index] = !state.is_stored() && state.total_bytes <= record.byte_count;
        if (!is_valid[index]) return;
        state.extents = record.extents;
        state.record_index = index;
        state.stored_bytes = record.byte_count;
        if (state.total_bytes == 0) state.total_bytes = record.byte_count;
      });
    }
    if (is_valid[index]) continue;
    if (record.extents.is_empty() && !member_record_index_ && record.checksum == record.compute_checksum() &&
        record.database_id == database_id_) {
      member_record_index_ = index;
      member_id_ = record.pack;
      disk_nonce_ = record.byte_count;
      continue;
    }
    record.checksum != 0 ? erase_record(index) : free_records_.push_back(index);
  }
  stale_ranges_.add(make_interval(0, block_count_ * kDiskBlockBytes));
  uint32_t next_block = 0;
  for (const UsedExtent& extent : extents) {
    if (!is_valid[extent.record_index]) continue;
    allocator_.add_free_blocks(next_block, extent.first_block - next_block);
    next_block = extent.first_block + extent.block_count;
    stale_ranges_.subtract(make_interval(extent.first_block * kDiskBlockBytes, extent.block_count * kDiskBlockBytes));
  }
  allocator_.add_free_blocks(next_block, block_count_ - next_block);
}

Task<std::optional<PackFile::Allocation>> PackFile::allocate_pack(uint64_t byte_count) {
  std::optional<Extents> extents = allocator_.allocate_extents(byte_count);
  if (!extents && co_await grow_file(byte_count)) extents = allocator_.allocate_extents(byte_count);
  if (!extents) co_return std::nullopt;
  if (const std::optional<uint32_t> record_index = allocate_record()) co_return Allocation{*extents, *record_index};
  allocator_.release_extents(*extents);
  co_return std::nullopt;
}

std::optional<uint32_t> PackFile::allocate_record() {
  if (free_records_.empty()) return record_count_ < max_record_count_ ? std::optional(record_count_++) : std::nullopt;
  const uint32_t record_index = free_records_.back();
  free_records_.pop_back();
  return record_index;
}

void PackFile::set_member_id(uint64_t id) {
  if (member_id_.exchange(id) == id) return;
  if (!member_record_index_) member_record_index_ = allocate_record();
  write_member_record();
}

void PackFile::write_member_record() {
  if (member_record_index_)
    device_.write_index(*member_record_index_ * sizeof(Record),
                        encode_record({member_id_, database_id_, get_disk_nonce().value_or(0)}));
}

Future<Status> PackFile::reserve_records(uint64_t data_bytes) {
  return device_.reserve_index(compute_capacity(data_bytes) - data_bytes);
}

Task<bool> PackFile::grow_file(uint64_t min_byte_count) {
  if (block_count_ == max_block_count_ || get_current_time() < next_growth_time_) co_return false;
  const uint64_t old_bytes = block_count_ * kDiskBlockBytes;
  // On a file system that is nearly full, the second attempt may succeed.
  for (const uint64_t step_bytes : {std::clamp(old_bytes / kGrowthDivisor, kMinGrowthBytes, kMaxGrowthBytes), 0UL}) {
    const uint64_t new_bytes = std::min(old_bytes + round_up(std::max(step_bytes, min_byte_count), kDiskBlockBytes),
                                        get_data_capacity_bytes());
    if (new_bytes == old_bytes) break;
    Status status = co_await reserve_records(new_bytes);
    if (status) status = co_await device_.grow_data(old_bytes, new_bytes);
    if (status) {
      const uint32_t old_count = std::exchange(block_count_, static_cast<uint32_t>(new_bytes / kDiskBlockBytes));
      allocator_.add_free_blocks(old_count, block_count_ - old_count);
    }
    usable_block_count_ = status && step_bytes > 0 ? max_block_count_ : std::max(block_count_, 1U);
    if (status) co_return true;
    health_.report_error(status.error());
  }
  next_growth_time_ = get_current_time() + kRetryInterval;
  co_return false;
}

void PackFile::release_allocation(const Allocation& allocation) {
  erase_record(allocation.record_index);
  allocator_.release_extents(allocation.extents);
  allocation.extents.visit_range(
      0, UINT64_MAX, [&](uint64_t offset, uint64_t length) { stale_ranges_.add(make_interval(offset, length)); });
}

// The result is not awaited: the device orders it before any write that reuses the blocks.
void PackFile::erase_record(uint32_t record_index) {
  device_.write_index(record_index * sizeof(Record), std::string(sizeof(Record), '\0'));
  free_records_.push_back(record_index);
}

Task<Status> PackFile::write_range(Extents extents, SharedBytes bytes, ByteRange range) {
  std::vector<Future<Status>> writes;
  for (const uint64_t end_offset = range.offset + range.length; range.offset < end_offset;) {
    const uint64_t request_bytes = std::min(kWriteBytes, end_offset - range.offset);
    extents.visit_range(range.offset, request_bytes, [&](uint64_t file_offset, uint64_t length) {
      const auto written_range = make_interval(file_offset, round_up(length, kDiskBlockBytes));
      stale_ranges_.subtract(written_range);
      unconfirmed_ranges_.subtract(written_range);
      if (range.offset + length == bytes->size()) writes.push_back(erase_padding(extents, bytes->size()));
      writes.push_back(device_.write_data(file_offset, std::string_view(*bytes).substr(range.offset, length), bytes));
      range.offset += length;
    });
  }
  // Writes complete in order, so only the first wait suspends.
  for (Future<Status>& write : std::views::reverse(writes)) FSTORE_CO_RETURN_IF_ERROR(co_await write);
  written_bytes_ += round_up(range.length, DiskDevice::kMaxAlignment);
  co_return Status();
}

Task<Status> PackFile::write_pack(PackId pack, Allocation allocation, SharedBytes bytes, WriteSchedule schedule) {
  FSTORE_CHECK(bytes->size() <= allocation.extents.get_byte_count());
  const uint64_t recreation_count = recreation_count_;
  for (uint64_t offset = 0; offset < bytes->size();) {
    uint64_t length = bytes->size() - offset;
    if (schedule) length = std::min(length, co_await schedule(offset));
    FSTORE_CO_RETURN_IF_ERROR(co_await write_range(allocation.extents, bytes, {offset, length}));
    offset += length;
  }
  const Record record{pack, database_id_, static_cast<uint32_t>(bytes->size()), allocation.extents};
  FSTORE_CO_RETURN_IF_ERROR(
      co_await device_.write_index(allocation.record_index * sizeof(Record), encode_record(record)));
  if (recreation_count == recreation_count_) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "the files were deleted while a pack was written");
}

void PackFile::remove_pack(PackId pack) {
  Allocation allocation;
  index_.edit_pack(pack, [&](PackState& state) {
    allocation = {std::exchange(state.extents, {}), state.record_index};
    state.stored_bytes = 0;
    state.is_damaged = false;
  });
  if (!allocation.extents.is_empty()) release_allocation(allocation);
}

// Nothing is reserved: the device orders each write before that of a pack that gets the same blocks afterwards.
Task<Status> PackFile::erase_removed_packs() {
  stale_ranges_ += std::exchange(unconfirmed_ranges_, {});
  for (uint64_t offset = 0;;) {
    const auto range = stale_ranges_.lower_bound(make_interval(offset, 1));
    if (range == stale_ranges_.end()) break;
    offset = std::max(offset, boost::icl::first(*range));
    const uint64_t length = std::min(kWriteBytes, boost::icl::last_next(*range) - offset);
    stale_ranges_.subtract(make_interval(offset, length));
    unconfirmed_ranges_.add(make_interval(offset, length));
    FSTORE_CO_RETURN_IF_ERROR(co_await write_zeros(offset, length));
    offset += length;
  }
  for (size_t shard_index = 0; has_stale_padding_ && shard_index < PackIndex::kShardCount; ++shard_index) {
    for (const PackId pack : list_shard_packs(index_, shard_index)) {
      const PackState state = index_.find_pack(pack).value_or(PackState());
      FSTORE_CO_RETURN_IF_ERROR(co_await erase_padding(state.extents, state.stored_bytes));
    }
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await device_.sync_data());
  has_stale_padding_ = false;
  unconfirmed_ranges_.clear();
  co_return Status();
}

Future<Status> PackFile::write_zeros(uint64_t offset, uint64_t length) {
  static const SharedBytes kZeros = share_bytes(std::string(kWriteBytes, '\0'));
  return device_.write_data(offset, std::string_view(*kZeros).substr(0, length), kZeros);
}

Future<Status> PackFile::erase_padding(const Extents& extents, uint64_t byte_count) {
  Future<Status> write = make_ready_future(Status());
  extents.visit_range(round_up(byte_count, DiskDevice::kMaxAlignment), kDiskBlockBytes,
                      [&](uint64_t offset, uint64_t length) { write = write_zeros(offset, length); });
  return write;
}

}  // namespace fstore
