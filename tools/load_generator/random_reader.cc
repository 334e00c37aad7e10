#include "tools/load_generator/random_reader.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>
#include <bit>
#include <span>
#include <system_error>

#include "runtime/base/aio_ring.h"
#include "runtime/base/bytes.h"

namespace fstore::bench {
namespace {

constexpr size_t kQueueDepth = 256;
constexpr size_t kHugePageSize = 2 * kMiB;

auto make_system_error(std::string_view operation, int error_number) {
  return make_error(ErrorCode::kUnavailable, "{} failed: {}", operation, std::system_category().message(error_number));
}

}  // namespace

Result<std::unique_ptr<RandomReader>> RandomReader::open_file(const std::string& path, size_t block_size,
                                                              Random random) {
  std::unique_ptr<RandomReader> reader(new RandomReader(random));
  reader->file_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (!reader->file_.is_open()) return make_system_error("opening " + path + " with O_DIRECT", errno);
  reader->block_count_ =
      static_cast<uint64_t>(std::max<off_t>(lseek(reader->file_.get(), 0, SEEK_END), 0)) / block_size;
  if (reader->block_count_ == 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} is smaller than one read of {} bytes", path, block_size);
  }
  reader->completion_event_ = FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!reader->completion_event_.is_open()) return make_system_error("eventfd", errno);
  if (syscall(SYS_io_setup, kQueueDepth, &reader->context_) != 0) return make_system_error("io_setup", errno);
  const auto* ring = std::bit_cast<const AioRing*>(reader->context_);
  if (ring->magic != AioRing::kMagic || ring->incompatible_features != 0) {
    return make_error(ErrorCode::kUnavailable, "the kernel's AIO completion ring has an unknown layout");
  }

  // In a huge page, a buffer is one physical segment and is cheaper to pin.
  const size_t buffer_bytes = ((kQueueDepth * block_size) + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
  reader->buffers_.reset(static_cast<char*>(std::aligned_alloc(kHugePageSize, buffer_bytes)));
  FSTORE_CHECK(reader->buffers_ != nullptr);
  madvise(reader->buffers_.get(), buffer_bytes, MADV_HUGEPAGE);
  reader->requests_.resize(kQueueDepth);
  char* buffer = reader->buffers_.get();
  for (iocb& request : reader->requests_) {
    request = {.aio_lio_opcode = IOCB_CMD_PREAD,
               .aio_fildes = static_cast<uint32_t>(reader->file_.get()),
               .aio_buf = std::bit_cast<uint64_t>(std::exchange(buffer, buffer + block_size)),
               .aio_nbytes = block_size,
               .aio_flags = IOCB_FLAG_RESFD,
               .aio_resfd = static_cast<uint32_t>(reader->completion_event_.get())};
    reader->free_requests_.push_back(&request);
  }
  return reader;
}

// io_destroy waits for the reads in flight, so their buffers outlive them.
RandomReader::~RandomReader() {
  if (context_ != 0) syscall(SYS_io_destroy, context_);
}

Status RandomReader::submit_reads() {
  const size_t count = std::min(queued_tags_.size(), free_requests_.size());
  std::span<iocb*> batch = std::span(free_requests_).last(count);
  for (iocb* request : batch) {
    request->aio_data = std::bit_cast<uint64_t>(queued_tags_.front());
    request->aio_offset = static_cast<int64_t>(random_.draw_below(block_count_) * request->aio_nbytes);
    queued_tags_.pop_front();
  }
  while (!batch.empty()) {
    const int64_t submitted_count = syscall(SYS_io_submit, context_, batch.size(), batch.data());
    if (submitted_count < 0) return make_system_error("io_submit", errno);
    batch = batch.subspan(static_cast<size_t>(submitted_count));
  }
  free_requests_.resize(free_requests_.size() - count);
  return {};
}

Status RandomReader::reap_reads(absl::FunctionRef<void(void* tag)> handle_completion) {
  auto* ring = std::bit_cast<AioRing*>(context_);
  const auto* events = std::bit_cast<const io_event*>(context_ + ring->header_bytes);
  for (uint32_t head = ring->head.load(std::memory_order_relaxed);
       head != ring->tail.load(std::memory_order_acquire);) {
    const io_event event = events[head];
    head = (head + 1) % ring->event_count;
    ring->head.store(head, std::memory_order_release);
    auto* request = std::bit_cast<iocb*>(event.obj);
    if (std::cmp_not_equal(event.res, request->aio_nbytes)) {
      return make_system_error(fmt::format("reading {} bytes at offset {}", request->aio_nbytes, request->aio_offset),
                               event.res < 0 ? static_cast<int>(-event.res) : ENODATA);
    }
    free_requests_.push_back(request);
    handle_completion(std::bit_cast<void*>(event.data));
  }
  return {};
}

}  // namespace fstore::bench
