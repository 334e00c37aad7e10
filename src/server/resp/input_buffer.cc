#include "server/resp/input_buffer.h"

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
    const size_t consumed_count = storage_.size() - unread_.size();
    unread_ = std::string_view(storage_.append(bytes)).substr(consumed_count);
  }
  last_arrival_time_ = arrival_time;
}

void InputBuffer::retain_bytes() {
  if (storage_.empty() && unread_.empty()) return;
  if (storage_.empty() || unread_.size() <= storage_.size() / 2) {
    std::string(unread_).swap(storage_);
    unread_ = storage_;
  }
  std::erase_if(earlier_arrivals_, [&](const Arrival& arrival) { return arrival.end_offset <= stream_offset_; });
  if (unread_.empty()) earlier_arrivals_.shrink_to_fit();
}

}  // namespace fstore
