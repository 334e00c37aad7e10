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

void ReplyQueue::consume_front(size_t byte_count) {
  if (output_.get_size() > 0) output_.consume_front(byte_count);
  return_spare_buffer();
  memory_.set_byte_count(output_.get_memory_bytes());
}

}  // namespace fstore
