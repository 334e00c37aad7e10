#include "server/session/reply_queue.h"

namespace fstore {
namespace {

// A larger buffer is freed instead of being kept for the next turn.
constexpr size_t kMaxSpareBufferBytes = kMiB;

}  // namespace

void ReplyQueue::borrow_spare_buffer() {
  if (output_.get_size() == 0 && get_tail().capacity() < spare_buffer_.capacity()) get_tail().swap(spare_buffer_);
}

void ReplyQueue::return_spare_buffer() {
  std::string& tail = get_tail();
  if (!tail.empty()) return;
  if (tail.capacity() > spare_buffer_.capacity() && tail.capacity() <= kMaxSpareBufferBytes) tail.swap(spare_buffer_);
  if (tail.capacity() > std::string().capacity()) std::string().swap(tail);
}

void ReplyQueue::take_old_value_memory(MemoryReservation& memory, size_t byte_count) {
  if (!is_full()) return;
  if (get_tail().size() >= kMaxBytes) output_.seal_tail();  // Only whole chunks are freed.
  memory.set_byte_count(std::min(memory.get_byte_count(), byte_count));
  // Other writes then do not wait for this receiver. What does not fit stays, and paces this client's pipeline.
  memory.try_move_to_output_share();
  if (old_value_memory_) return old_value_memory_->merge(memory);
  old_value_memory_ = std::make_unique<MemoryReservation>(std::move(memory));
}

void ReplyQueue::consume_front(size_t byte_count) {
  if (output_.get_size() > 0) output_.consume_front(byte_count);
  return_spare_buffer();
  size_t memory_bytes = output_.get_memory_bytes();
  if (old_value_memory_) [[unlikely]] {
    old_value_memory_->set_byte_count(std::min(old_value_memory_->get_byte_count(), memory_bytes));
    memory_bytes -= old_value_memory_->get_byte_count();
    if (old_value_memory_->get_byte_count() == 0) old_value_memory_.reset();
  }
  memory_.set_byte_count(memory_bytes);
}

}  // namespace fstore
