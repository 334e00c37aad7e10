#pragma once

#include <list>
#include <random>

#include "quorum/member/log_disk.h"

namespace fstore::quorum {

// A disk in virtual time. It outlives the processes that use it.
class SimulatedLogDisk final : public LogDisk {
 public:
  explicit SimulatedLogDisk(uint64_t seed) : random_(seed) {}

  [[nodiscard]] uint64_t get_initial_bytes() const override { return initial_bytes_; }
  Future<Status> write_blocks(uint64_t offset, std::string blocks) override {
    FSTORE_CHECK(offset % kBlockBytes == 0 && blocks.size() % kBlockBytes == 0);
    // A frame never overwrites anything.
    FSTORE_CHECK(offset == 0 || bytes.substr(offset, blocks.size()) == std::string(blocks.size(), '\0'));
    ++frame_write_count;
    return start_write(offset, std::move(blocks));
  }
  Future<Status> zero_blocks(Extent extent) override {
    if (extent.get_end() > std::max(file_system_bytes, bytes.size())) {
      return make_ready_future<Status>(make_error(ErrorCode::kStoreFull, "no space"));
    }
    return start_write(extent.offset, std::string(extent.byte_count, '\0'));
  }
  Future<Result<std::string>> read_blocks(Extent extent) override {
    if (unreadable_offset >= extent.offset && unreadable_offset < extent.get_end()) {
      return make_ready_future<Result<std::string>>(make_error(ErrorCode::kUnavailable, "input/output error"));
    }
    Promise<Result<std::string>> promise;
    complete_later(
        [this, promise, extent]() mutable { promise.set_value(bytes.substr(extent.offset, extent.byte_count)); });
    return promise.get_future();
  }

  // The executor of the last process has been killed. A random part of each unfinished write is on the disk.
  void lose_power() {
    constexpr size_t kSectorBytes = 512;
    for (const Write& write : std::exchange(writes_, {})) {
      const uint64_t written_quarters = random_() % 5;
      for (size_t offset = 0; offset < write.blocks.size(); offset += kSectorBytes) {
        if (random_() % 4 < written_quarters)
          apply_write({write.offset + offset, write.blocks.substr(offset, kSectorBytes)});
      }
    }
  }
  void open_file() { initial_bytes_ = bytes.size() / kBlockBytes * kBlockBytes; }

  std::string bytes;  // What is durable.
  Duration latency = 200us;
  size_t file_system_bytes = SIZE_MAX;
  bool fails_writes = false;
  bool refuses_overwrites = false;          // As a full file system that copies on write does.
  uint64_t unreadable_offset = UINT64_MAX;  // Until it is written.
  size_t frame_write_count = 0;

 private:
  struct Write {
    uint64_t offset;
    std::string blocks;
  };

  void apply_write(const Write& write) {
    if (unreadable_offset - write.offset < write.blocks.size()) unreadable_offset = UINT64_MAX;
    bytes.resize(std::max(bytes.size(), write.offset + write.blocks.size()));
    bytes.replace(write.offset, write.blocks.size(), write.blocks);
  }
  Future<Status> start_write(uint64_t offset, std::string blocks) {
    if (fails_writes) return make_ready_future<Status>(make_error(ErrorCode::kUnavailable, "input/output error"));
    if (refuses_overwrites) return make_ready_future<Status>(make_error(ErrorCode::kStoreFull, "no space"));
    Promise<Status> promise;
    complete_later([this, promise, write = writes_.insert(writes_.end(), {offset, std::move(blocks)})]() mutable {
      apply_write(*write);
      writes_.erase(write);
      promise.set_value({});
    });
    return promise.get_future();
  }
  void complete_later(Callback callback) {
    Executor::get_current().start_timer(get_current_time() + latency * (4 + random_() % 8) / 8, std::move(callback));
  }

  std::mt19937_64 random_;
  uint64_t initial_bytes_ = 0;
  std::list<Write> writes_;
};

}  // namespace fstore::quorum
