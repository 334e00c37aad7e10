#include "server/resp/input_buffer.h"

#include <algorithm>

namespace fstore {
namespace {

// Bytes whose own arrival is not recorded get a later time, which only makes LATEST stricter.
constexpr size_t kMaxArrivalCount = 256;

}  // namespace

void InputBuffer::append_bytes(std::string_view bytes, TimePoint arrival_time) {
  if (storage_.empty()) {
    unread_ = bytes;
  } else {
    if (earlier_arrivals_.size() < kMaxArrivalCount) {
      earlier_arrivals_.push_back({stream_offset_ + unread_.size(), last_arrival_time_});
    }
    if (bytes.size() > get_free_bytes()) {
      // The doubling that append() would do is limited, since a large buffer grows only through reallocate().
      const size_t unread_bytes = unread_.size();
      reallocate(std::max(unread_bytes + bytes.size(), unread_bytes < kReceiveBytes ? 2 * unread_bytes : 0));
    }
    const size_t consumed_count = storage_.size() - unread_.size();
    unread_ = std::string_view(storage_.append(bytes)).substr(consumed_count);
  }
  last_arrival_time_ = arrival_time;
}

void InputBuffer::retain_bytes() {
  if (storage_.empty() && unread_.empty()) return;
  if (storage_.empty() || unread_.size() <= std::min(storage_.size() / 2, kReceiveBytes)) reallocate(unread_.size());
  std::erase_if(earlier_arrivals_, [&](const Arrival& arrival) { return arrival.end_offset <= stream_offset_; });
  if (unread_.empty()) earlier_arrivals_.shrink_to_fit();
}

void InputBuffer::copy_input(const InputBuffer& other) {
  unread_ = storage_.assign(other.unread_);
  stream_offset_ = other.stream_offset_;
  earlier_arrivals_ = other.earlier_arrivals_;
  last_arrival_time_ = other.last_arrival_time_;
}

void InputBuffer::reallocate(size_t capacity_bytes) {
  std::string storage;
  storage.reserve(capacity_bytes);
  storage_.swap(storage.append(unread_));
  unread_ = storage_;
}

std::string InputBuffer::take_bytes(size_t byte_count) {
  const std::string_view taken = unread_.substr(0, byte_count);
  consume_bytes(byte_count);
  if (storage_.empty() || byte_count <= unread_.size()) return std::string(taken);
  const auto offset = static_cast<size_t>(taken.data() - storage_.data());
  std::string bytes(unread_);
  bytes.swap(storage_);
  unread_ = storage_;
  bytes.resize(offset + byte_count);
  bytes.erase(0, offset);
  return bytes;
}

}  // namespace fstore
