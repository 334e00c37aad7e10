#pragma once

#include "admission/memory_reservation.h"
#include "server/resp/output_buffer.h"

namespace fstore {

// The replies of one session that are ready to be sent, and their memory.
class ReplyQueue {
 public:
  // A session with this much output executes no further request.
  static constexpr size_t kMaxBytes = 256 * kKiB;

  // `spare_buffer` is shared by the sessions of the thread, so that one whose replies are sent at once allocates
  // nothing and reserves nothing.
  ReplyQueue(std::shared_ptr<MemoryPool> pool, std::string& spare_buffer)
      : spare_buffer_(spare_buffer), memory_(std::move(pool)) {}

  // Where replies are appended.
  std::string& get_tail() { return output_.get_tail(); }
  void append_buffer(OutputBuffer& buffer) { output_.append_buffer(buffer); }
  // The reservation that a large reply was produced with is merged into this one.
  MemoryReservation& get_memory() { return memory_; }
  [[nodiscard]] const MemoryUsage& get_memory_usage() const { return memory_.get_usage(); }
  // The tail ends with a write's reply of `byte_count`, whose old values `memory` covers in the pool for conditions. If
  // the queue is full, that is held until they are sent, which also delays the client's further writes that need it.
  void take_old_value_memory(MemoryReservation& memory, size_t byte_count);
  [[nodiscard]] bool has_old_values() const { return old_value_memory_ != nullptr; }
  [[nodiscard]] MemoryUsage get_old_value_usage() const {
    return old_value_memory_ ? old_value_memory_->get_usage() : MemoryUsage();
  }
  void release_unused_memory() {
    memory_.set_byte_count(std::min(memory_.get_byte_count(), output_.get_memory_bytes()));
  }

  // Around each turn of the session.
  void borrow_spare_buffer();
  void return_spare_buffer();

  [[nodiscard]] size_t get_byte_count() const { return output_.get_size(); }
  [[nodiscard]] bool is_full() const { return output_.get_memory_bytes() >= kMaxBytes; }
  // The next contiguous bytes; empty if there are none.
  [[nodiscard]] std::string_view get_front() const { return output_.get_front(); }
  // `byte_count` is at most get_front().size(). What is left is reserved.
  void consume_front(size_t byte_count);

 private:
  std::string& spare_buffer_;
  OutputBuffer output_;
  MemoryReservation memory_;
  std::unique_ptr<MemoryReservation> old_value_memory_;  // Null unless it has bytes.
};

}  // namespace fstore
