#include "cache/disk/aio_queue.h"

#include <sys/eventfd.h>
#include <sys/uio.h>

#include <cerrno>

namespace fstore {

AioQueue::AioQueue(EventLoop& loop, size_t depth, Fallback fallback)
    : loop_(loop),
      fallback_(std::move(fallback)),
      completions_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      slots_(depth),
      events_(depth) {
  for (Slot& slot : slots_) free_slots_.push_back(&slot);
  // Edge-triggered: each completion produces an event, so the eventfd never has to be read.
  loop_.watch(completions_.get(), EPOLLIN | EPOLLET, *this);
}

Result<std::unique_ptr<AioQueue>> AioQueue::create(EventLoop& loop, size_t depth, Fallback fallback) {
  std::unique_ptr<AioQueue> queue(new AioQueue(loop, depth, std::move(fallback)));
  if (const int result = io_setup(static_cast<int>(depth), &queue->context_); result != 0) {
    return make_error(ErrorCode::kUnavailable, "io_setup failed: {}", describe_errno(-result));
  }
  return queue;
}

AioQueue::~AioQueue() {
  loop_.unwatch(completions_.get());
  if (free_slots_.size() < slots_.size()) {
    const auto pending_count = static_cast<long>(slots_.size() - free_slots_.size());
    io_getevents(context_, pending_count, pending_count, events_.data(), nullptr);
  }
  if (context_ != nullptr) io_destroy(context_);
}

void AioQueue::start_read(int descriptor, size_t depth, std::shared_ptr<DiskRead> read) {
  descriptor_ = descriptor;
  depth_ = std::min(depth, slots_.size());
  queued_reads_.push_back(std::move(read));
  if (std::exchange(is_submission_posted_, true)) return;
  loop_.post([this] {
    is_submission_posted_ = false;
    submit_reads();
  });
}

void AioQueue::submit_reads() {
  for (; !queued_reads_.empty(); queued_reads_.pop_front()) {
    std::shared_ptr<DiskRead>& read = queued_reads_.front();
    if (read.use_count() == 1) continue;
    if (slots_.size() - free_slots_.size() >= depth_) break;
    Slot& slot = *free_slots_.back();
    free_slots_.pop_back();
    io_prep_pread(&slot.control, descriptor_, read->buffer.get(), read->length, static_cast<long long>(read->offset));
    io_set_eventfd(&slot.control, completions_.get());
    slot.control.aio_rw_flags = RWF_NOWAIT;
    slot.control.data = &slot;
    read->is_submitted.store(true, std::memory_order_relaxed);
    slot.read = std::move(read);
    batch_.push_back(&slot.control);
  }
  for (size_t index = 0; index < batch_.size();) {
    const int submitted_count = io_submit(context_, static_cast<long>(batch_.size() - index), &batch_[index]);
    if (submitted_count > 0) {
      index += static_cast<size_t>(submitted_count);
    } else {
      fallback_(release_slot(*batch_[index++]));
    }
  }
  batch_.clear();
  // Without a read in the kernel, no completion would submit the rest.
  if (!queued_reads_.empty() && free_slots_.size() == slots_.size()) loop_.post([this] { submit_reads(); });
}

void AioQueue::handle_events(uint32_t /*events*/) {
  timespec timeout{};
  const int event_count = io_getevents(context_, 0, static_cast<long>(events_.size()), events_.data(), &timeout);
  for (const io_event& event : std::span(events_).first(static_cast<size_t>(std::max(event_count, 0)))) {
    std::shared_ptr<DiskRead> read = release_slot(*event.obj);
    const auto result = static_cast<int64_t>(event.res);
    // RWF_NOWAIT can also cut a read short. The blocking read tells that from an error or the end of the file.
    std::cmp_equal(result, read->length) ? read->finish(result) : fallback_(std::move(read));
  }
  if (!is_submission_posted_) submit_reads();
}

std::shared_ptr<DiskRead> AioQueue::release_slot(const iocb& control) {
  return std::move(free_slots_.emplace_back(static_cast<Slot*>(control.data))->read);
}

}  // namespace fstore
