#pragma once

#include <libaio.h>

#include <vector>

#include "cache/disk/disk_device.h"
#include "runtime/base/standby_thread.h"

namespace fstore {

// The direct reads of one event loop, through Linux AIO. What one of its iterations has requested is submitted with one
// system call. That sleeps while the device's queue is full, in spite of RWF_NOWAIT, so a StandbyThread guards it, and
// makes the next submissions itself if one has slept. The loop takes the completions from the kernel's ring without any
// system call.
class AioQueue final : private EventLoop::Watcher, private EventLoop::Poller {
 public:
  // Takes a read that the kernel could not start without blocking the loop.
  using Fallback = absl::AnyInvocable<void(DiskRead&)>;

  // The queue is created and destroyed while `loop` is not running.
  static Result<std::unique_ptr<AioQueue>> create(EventLoop& loop, size_t depth, Fallback fallback);
  // Waits for the reads in the kernel.
  ~AioQueue() override;

  [[nodiscard]] size_t get_depth() const { return events_.size(); }
  // Called on the loop, while fewer than get_depth() reads are pending. `descriptor` has O_DIRECT.
  void start_read(int descriptor, DiskRead& read);
  // The same for a write, and for fdatasync(). The buffer of `sync` is empty.
  void start_write(int descriptor, DiskRead& write);
  void start_sync(int descriptor, DiskRead& sync);

 private:
  AioQueue(EventLoop& loop, size_t depth, Fallback fallback);
  bool poll() override;
  void handle_events(uint32_t /*events*/) override { finish_reads(); }
  // Thread-safe.
  void submit_reads(std::span<iocb> batch);
  // Returns false if none has completed.
  bool finish_reads();
  std::span<const io_event> take_events();

  EventLoop& loop_;
  Fallback fallback_;
  io_context_t context_ = nullptr;
  FileDescriptor completions_;
  std::vector<iocb> batch_;
  std::vector<iocb> own_batch_;  // The one that the loop's own thread is submitting.
  std::vector<io_event> events_;
  std::atomic<size_t> submitted_count_ = 0;
  std::atomic<size_t> delegated_batch_count_ = 0;  // Those that the standby thread has yet to submit.
  TimePoint delegation_end_time_ = kDistantPast;
  std::unique_ptr<StandbyThread> standby_;
};

}  // namespace fstore
