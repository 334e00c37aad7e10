#pragma once

#include <absl/functional/function_ref.h>
#include <linux/aio_abi.h>

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"
#include "tools/load_generator/random.h"

namespace fstore::bench {

// Reads blocks at random offsets of a file with O_DIRECT and Linux AIO, and discards them. One thread uses it.
class RandomReader {
 public:
  // `block_size` must be a multiple of the device's sector size.
  static Result<std::unique_ptr<RandomReader>> open_file(const std::string& path, size_t block_size, Random random);
  ~RandomReader();
  RandomReader(const RandomReader&) = delete;
  RandomReader& operator=(const RandomReader&) = delete;

  // An eventfd that each completion signals. Nothing resets it, so watch it edge-triggered.
  [[nodiscard]] int get_completion_descriptor() const { return completion_event_.get(); }

  void queue_read(void* tag) { queued_tags_.push_back(tag); }
  // Submits as many queued reads as the queue depth allows, with one system call.
  Status submit_reads();
  // Passes the tag of each completed read to `handle_completion`, without a system call.
  Status reap_reads(absl::FunctionRef<void(void* tag)> handle_completion);

 private:
  struct BufferDeleter {
    void operator()(char* buffer) const { std::free(buffer); }  // NOLINT(*-no-malloc,*-owning-memory)
  };

  explicit RandomReader(Random random) : random_(random) {}

  Random random_;
  FileDescriptor file_;
  FileDescriptor completion_event_;
  uint64_t block_count_ = 0;
  aio_context_t context_ = 0;
  std::unique_ptr<char, BufferDeleter> buffers_;
  std::vector<iocb> requests_;
  std::vector<iocb*> free_requests_;
  std::deque<void*> queued_tags_;
};

}  // namespace fstore::bench
