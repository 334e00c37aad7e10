#include "tools/history/value_stamp.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "runtime/base/result.h"

namespace fstore::history {
namespace {

constexpr size_t kChecksumSize = 4;

uint32_t compute_checksum(uint64_t dataset_id, const Row& row, std::string_view value) {
  const std::array<uint64_t, 4> fields = {dataset_id, row.table, row.key,
                                          XXH3_64bits(value.data(), value.size() - kChecksumSize)};
  return static_cast<uint32_t>(XXH3_64bits(fields.data(), sizeof fields));
}

}  // namespace

void ValueStamp::stamp_value(const Row& row, std::span<char> value) const {
  FSTORE_CHECK(value.size() >= kSize);
  auto* end = reinterpret_cast<unsigned char*>(value.data() + value.size());
  boost::endian::store_little_u32(end - kSize, writer_id);
  boost::endian::store_little_u32(end - kChecksumSize, compute_checksum(dataset_id, row, {value.data(), value.size()}));
}

bool ValueStamp::is_preloaded(const Row& row, std::string_view value) const {
  const auto* end = reinterpret_cast<const unsigned char*>(value.data() + value.size());
  return value.size() >= kSize && boost::endian::load_little_u32(end - kSize) != writer_id &&
         boost::endian::load_little_u32(end - kChecksumSize) == compute_checksum(dataset_id, row, value);
}

}  // namespace fstore::history
