// The disk cache's device in memory, in virtual time. Its contents outlive the processes that use it.
#pragma once

#include <deque>
#include <map>
#include <random>

#include "cache/disk/disk_device.h"

namespace fstore {

// Only the sectors that were written take memory. The others read as zeros.
class SparseFile {
 public:
  static constexpr size_t kSectorBytes = 4 * kKiB;

  [[nodiscard]] uint64_t get_size() const { return size_; }
  void resize(uint64_t byte_count);
  // Is short at the end of the file.
  [[nodiscard]] std::string read_bytes(uint64_t offset, size_t length) const;
  void write_bytes(uint64_t offset, std::string_view bytes);
  // In a sector that was written, before its trailing zeros. Does nothing if there is none.
  void flip_random_bit(std::mt19937_64& random);

 private:
  uint64_t size_ = 0;
  std::map<uint64_t, std::string> sectors_;  // By index.
};

struct DiskFiles {
  SparseFile data;
  SparseFile index;
};

struct DiskBehavior {
  Duration read_latency = 100us;
  Duration write_latency = 200us;  // Also of opening and extending the files.
  size_t queue_depth = 64;         // Further reads wait, and do not count as submitted.
  size_t read_alignment = 512;
  double read_error_probability = 0;
  double write_error_probability = 0;  // A failed write stores its first half.
  bool fails_to_open = false;
  uint64_t max_data_bytes = UINT64_MAX;  // The file system is full once the data file has this size.
  bool is_file_system_full = false;      // Neither file gets more space than it has reserved.
};

struct DiskCounters {
  uint64_t read_count = 0;  // Submitted.
  uint64_t read_bytes = 0;
  uint64_t written_data_bytes = 0;
};

// Used on the thread of a Scheduler. Operations complete on `executor`, which runs no callback after the disk is gone.
class MemoryDisk final : public DiskDevice {
 public:
  explicit MemoryDisk(Executor& executor, uint64_t seed = 1) : executor_(executor), random_(seed) {}

  Future<Result<Contents>> open_files(uint64_t max_data_bytes, uint64_t max_index_bytes) override;
  Future<Status> grow_data(uint64_t old_byte_count, uint64_t new_byte_count) override;
  Future<Status> reserve_index(uint64_t byte_count) override;
  Future<Status> write_data(uint64_t offset, std::string_view bytes, SharedBytes owner) override;
  Future<Status> write_index(uint64_t offset, std::string bytes) override;
  Future<Status> sync_data() override;
  [[nodiscard]] size_t get_max_read_depth() const override { return 64; }
  void start_read(DiskRead& read) override;

  // Changes affect the operations that start afterwards.
  DiskBehavior& get_behavior() { return behavior_; }
  [[nodiscard]] const DiskCounters& get_counters() const { return counters_; }
  // No operation completes in between.
  void hang() { is_hung_ = true; }
  void resume();

  // The process has ended: its pending operations are dropped.
  void close_files();
  // Also drops a random subset of the sectors, records and size changes that were written in the last seconds.
  void lose_power();

  [[nodiscard]] const DiskFiles& get_files() const { return files_; }
  // For an old copy, or damaged or empty files. An open process is not told.
  void replace_files(DiskFiles files);
  void flip_random_bits(size_t data_bit_count, size_t index_bit_count);

 private:
  struct Change {
    TimePoint time;
    SparseFile DiskFiles::* file;
    uint64_t offset;  // The new size, if `bytes` is empty.
    std::string bytes;

    void apply(DiskFiles& files) const;
  };

  template <typename Operation>
  auto enqueue_write(Operation operation);
  void start_next_write();
  void submit_reads();
  void complete_after(Duration latency, Callback completion);
  Status write_file(SparseFile DiskFiles::* file, uint64_t offset, std::string_view bytes);
  void record_change(SparseFile DiskFiles::* file, uint64_t offset, std::string_view bytes = {});
  bool draw_chance(double probability);

  Executor& executor_;
  std::mt19937_64 random_;
  DiskBehavior behavior_;
  DiskCounters counters_;
  DiskFiles files_;
  DiskFiles durable_files_;
  std::deque<Change> unsynchronized_changes_;  // They lead from durable_files_ to files_.

  uint64_t reserved_index_bytes_ = 0;
  bool is_open_ = false;
  uint64_t close_count_ = 0;
  bool is_hung_ = false;
  std::vector<Callback> held_completions_;
  std::deque<Callback> writes_;  // The first one is running.
  std::deque<std::pair<DiskRead*, Executor*>> queued_reads_;
  size_t submitted_read_count_ = 0;
};

}  // namespace fstore
