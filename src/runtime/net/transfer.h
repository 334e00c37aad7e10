#pragma once

#include <cstddef>

namespace fstore {

// The outcome of one receive or send on a non-blocking stream.
struct Transfer {
  size_t byte_count = 0;  // 0 with neither flag set means that the call would block.
  bool is_end_of_stream = false;
  int error_number = 0;

  [[nodiscard]] bool is_failed() const { return error_number != 0; }
};

}  // namespace fstore
