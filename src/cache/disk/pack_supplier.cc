#include "cache/disk/pack_supplier.h"

#include "cache/disk/pack_trailer.h"
#include "storage/format/object_keys.h"

namespace fstore {

Task<Result<SharedBytes>> PackSupplier::fetch_pack(PackFetch fetch) {
  const std::string key = get_pack_key(fetch.pack);
  Result<StoredObject> object = co_await store_.get_object({key, ByteRange{0, fetch.byte_count}});
  FSTORE_CO_RETURN_IF_ERROR(object);
  if (object->body->size() == fetch.byte_count) co_return add_pack_trailer(fetch.pack, *object->body);
  co_return make_error(ErrorCode::kCorrupt, "{} has {} bytes, expected {}", key, object->body->size(),
                       fetch.byte_count);
}

}  // namespace fstore
