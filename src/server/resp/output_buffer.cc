#include "server/resp/output_buffer.h"

#include <utility>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

// Copying this much costs less than another send().
constexpr size_t kMaxCopiedBytes = 32 * kKiB;

}  // namespace

void OutputBuffer::seal_tail() {
  if (tail_.empty()) return;
  sealed_bytes_ += tail_.size();
  // The spare capacity of the thread's reply buffer would escape the accounting of buffered bytes.
  if (tail_.capacity() / 2 > tail_.size()) tail_.shrink_to_fit();
  sealed_.push_back(std::exchange(tail_, {}));
}

void OutputBuffer::append_buffer(OutputBuffer& other) {
  if (other.sealed_.empty() && other.tail_.size() <= kMaxCopiedBytes) {
    tail_.append(other.tail_);
    other.tail_.clear();
    return;
  }
  seal_tail();
  other.seal_tail();
  sealed_.splice(sealed_.end(), other.sealed_);
  sealed_bytes_ += std::exchange(other.sealed_bytes_, 0);
}

void OutputBuffer::consume_front(size_t byte_count) {
  if (sealed_.empty()) {
    if (byte_count == tail_.size()) return tail_.clear();
    seal_tail();
  }
  sent_offset_ += byte_count;
  sealed_bytes_ -= byte_count;
  if (sent_offset_ < sealed_.front().size()) return;
  sealed_.pop_front();
  sent_offset_ = 0;
}

}  // namespace fstore
