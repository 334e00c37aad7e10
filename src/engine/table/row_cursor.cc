#include "engine/table/row_cursor.h"

namespace fstore {

void KeyRange::intersect_with_prefix(std::string_view prefix) {
  if (lower < prefix) lower = prefix;
  const size_t last_index = prefix.find_last_not_of('\xFF');
  if (last_index == std::string_view::npos) return;
  std::string successor(prefix.substr(0, last_index + 1));
  successor.back() = static_cast<char>(static_cast<uint8_t>(successor.back()) + 1);
  if (!upper || successor < *upper) upper = std::move(successor);
}

}  // namespace fstore
