#include "cache/disk/file_device.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <deque>
#include <future>
#include <random>

#include "runtime/base/task_group.h"
#include "support/awaited_disk_read.h"
#include "support/temporary_directory.h"

namespace {

enum class Kernel : uint8_t { kNormal, kWithoutAio, kRefusesSubmissions, kWithoutDirectIo };
std::atomic<Kernel> kernel = Kernel::kNormal;
std::atomic<size_t> submit_call_count = 0;
std::atomic<bool> is_device_queue_full = false;
std::atomic<std::thread::id> submitting_thread;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp): see --wrap.
extern "C" {
decltype(io_setup) __real_io_setup;
decltype(io_submit) __real_io_submit;
decltype(statx) __real_statx;

int __wrap_io_setup(int depth, io_context_t* context) {
  return kernel == Kernel::kWithoutAio ? -ENOSYS : __real_io_setup(depth, context);
}

int __wrap_io_submit(io_context_t context, long count, iocb** controls) {
  submitting_thread = std::this_thread::get_id();
  ++submit_call_count;
  is_device_queue_full.wait(true);
  return kernel == Kernel::kRefusesSubmissions ? -EAGAIN : __real_io_submit(context, count, controls);
}

int __wrap_statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) {
  if (kernel != Kernel::kWithoutDirectIo) return __real_statx(directory, path, flags, mask, status);
  *status = {.stx_mask = STATX_DIOALIGN};
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)

namespace fstore {
namespace {

class FileDeviceTest : public testing::TestWithParam<Kernel> {
 protected:
  static constexpr size_t kDepth = 32;
  static constexpr size_t kReadBytes = DiskDevice::kMaxAlignment;

  void SetUp() override {
    kernel = GetParam();
    submit_call_count = 0;
    std::mt19937_64 random(1);
    std::string bytes(kMiB, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    bytes_ = std::make_shared<const std::string>(std::move(bytes));
    device_.attach_loop(loop_, kDepth);
    loop_.start_thread("test");
    ASSERT_TRUE(wait_for_future(device_.open_files(kGiB, kMiB)));
    ASSERT_TRUE(wait_for_future(device_.grow_data(0, kMiB)));
    ASSERT_TRUE(wait_for_future(device_.write_data(0, *bytes_, bytes_)));
  }
  void TearDown() override { loop_.stop(); }

  template <typename T>
  static T wait_for_future(Future<T> future) {
    while (!future.is_ready()) std::this_thread::yield();
    return future.take_value();
  }

  // Starts up to kDepth reads in one callback of the loop.
  Task<> run_reads(Promise<bool> finished) {
    for (size_t begin = 0; begin < reads_.size(); begin += kDepth) {
      const size_t end = std::min(begin + kDepth, reads_.size());
      for (size_t index = begin; index < end; ++index) device_.start_read(reads_[index]);
      for (size_t index = begin; index < end; ++index) co_await reads_[index].finished.wait_for_change(0);
    }
    finished.set_value(true);
  }

  void expect_reads(size_t read_count, size_t length = kReadBytes) {
    reads_.clear();
    for (size_t index = 0; index < read_count; ++index) reads_.emplace_back(index * kReadBytes, length);
    const Promise<bool> finished;
    loop_.post([this, finished] { tasks_.spawn(run_reads(finished)); });
    wait_for_future(finished.get_future());
    for (const AwaitedDiskRead& read : reads_) {
      const std::string expected = bytes_->substr(read.offset, length);
      ASSERT_EQ(read.result, expected.size());
      EXPECT_TRUE(std::string_view(read.buffer.data(), expected.size()) == expected) << read.offset;
    }
  }

  std::deque<AwaitedDiskRead> reads_;
  TemporaryDirectory directory_;
  SharedBytes bytes_;
  EventLoop loop_;
  FileDevice device_{directory_.get_path()};
  TaskGroup tasks_;
};

TEST_P(FileDeviceTest, BatchTakesOneSubmission) {
  expect_reads(kDepth);
  if (GetParam() != Kernel::kRefusesSubmissions) EXPECT_EQ(submit_call_count, GetParam() == Kernel::kNormal ? 1 : 0);
}

TEST_P(FileDeviceTest, LoopRunsWhileItsSubmissionSleeps) {
  if (GetParam() != Kernel::kNormal) return;
  const auto start_read_on_loop = [&] {
    std::promise<std::thread::id> thread;
    loop_.post([&] {
      device_.start_read(reads_.emplace_back(0, kReadBytes));
      thread.set_value(std::this_thread::get_id());
    });
    return thread.get_future().get();
  };
  is_device_queue_full = true;
  const std::thread::id own_thread = start_read_on_loop();
  while (submit_call_count == 0) std::this_thread::yield();
  EXPECT_EQ(submitting_thread, own_thread);
  for (int count = 0; count < 3; ++count) EXPECT_NE(start_read_on_loop(), own_thread);
  EXPECT_EQ(submit_call_count, 1);

  is_device_queue_full = false;
  is_device_queue_full.notify_all();
  while (submit_call_count < 2) std::this_thread::yield();
  EXPECT_NE(submitting_thread, own_thread);
  EXPECT_EQ(start_read_on_loop(), own_thread);
  for (AwaitedDiskRead& read : reads_) {
    while (read.finished.get_generation() == 0) std::this_thread::yield();
    EXPECT_EQ(read.result, kReadBytes);
  }
}

TEST_P(FileDeviceTest, CompletionRingWrapsAround) {
  for (int round = 0; round < 10; ++round) expect_reads(7 * kDepth);
}

TEST_P(FileDeviceTest, LongReadsAndReadsAtTheEndOfTheFile) {
  expect_reads(2, kMiB);
  expect_reads(kMiB / kReadBytes + 1, 2 * kReadBytes);
}

TEST_P(FileDeviceTest, StopsWithAbandonedReadsInFlight) {
  std::promise<void> started;
  loop_.post([&] {
    while (reads_.size() < kDepth) device_.start_read(reads_.emplace_back(0, 64 * kKiB));
    loop_.start_timer(loop_.get_time(), [&] {
      loop_.stop();
      started.set_value();
    });
  });
  started.get_future().wait();
  loop_.stop();
  const bool uses_aio = GetParam() == Kernel::kNormal || GetParam() == Kernel::kRefusesSubmissions;
  EXPECT_EQ(submit_call_count > 0, uses_aio);
}

TEST_P(FileDeviceTest, SecondProcessCannotOpenOrTruncateTheFiles) {
  FileDevice other(directory_.get_path());
  EXPECT_FALSE(wait_for_future(other.open_files(0, 0)));
  expect_reads(1);
}

INSTANTIATE_TEST_SUITE_P(Kernels, FileDeviceTest,
                         testing::Values(Kernel::kNormal, Kernel::kWithoutAio, Kernel::kRefusesSubmissions,
                                         Kernel::kWithoutDirectIo));

}  // namespace
}  // namespace fstore
