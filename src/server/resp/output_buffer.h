#pragma once

#include <list>
#include <string>
#include <string_view>

namespace fstore {

// Unsent replies, as a list of chunks, so that a large reply is neither copied nor reallocated as a whole.
class OutputBuffer {
 public:
  // The last chunk, which replies are appended to. None of it has been sent.
  std::string& get_tail() { return tail_; }
  // Ends the tail; further bytes go to a new chunk.
  void seal_tail();
  // Moves all of `other`, none of which has been sent, to the end.
  void append_buffer(OutputBuffer& other);

  [[nodiscard]] size_t get_size() const { return sealed_bytes_ + tail_.size(); }
  // Includes the sent part of the first chunk.
  [[nodiscard]] size_t get_memory_bytes() const { return get_size() + sent_offset_; }
  // The next contiguous bytes to send. Empty only if the buffer is.
  [[nodiscard]] std::string_view get_front() const {
    return sealed_.empty() ? std::string_view(tail_) : std::string_view(sealed_.front()).substr(sent_offset_);
  }
  // `byte_count` is at most get_front().size().
  void consume_front(size_t byte_count);

 private:
  std::list<std::string> sealed_;  // None is empty.
  size_t sealed_bytes_ = 0;        // Excludes sent_offset_.
  size_t sent_offset_ = 0;         // In the first sealed chunk.
  std::string tail_;
};

}  // namespace fstore
