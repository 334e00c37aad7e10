#include "cluster/replication/replica.h"

namespace fstore {

Status apply_committed_segment(const Replica& replica, SharedBytes bytes) {
  const Result<Segment> segment = decode_segment(std::move(bytes));
  FSTORE_RETURN_IF_ERROR(segment);
  if (segment->header.database_id != replica.roots.get_newest_root()->database_id) {
    return make_error(ErrorCode::kCorrupt, "the segment belongs to database {:016x}", segment->header.database_id);
  }
  FSTORE_RETURN_IF_ERROR(replica.adopter.check_overlay_capacity());
  return replica.engine.apply_segment(*segment);
}

}  // namespace fstore
