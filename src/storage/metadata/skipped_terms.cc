#include "storage/metadata/skipped_terms.h"

#include <absl/container/btree_set.h>

#include <deque>

#include "storage/log/log_objects.h"
#include "storage/metadata/root_check.h"
#include "storage/object_store/listing.h"

namespace fstore {

Task<Status> seal_skipped_terms(ObjectStore& store, Root root) {
  const LogSlot end_slot = root.checkpoint.point.next_slot;
  if (end_slot.term <= get_first_term(root)) co_return Status();
  absl::btree_set<Term> sealed_terms;
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {kLogKeyPrefix}, [&](const ObjectSummary& object) {
    const std::optional<LogSlot> slot = parse_log_key(object.key);
    if (slot && is_seal_size(object.size)) sealed_terms.insert(slot->term);
    return true;
  }));
  const SharedBytes seal = share_bytes(encode_object(Seal()));
  std::deque<Future<Result<std::string>>> writes;
  for (Term term = get_first_term(root); term < end_slot.term || !writes.empty(); writes.pop_front()) {
    for (; term < end_slot.term && writes.size() < kMaxSegmentsInFlight; ++term) {
      if (sealed_terms.contains(term)) continue;
      writes.push_back(
          store.put_object({.key = get_log_key({term, end_slot.sequence}), .body = seal, .if_absent = true}));
    }
    if (writes.empty()) break;
    const Result<std::string> etag = co_await writes.front();
    // The copier and the first primary may both write it.
    if (!has_error_code(etag, ErrorCode::kPreconditionFailed)) FSTORE_CO_RETURN_IF_ERROR(etag);
  }
  co_return Status();
}

}  // namespace fstore
