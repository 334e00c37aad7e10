// Direct reads of pages from one event loop, through the product's AioQueue, the product's threads, and io_uring.
// journal/disk-io.md has the results.
#include <fcntl.h>
#include <liburing.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <random>

#include "cache/disk/extent_allocator.h"
#include "cache/disk/file_device.h"
#include "measurement.h"
#include "runtime/base/task_group.h"
#include "storage/format/coding.h"
#include "tests/support/awaited_disk_read.h"

namespace fstore::experiment {
namespace {

// A page of 7.5 KiB at an arbitrary offset covers this much of a device with sectors of 512 bytes.
constexpr size_t kReadBytes = 8 * kKiB;
constexpr size_t kQueueDepth = 128;

// Like AioQueue, for at most kQueueDepth reads. It reaps completions without a system call.
class UringQueue final : private EventLoop::Watcher {
 public:
  UringQueue(EventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {
    is_available_ = io_uring_queue_init(kQueueDepth, &ring_, 0) == 0;
    if (is_available_) loop_.watch(ring_.ring_fd, EPOLLIN, *this);
  }
  ~UringQueue() override {
    if (!is_available_) return;
    loop_.unwatch(ring_.ring_fd);
    io_uring_queue_exit(&ring_);
  }

  [[nodiscard]] bool is_available() const { return is_available_; }

  // The caller keeps `read` until it has finished.
  void start_read(DiskRead& read) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_read(entry, descriptor_, read.buffer.data(), static_cast<unsigned>(read.buffer.size()), read.offset);
    io_uring_sqe_set_data(entry, &read);
    if (io_uring_sq_ready(&ring_) == 1) loop_.post([this] { FSTORE_CHECK(io_uring_submit(&ring_) > 0); });
  }

