#include "cache/disk/aio_queue.h"

#include <sys/eventfd.h>
#include <sys/uio.h>

#include <boost/container/small_vector.hpp>

#include "runtime/base/aio_ring.h"

namespace fstore {
namespace {

// After a submission has slept, the device's queue is likely to be full again.
constexpr Duration kDelegationTime = 5s;

}  // namespace

AioQueue::AioQueue(EventLoop& loop, size_t depth, Fallback fallback)
    : loop_(loop),
      fallback_(std::move(fallback)),
      completions_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      events_(depth),
      standby_(std::make_unique<StandbyThread>(loop)) {
  // Edge-triggered: each completion produces an event, so the eventfd never has to be read.
  loop_.watch(completions_.get(), EPOLLIN | EPOLLET, *this);
  loop_.add_poller(*this);
}

Result<std::unique_ptr<AioQueue>> AioQueue::create(EventLoop& loop, size_t depth, Fallback fallback) {
  std::unique_ptr<AioQueue> queue(new AioQueue(loop, depth, std::move(fallback)));
  if (const int result = io_setup(static_cast<int>(depth), &queue->context_); result != 0) {
    return make_error(ErrorCode::kUnavailable, "io_setup failed: {}", describe_errno(-result));
  }
  return queue;
}

AioQueue::~AioQueue() {
  standby_.reset();
  loop_.remove_poller(*this);
  loop_.unwatch(completions_.get());
  if (const auto count = static_cast<long>(submitted_count_))
    io_getevents(context_, count, count, events_.data(), nullptr);
  if (context_ != nullptr) io_destroy(context_);
}

void AioQueue::start_read(int descriptor, DiskRead& read) {
  iocb& control = batch_.emplace_back();
  io_prep_pread(&control, descriptor, read.buffer.data(), read.buffer.size(), static_cast<long long>(read.offset));
  io_set_eventfd(&control, completions_.get());
  control.aio_rw_flags = RWF_NOWAIT;
  control.data = &read;
}

void AioQueue::start_write(int descriptor, DiskRead& write) {
  start_read(descriptor, write);
  batch_.back().aio_lio_opcode = IO_CMD_PWRITE;
}

void AioQueue::start_sync(int descriptor, DiskRead& sync) {
  start_read(descriptor, sync);
  iocb& control = batch_.back();
  control.aio_lio_opcode = IO_CMD_FDSYNC;
  control.aio_rw_flags = 0;
  control.u.c.offset = 0;
}

bool AioQueue::poll() {
  const bool has_finished_reads = finish_reads();
  if (batch_.empty() || standby_->is_running_loop()) return has_finished_reads;
  if (delegated_batch_count_ > 0 || loop_.get_time() < delegation_end_time_) {
    ++delegated_batch_count_;
    standby_->post([this, batch = std::exchange(batch_, {})]() mutable {
      submit_reads(batch);
      --delegated_batch_count_;
    });
    return has_finished_reads;
  }
  batch_.swap(own_batch_);
  const bool has_slept = standby_->call_with_standby([this] { submit_reads(own_batch_); });
  own_batch_.clear();
  if (!has_slept) return has_finished_reads;
  delegation_end_time_ = loop_.get_time() + kDelegationTime;
  poll();  // Submits the reads that the loop has started meanwhile.
  return true;
}

void AioQueue::submit_reads(std::span<iocb> batch) {
  boost::container::small_vector<iocb*, 64> pointers;
  for (iocb& control : batch) pointers.push_back(&control);
  submitted_count_ += batch.size();
  for (size_t index = 0; index < batch.size();) {
    const int count = io_submit(context_, static_cast<long>(batch.size() - index), &pointers[index]);
    if (count > 0) {
      index += static_cast<size_t>(count);
    } else {
      --submitted_count_;
      loop_.post([this, read = static_cast<DiskRead*>(batch[index++].data)] { fallback_(*read); });
    }
  }
}

bool AioQueue::finish_reads() {
  if (submitted_count_ == 0) return false;
  const std::span<const io_event> events = take_events();
  submitted_count_ -= events.size();
  for (const io_event& event : events) {
    DiskRead& read = *static_cast<DiskRead*>(event.data);
    const auto result = static_cast<int64_t>(event.res);
    // RWF_NOWAIT can also cut a read short. The blocking read tells that from an error or the end of the file.
    std::cmp_equal(result, read.buffer.size()) ? read.finish_read(result) : fallback_(read);
  }
  return !events.empty();
}

std::span<const io_event> AioQueue::take_events() {
  auto* ring = reinterpret_cast<AioRing*>(context_);
  if (ring->magic != AioRing::kMagic || ring->incompatible_features != 0) {  // As in a sandbox that emulates Linux.
    timespec timeout{};
    const int count = io_getevents(context_, 0, static_cast<long>(events_.size()), events_.data(), &timeout);
    return {events_.data(), static_cast<size_t>(std::max(count, 0))};
  }
  const uint32_t tail = ring->tail.load(std::memory_order_acquire);
  size_t count = 0;
  for (uint32_t index = ring->head.load(std::memory_order_relaxed); index != tail;
       index = (index + 1) % ring->event_count) {
    events_.at(count++) = reinterpret_cast<const io_event*>(ring + 1)[index];
  }
  if (count > 0) ring->head.store(tail, std::memory_order_release);
  return {events_.data(), count};
}

}  // namespace fstore
