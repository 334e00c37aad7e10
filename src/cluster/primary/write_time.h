// The times that the validation of a write uses.
#pragma once

#include <algorithm>

#include "storage/format/types.h"

namespace fstore {

// When a written row expires, as a client states it.
struct Expiry {
  enum class Kind : uint8_t { kNever, kRelative, kAbsolute };

  // With a duration of 0, the row expires at once.
  static Expiry after(uint64_t duration_ms) {
    return {duration_ms > 0 ? Kind::kRelative : Kind::kAbsolute, std::min(duration_ms, kMaxDeadlineMs)};
  }
  static Expiry at(uint64_t unix_time_ms) { return {Kind::kAbsolute, std::min(unix_time_ms, kMaxDeadlineMs)}; }

  Kind kind = Kind::kNever;
  uint64_t ms : kDeadlineBits = 0;
};

struct WriteTime {
  uint64_t log_time_ms = 0;  // Of the write's position. It decides which rows the write sees as expired.
  uint64_t clock_ms = 0;     // From which relative expiries count. At least `log_time_ms`.

  [[nodiscard]] uint64_t resolve_deadline(Expiry expiry) const {
    if (expiry.kind == Expiry::Kind::kNever) return kNoDeadlineMs;
    return std::min(expiry.ms + (expiry.kind == Expiry::Kind::kRelative ? clock_ms : 0), kMaxDeadlineMs);
  }
};

}  // namespace fstore