 private:
  void handle_events(uint32_t /*events*/) override {
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      static_cast<DiskRead*>(io_uring_cqe_get_data(completion))->finish_read(completion->res);
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  EventLoop& loop_;
  int descriptor_;
  io_uring ring_{};
  bool is_available_ = false;
};

struct Options {
  std::filesystem::path parent_directory = std::filesystem::temp_directory_path();
  size_t file_mib = 2048;
  size_t read_count = 100'000;
  size_t round_count = 3;
};

using ReadStarter = absl::FunctionRef<void(DiskRead&)>;

// Each 8-byte word holds its own offset.
void write_data_file(const std::filesystem::path& path, size_t file_mib) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  std::vector<uint64_t> words(kMiB / sizeof(uint64_t));
  for (uint64_t offset = 0; offset < file_mib * kMiB; offset += kMiB) {
    for (size_t index = 0; index < words.size(); ++index) words[index] = offset + index * sizeof(uint64_t);
    FSTORE_CHECK(std::cmp_equal(write(file.get(), words.data(), kMiB), kMiB));
  }
  FSTORE_CHECK(fsync(file.get()) == 0);
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

Duration get_process_cpu_time() {
  timespec time{};
  FSTORE_CHECK(clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// One of the concurrent requesters of a closed loop.
Task<> run_reads(ReadStarter start_read, const Options& options, uint64_t seed, std::vector<Duration>& latencies) {
  std::mt19937_64 random(seed);
  const uint64_t block_count = (options.file_mib * kMiB - kReadBytes) / DiskDevice::kMaxAlignment;
  while (latencies.size() < options.read_count) {
    AwaitedDiskRead read(random() % block_count * DiskDevice::kMaxAlignment, kReadBytes);
    const TimePoint start_time = get_current_time();
    start_read(read);
    co_await read.finished.wait_for_change(0);
    latencies.push_back(get_current_time() - start_time);
    FSTORE_CHECK(std::cmp_equal(read.result, kReadBytes) && load_fixed<uint64_t>(read.buffer.data()) == read.offset);
  }
}

Task<> measure_reads(std::string_view name, ReadStarter start_read, const Options& options, size_t concurrency) {
  std::vector<Duration> latencies;
  const Duration start_cpu_time = get_process_cpu_time();
  const TimePoint start_time = get_current_time();
  TaskGroup tasks;
  for (size_t index = 0; index < concurrency; ++index) {
    tasks.spawn(run_reads(start_read, options, std::random_device()(), latencies));
  }
  co_await tasks.join();
  const auto read_count = static_cast<double>(latencies.size());
  fmt::print("{:8} concurrency {:2}: {:6.0f} reads/s, {:5.2f} us of CPU each, p50 {:4.0f} us, p99 {:4.0f} us\n", name,
             concurrency, read_count / std::chrono::duration<double>(get_current_time() - start_time).count(),
             std::chrono::duration<double, std::micro>(get_process_cpu_time() - start_cpu_time).count() / read_count,
             get_percentile_us(latencies, 50), get_percentile_us(latencies, 99));
}

Task<> compare_queues(const Options& options, FileDevice& aio_device, FileDevice& thread_device, UringQueue& ring,
                      EventLoop& loop) {
  for (FileDevice* device : {&aio_device, &thread_device}) {
    const Result<DiskDevice::Contents> contents = co_await device->open_files(options.file_mib * kMiB, 0);
    FSTORE_CHECK(contents.has_value());
  }
  const auto read_with_aio = [&](DiskRead& read) { aio_device.start_read(read); };
  const auto read_with_threads = [&](DiskRead& read) { thread_device.start_read(read); };
  const auto read_with_ring = [&](DiskRead& read) { ring.start_read(read); };
  for (const size_t concurrency : {4U, 32U}) {
    for (size_t round = 0; round < options.round_count; ++round) {
      co_await measure_reads("aio", read_with_aio, options, concurrency);
      if (ring.is_available()) co_await measure_reads("io_uring", read_with_ring, options, concurrency);
      co_await measure_reads("threads", read_with_threads, options, concurrency);
    }
  }
  loop.stop();
}

// A FileDevice locks its file, so each has its own.
void run_benchmark(const Options& options, const std::filesystem::path& directory) {
  for (const char* name : {"aio", "threads"}) {
    std::filesystem::create_directories(directory / name);
    write_data_file(directory / name / FileDevice::kDataFileName, options.file_mib);
  }
  EventLoop loop;
  FileDevice aio_device(directory / "aio");
  aio_device.attach_loop(loop, kQueueDepth);
  FileDevice thread_device(directory / "threads");
  const FileDescriptor file(open((directory / "aio" / FileDevice::kDataFileName).c_str(), O_RDONLY | O_CLOEXEC));
  const bool is_direct = fcntl(file.get(), F_SETFL, O_DIRECT | O_NOATIME) == 0;
  UringQueue ring(loop, file.get());
  if (!is_direct) spdlog::warn("{} has no direct I/O", directory.string());
  if (!ring.is_available()) spdlog::warn("io_uring is unavailable, and is skipped");
  TaskGroup tasks;
  loop.post([&] { tasks.spawn(compare_queues(options, aio_device, thread_device, ring, loop)); });
  loop.run();
}

}  // namespace
}  // namespace fstore::experiment

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape): terminating reports the error.
  fstore::experiment::Options options;
  CLI::App app("Compares Linux AIO, io_uring and threads");
  app.add_option("--directory", options.parent_directory, "A directory on the device under test");
  app.add_option("--file-mib", options.file_mib, "Size of each of the two files")->check(CLI::PositiveNumber);
  app.add_option("--reads", options.read_count, "Reads per measurement")->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.round_count, "Measurements of each kind");
  CLI11_PARSE(app, argument_count, arguments);
  const std::filesystem::path directory = options.parent_directory / fmt::format("fstore-disk-queues-{}", getpid());
  fstore::experiment::run_benchmark(options, directory);
  std::filesystem::remove_all(directory);
}
