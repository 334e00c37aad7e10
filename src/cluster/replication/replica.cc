#include "cluster/replication/replica.h"

#include "engine/feed/change_feed.h"
#include "runtime/base/coverage.h"

namespace fstore {

void certify_freshness(const Replica& replica, const Freshness& freshness) {
  const TimePoint now = get_current_time();
  const std::optional<TimeRange> store_time = replica.store.get_dates().find_range(now);
  // A primary uses the earlier of its own clock and the store's. This node's clock may be wrong, or that of the store.
  const uint64_t min_ms = std::min<uint64_t>(get_wall_time_ms(), store_time ? store_time->max_ms : UINT64_MAX);
  const uint64_t max_ms = std::max<uint64_t>(min_ms, store_time ? store_time->min_ms : 0);
  replica.engine.get_expiry_clock().record_range(now, min_ms, max_ms);
  replica.engine.certify_freshness(freshness);
}

void certify_freshness(const Replica& replica, const ProbeReply& reply) {
  if (reply.clock_ms == 0) return certify_freshness(replica, get_freshness(reply));
  replica.engine.get_expiry_clock().record_reading(from_probe_time(reply.send_time), reply.clock_ms);
  replica.engine.certify_freshness(get_freshness(reply));
}

Task<> stage_segment(const Replica& replica, std::shared_ptr<const Segment> segment, const TableNames* names) {
  while (!replica.engine.stage_segment_slice(segment, names, replica.slices.cost)) {
    record_rare_branch("segment applied in slices");
    co_await sleep_for(replica.slices.pause);
  }
}

Status apply_segment(const Replica& replica, const Segment& segment) {
  return replica.engine.apply_segment(segment).map([&] {
    if (!segment.header.is_partial) replica.recent_segments.add_segment(segment);
    replica.feed.add_applied_segment(segment);
  });
}

Task<Status> apply_committed_segment(const Replica& replica, SharedBytes bytes) {
  Result<Segment> decoded = decode_segment(std::move(bytes));
  FSTORE_CO_RETURN_IF_ERROR(decoded);
  const auto segment = std::make_shared<const Segment>(std::move(*decoded));
  if (segment->header.database_id != replica.roots.get_newest_root()->database_id) {
    co_return make_error(ErrorCode::kCorrupt, "the segment belongs to database {:016x}", segment->header.database_id);
  }
  // The root that explains the gap of a duplicate is written before the segment, but may be read after it.
  if (const std::shared_ptr<const Snapshot> snapshot = replica.engine.get_snapshot();
      snapshot && segment->header.get_gap_start() >= snapshot->point.position + kMinCopyPositionGap / 2) {
    const Result<StoredRoot> stored = co_await replica.roots.read_root();
    FSTORE_CO_RETURN_IF_ERROR(stored);
    replica.engine.set_origins(stored->root.origins);
  }
  FSTORE_CO_RETURN_IF_ERROR(replica.adopter.check_overlay_capacity());
  co_await stage_segment(replica, segment);
  co_return apply_segment(replica, *segment);
}

}  // namespace fstore
