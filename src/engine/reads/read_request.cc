#include "engine/reads/read_request.h"

namespace fstore {

KeyRange ReadRequest::get_key_range() const {
  KeyRange range{std::string(from), std::optional<std::string>(to)};
  range.intersect_with_prefix(prefix);
  return range;
}

}  // namespace fstore
