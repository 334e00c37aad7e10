#include "support/memory_disk.h"

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <cstring>

namespace fstore {
namespace {

// Older changes survive a power loss.
constexpr Duration kWritebackDelay = 5s;

}  // namespace

void SparseFile::resize(uint64_t byte_count) {
  size_ = byte_count;
  sectors_.erase(sectors_.upper_bound(size_ / kSectorBytes), sectors_.end());
  if (const auto last = sectors_.find(size_ / kSectorBytes); last != sectors_.end()) {
    last->second.resize(std::min(last->second.size(), size_ % kSectorBytes));
  }
}

std::string SparseFile::read_bytes(uint64_t offset, size_t length) const {
  std::string bytes(std::min(length, size_ - std::min(offset, size_)), '\0');
  for (size_t position = 0; position < bytes.size();) {
    const size_t start = (offset + position) % kSectorBytes;
    const auto sector = sectors_.find((offset + position) / kSectorBytes);
    if (sector != sectors_.end() && start < sector->second.size()) {
      sector->second.copy(&bytes[position], bytes.size() - position, start);
    }
    position += kSectorBytes - start;
  }
  return bytes;
}

void SparseFile::write_bytes(uint64_t offset, std::string_view bytes) {
  size_ = std::max(size_, offset + bytes.size());
  while (!bytes.empty()) {
    const size_t start = offset % kSectorBytes;
    const std::string_view part = bytes.substr(0, kSectorBytes - start);
    std::string& sector = sectors_[offset / kSectorBytes];
    sector.resize(std::max(sector.size(), start + part.size()));
    sector.replace(start, part.size(), part);
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

void SparseFile::flip_random_bit(std::mt19937_64& random) {
  if (sectors_.empty()) return;
  std::string& sector = std::next(sectors_.begin(), static_cast<ptrdiff_t>(random() % sectors_.size()))->second;
  const size_t byte_count = sector.find_last_not_of('\0') + 1;
  if (byte_count == 0) return;
  const uint64_t bit_index = random() % (8 * byte_count);
  sector[bit_index / 8] = static_cast<char>(sector[bit_index / 8] ^ (1 << (bit_index % 8)));
}

void MemoryDisk::Change::apply(DiskFiles& files) const {
  bytes.empty() ? (files.*file).resize(offset) : (files.*file).write_bytes(offset, bytes);
}

template <typename Operation>
auto MemoryDisk::enqueue_write(Operation operation) {
  Promise<decltype(operation())> promise;
  writes_.emplace_back([promise, operation = std::move(operation)]() mutable { promise.set_value(operation()); });
  if (writes_.size() == 1) start_next_write();
  return promise.get_future();
}

void MemoryDisk::start_next_write() {
  complete_after(behavior_.write_latency, [this] {
    writes_.front()();
    writes_.pop_front();
    if (!writes_.empty()) start_next_write();
  });
}

void MemoryDisk::complete_after(Duration latency, Callback completion) {
  executor_.start_timer(executor_.get_time() + latency,
                        [this, close_count = close_count_, completion = std::move(completion)]() mutable {
                          if (close_count != close_count_) return;
                          is_hung_ ? held_completions_.push_back(std::move(completion)) : completion();
                        });
}

Future<Result<DiskDevice::Contents>> MemoryDisk::open_files(uint64_t max_data_bytes, uint64_t max_index_bytes) {
  return enqueue_write([=, this]() -> Result<Contents> {
    if (behavior_.fails_to_open) return make_error(ErrorCode::kUnavailable, "cannot open: injected fault");
    is_open_ = true;
    if (files_.data.get_size() > max_data_bytes) record_change(&DiskFiles::data, max_data_bytes);
    if (files_.index.get_size() > max_index_bytes) record_change(&DiskFiles::index, max_index_bytes);
    return Contents{files_.index.read_bytes(0, SIZE_MAX), files_.data.get_size(), behavior_.read_alignment};
  });
}

Future<Status> MemoryDisk::grow_data(uint64_t old_byte_count, uint64_t new_byte_count) {
  FSTORE_CHECK(is_open_ && old_byte_count < new_byte_count);
  return enqueue_write([=, this]() -> Status {
    if (new_byte_count > behavior_.max_data_bytes || behavior_.is_file_system_full) {
      return make_error(ErrorCode::kUnavailable, "cannot extend the data file: the file system is full");
    }
    record_change(&DiskFiles::data, new_byte_count);
    return {};
  });
}

Future<Status> MemoryDisk::reserve_index(uint64_t byte_count) {
  if (!behavior_.is_file_system_full) reserved_index_bytes_ = std::max(reserved_index_bytes_, byte_count);
  return make_ready_future(Status());
}

Future<Status> MemoryDisk::write_data(uint64_t offset, std::string_view bytes, SharedBytes owner) {
  FSTORE_CHECK(is_open_ && offset % kMaxAlignment == 0);
  return enqueue_write([=, this, owner = std::move(owner)] {
    std::string padded(bytes);
    padded.resize((bytes.size() + kMaxAlignment - 1) / kMaxAlignment * kMaxAlignment);
    counters_.written_data_bytes += padded.size();
    return write_file(&DiskFiles::data, offset, padded);
  });
}

Future<Status> MemoryDisk::write_index(uint64_t offset, std::string bytes) {
  FSTORE_CHECK(is_open_);
  return enqueue_write([=, this, bytes = std::move(bytes)]() -> Status {
    if (behavior_.is_file_system_full && offset >= std::max(reserved_index_bytes_, files_.index.get_size())) {
      return make_error(ErrorCode::kUnavailable, "cannot extend the index file: the file system is full");
    }
    return write_file(&DiskFiles::index, offset, bytes);
  });
}

Future<Status> MemoryDisk::sync_data() {
  return enqueue_write([this] {
    durable_files_.data = files_.data;
    std::erase_if(unsynchronized_changes_, [](const Change& change) { return change.file == &DiskFiles::data; });
    return Status();
  });
}

Status MemoryDisk::write_file(SparseFile DiskFiles::* file, uint64_t offset, std::string_view bytes) {
  const bool has_failed = draw_chance(behavior_.write_error_probability);
  if (has_failed) bytes.remove_suffix(bytes.size() / 2);
  for (size_t position = 0; position < bytes.size(); position += SparseFile::kSectorBytes) {
    record_change(file, offset + position, bytes.substr(position, SparseFile::kSectorBytes));
  }
  if (has_failed) return make_error(ErrorCode::kUnavailable, "cannot write: injected fault");
  return {};
}

void MemoryDisk::record_change(SparseFile DiskFiles::* file, uint64_t offset, std::string_view bytes) {
  const TimePoint now = executor_.get_time();
  unsynchronized_changes_.push_back({now, file, offset, std::string(bytes)});
  unsynchronized_changes_.back().apply(files_);
  for (; now - unsynchronized_changes_.front().time > kWritebackDelay; unsynchronized_changes_.pop_front()) {
    unsynchronized_changes_.front().apply(durable_files_);
  }
}

void MemoryDisk::start_read(DiskRead& read) {
  const size_t alignment = behavior_.read_alignment;
  FSTORE_CHECK(is_open_ && !read.buffer.empty() && read.offset % alignment == 0 && read.buffer.size() % alignment == 0);
  queued_reads_.emplace_back(&read, &Executor::get_current());
  submit_reads();
}

void MemoryDisk::submit_reads() {
  for (; !queued_reads_.empty() && submitted_read_count_ < behavior_.queue_depth; queued_reads_.pop_front()) {
    const auto [read, requester] = queued_reads_.front();
    ++submitted_read_count_;
    ++counters_.read_count;
    counters_.read_bytes += read->buffer.size();
    complete_after(behavior_.read_latency, [this, read, requester] {
      const std::string bytes = files_.data.read_bytes(read->offset, read->buffer.size());
      std::ranges::copy(bytes, read->buffer.begin());
      const int64_t result = draw_chance(behavior_.read_error_probability) ? -EIO : std::ssize(bytes);
      requester->post([read, result] { read->finish_read(result); });
      --submitted_read_count_;
      submit_reads();
    });
  }
}

void MemoryDisk::resume() {
  is_hung_ = false;
  for (Callback& completion : std::exchange(held_completions_, {})) completion();
}

void MemoryDisk::close_files() {
  is_open_ = false;
  ++close_count_;
  held_completions_.clear();
  writes_.clear();
  queued_reads_.clear();
  submitted_read_count_ = 0;
}

void MemoryDisk::lose_power() {
  close_files();
  const double survival_probability = static_cast<double>(random_() % 10) / 10;
  for (const Change& change : unsynchronized_changes_) {
    if (draw_chance(survival_probability)) change.apply(durable_files_);
  }
  replace_files(durable_files_);
}

void MemoryDisk::replace_files(DiskFiles files) {
  unsynchronized_changes_.clear();
  durable_files_ = files;
  files_ = std::move(files);
}

void MemoryDisk::flip_random_bits(size_t data_bit_count, size_t index_bit_count) {
  for (size_t index = 0; index < data_bit_count; ++index) files_.data.flip_random_bit(random_);
  for (size_t index = 0; index < index_bit_count; ++index) files_.index.flip_random_bit(random_);
}

bool MemoryDisk::draw_chance(double probability) {
  return probability > 0 && std::ldexp(static_cast<double>(random_() >> 11), -53) < probability;
}

}  // namespace fstore
