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
  // At kAtKey, the row's key is known from an interior page, and its leaf has not been read. At kAtNewerRow, only the
  // key is known too: the row's newest version is above the cursor's position, and it may have no older one.
  enum class State : uint8_t { kAtRow, kAtKey, kAtNewerRow, kAtEnd, kMissingPage };

  virtual ~RowCursor() = default;

  [[nodiscard]] State get_state() const { return state_; }
  // These two require one of the first three states.
  [[nodiscard]] const Row& get_row() const { return row_; }
  virtual void advance() = 0;
  // Moves from State::kAtKey to State::kAtRow, or returns false and moves to State::kMissingPage. Unless the caller
  // `needs_value`, it stays at a key that is known not to be a deletion.
  virtual bool load_row(bool /*needs_value*/) { return true; }
  // Moves from State::kAtNewerRow to State::kAtRow, or returns false if the layer lacks the row at the cursor's
  // position.
  virtual bool load_older_version() { return false; }

 protected:
  State state_ = State::kAtEnd;
  Row row_;
};

}  // namespace fstore
