#pragma once

#include <libaio.h>

#include <deque>
#include <vector>

#include "cache/disk/disk_device.h"
#include "runtime/base/event_loop.h"

namespace fstore {

// The direct reads of one event loop, through Linux AIO. The loop submits what one of its iterations has requested with
// one system call, and reaps the completions itself, so no other thread is woken.
class AioQueue final : private EventLoop::Watcher {
 public:
  // Takes a read that the kernel could not start without blocking the loop.
  using Fallback = absl::AnyInvocable<void(std::shared_ptr<DiskRead>)>;

  // At most `depth` reads are in the kernel at a time. The queue is created and destroyed while `loop` is not running.
  static Result<std::unique_ptr<AioQueue>> create(EventLoop& loop, size_t depth, Fallback fallback);
  // Waits for the reads in the kernel.
  ~AioQueue() override;

  [[nodiscard]] const Executor& get_executor() const { return loop_; }
  // Called on the loop, always with the same `descriptor`, which has O_DIRECT. `depth` lowers that of create().
  void start_read(int descriptor, size_t depth, std::shared_ptr<DiskRead> read);

 private:
  struct Slot {
    iocb control{};
    std::shared_ptr<DiskRead> read;
  };

  AioQueue(EventLoop& loop, size_t depth, Fallback fallback);
  void submit_reads();
  void handle_events(uint32_t events) override;
  std::shared_ptr<DiskRead> release_slot(const iocb& control);

  EventLoop& loop_;
  Fallback fallback_;
  io_context_t context_ = nullptr;
  FileDescriptor completions_;
  int descriptor_ = -1;
  size_t depth_ = 0;
  std::deque<std::shared_ptr<DiskRead>> queued_reads_;
  bool is_submission_posted_ = false;
  std::vector<Slot> slots_;
  std::vector<Slot*> free_slots_;
  std::vector<iocb*> batch_;
  std::vector<io_event> events_;
};

}  // namespace fstore
