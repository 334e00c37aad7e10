#pragma once

#include <optional>
#include <string>

#include "storage/format/types.h"

namespace fstore {

struct KeyRange {
  std::string lower;                 // Inclusive.
  std::optional<std::string> upper;  // Exclusive.

  // Removes the keys that do not start with `prefix`.
  void intersect_with_prefix(std::string_view prefix);
};

enum class Direction : uint8_t { kForward, kReverse };

// Walks one sorted layer of a table from one end of a KeyRange. It need not stop at the other end.
class RowCursor {
 public:
  // At kAtKey, the row's key is known from an interior page, and its leaf has not been read.
  enum class State : uint8_t { kAtRow, kAtKey, kAtEnd, kMissingPage };

  virtual ~RowCursor() = default;

  [[nodiscard]] State get_state() const { return state_; }
  // These two require State::kAtRow or State::kAtKey.
  [[nodiscard]] const Row& get_row() const { return row_; }
  virtual void advance() = 0;
  // Moves from State::kAtKey to State::kAtRow, or returns false and moves to State::kMissingPage. Unless the caller
  // `needs_value`, it stays at a key that is known not to be a deletion.
  virtual bool load_row(bool /*needs_value*/) { return true; }

 protected:
  State state_ = State::kAtEnd;
  Row row_;
};

}  // namespace fstore
