#include "cluster/checkpoint/first_segment.h"

#include "storage/format/log_segment.h"
#include "storage/format/object_keys.h"

namespace fstore {

Task<Result<std::string>> find_first_segment(ObjectStore& store, LogSlot slot) {
  for (;; ++slot.term) {
    const Result<StoredObject> object = co_await store.get_object({get_log_key(slot), ByteRange{0, kEnvelopeBytes}});
    FSTORE_CO_RETURN_IF_ERROR(object);
    if (has_object_type(*object->body, ObjectType::kSegment)) co_return get_log_key(slot);
    FSTORE_CO_RETURN_IF_ERROR(decode_object<Seal>(*object->body));
  }
}

}  // namespace fstore
