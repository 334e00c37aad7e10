#include "engine/reads/read_request.h"

#include "storage/format/coding.h"

namespace fstore {

KeyRange ReadRequest::get_key_range() const {
  KeyRange range{std::string(from), std::optional<std::string>(to)};
  range.intersect_with_prefix(prefix);
  return range;
}

TenantId get_table_tenant(std::string_view table) { return compute_hash(table.substr(0, table.find(':'))); }

}  // namespace fstore
