#pragma once

#include <sys/uio.h>

#include <optional>
#include <span>
#include <string_view>

#include "base/file_descriptor.h"

namespace fstore {

// A connected, non-blocking byte stream. All socket I/O of the server and of replication goes through it.
class Socket {
 public:
  struct Transfer {
    size_t byte_count = 0;  // 0 with neither flag set means that the call would block.
    bool is_end_of_stream = false;
    int error_number = 0;

    [[nodiscard]] bool is_failed() const { return error_number != 0; }
  };

  explicit Socket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  // `buffer` is not empty.
  Transfer receive_bytes(std::span<char> buffer);
  Transfer send_bytes(std::string_view bytes);
  Transfer send_buffers(std::span<iovec> buffers);
  // Sends the end of the stream after the queued bytes.
  void close_output();

 private:
  FileDescriptor descriptor_;
};

}  // namespace fstore
