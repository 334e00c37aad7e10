#include "engine/core/engine.h"

#include <algorithm>
#include <utility>

#include "runtime/base/coverage.h"
#include "runtime/base/mutex.h"

namespace fstore {
namespace {

// The locked step rebases over at most this many schema operations; more are handled outside the lock first.
constexpr size_t kMaxLockedSchemaChanges = 2;
// Each unlocked round is far shorter than the previous one. The limit only rules out starvation.
constexpr int kMaxUnlockedRebaseCount = 16;
constexpr size_t kMaxPendingBoundCount = 64;

void add_pending_bound(std::deque<PositionBound>& pending, const PositionBound& bound) {
  if (pending.size() == kMaxPendingBoundCount) pending.pop_back();
  pending.push_back(bound);
}

// Returns true if `attached` has changed.
bool attach_reached_bounds(std::deque<PositionBound>& pending, Position position, PositionBound& attached) {
  const TimePoint previous_time = attached.time;
  std::erase_if(pending, [&](const PositionBound& bound) {
    if (bound.position > position) return bound.time <= attached.time;
    if (bound.time > attached.time) attached = bound;
    return true;
  });
  return attached.time != previous_time;
}

enum class Order : uint8_t { kApplied, kNext, kAhead, kDiverged };

Order compare_with_log(const Segment& segment, const Snapshot& snapshot, const std::vector<CopyOrigin>& origins) {
  const SegmentHeader& header = segment.header;
  const Position position = snapshot.point.position;
  const uint64_t sequence = snapshot.point.next_slot.sequence;
  // A takeover stores the applied batches under their sequences, unless it has lost some.
  const bool is_stored_tip =
      snapshot.tip == LogTip::kClosedBatch && !header.is_partial && header.slot.sequence + 1 == sequence;
  if (is_stored_tip && segment.get_end_position() != position) return Order::kDiverged;
  if (header.slot.sequence < sequence) return Order::kApplied;
  if (header.slot.sequence > sequence) {
    const bool is_next = header.closes_previous && header.slot.sequence == sequence + 1;
    return is_next && header.get_gap_start() == position ? Order::kNext : Order::kAhead;
  }
  if (continues_at(origins, position, header)) return Order::kNext;
  if (header.is_partial) return segment.get_end_position() <= position ? Order::kApplied : Order::kAhead;
  const bool is_partly_applied = snapshot.tip == LogTip::kOpenBatch && header.previous_position < position &&
                                 position <= segment.get_end_position();
  return is_partly_applied ? Order::kNext : Order::kDiverged;
}

}  // namespace

std::shared_ptr<const Snapshot> Engine::get_snapshot() const {
  // A replaced snapshot is retired, so it keeps a reference for as long as the section is open.
  const CountedReadSection section(reclaimer_);
  const Snapshot* snapshot = newest_;
  return snapshot != nullptr ? snapshot->shared_from_this() : nullptr;
}

bool Engine::restart_from_checkpoint(const Catalog& catalog) {
  auto next = std::make_shared<Snapshot>();
  next->checkpoint = catalog.checkpoint;
  next->point = catalog.checkpoint.point;
  next->log_time_ms = catalog.log_time_ms;
  std::vector<TableName::Pointer> names;
  names.reserve(catalog.tables.size());
  for (const auto& [table, entry] : catalog.tables) {
    names.push_back(TableName::create(table, entry.name));
    if (!entry.descriptor.is_empty()) next->handles.insert_or_assign(table, new TableHandle(entry.descriptor));
    next->checkpoint_min_deadline_ms =
        std::min(next->checkpoint_min_deadline_ms, entry.descriptor.find_min_deadline_ms());
  }
  next->names = TableNames(std::move(names));
  next->leases = std::make_shared<Leases>(catalog.leases);
  next->position_gaps = std::make_shared<PositionGaps>(catalog.position_gaps);

  MutexLock lock(writer_mutex_);
  if (current_) {
    if (current_->point.next_slot.sequence >= next->point.next_slot.sequence) return false;
    // A repair that truncates the log gives an earlier position a sequence above all used ones.
    if (current_->point.position > next->point.position) return false;
    next->freshness = current_->freshness;
  }
  application_.reset();
  statistics_.record_restart(next->handles.size());
  start_memtable(*next);
  std::shared_ptr<const Snapshot> previous = publish_snapshot(std::move(next));
  lock.unlock();
  finish_publication(std::move(previous));
  note_stored_position(catalog.checkpoint.point.position);
  checkpoint_changed_.notify_all();
  return true;
}

void Engine::set_origins(const std::vector<CopyOrigin>& origins) {
  if (origins.size() <= origins_.load()->size()) return;
  const MutexLock lock(origins_mutex_);
  if (origins.size() > origin_versions_.back().size()) origins_ = &origin_versions_.emplace_back(origins);
}

Status Engine::apply_segment(const Segment& segment) {
  const SegmentHeader& header = segment.header;
  for (bool is_applied = false; !is_applied;) {
    MutexLock lock(writer_mutex_);
    const Order order = current_ ? compare_with_log(segment, *current_, *origins_) : Order::kAhead;
    if (order == Order::kAhead) {
      return make_error(ErrorCode::kPreconditionFailed, "segments before {} are missing", get_log_key(header.slot));
    }
    if (order == Order::kDiverged) {
      return make_error(ErrorCode::kCorrupt, "{} follows position {}, expected {}", get_log_key(header.slot),
                        header.get_gap_start(), current_->point.position);
    }
    if (order == Order::kApplied) {
      // After an accepted loss of log nodes, the store has other records under a sequence that this node has applied.
      if (segment.get_end_position() > current_->point.position) return {};
      break;
    }

    // The application ends within this call, so it need not own the segment.
    if (!application_)
      application_.emplace(std::shared_ptr<const Segment>(std::shared_ptr<void>(), &segment), *current_, nullptr);
    // Another caller may have staged a batch of this segment, or the segment of this batch.
    const Segment& staged = application_->get_segment();
    const bool has_cut = staged.header.ends_with_cut;
    is_applied = staged.header.slot.sequence == header.slot.sequence && staged.header.is_partial == header.is_partial &&
                 staged.get_end_position() == segment.get_end_position() && has_cut == header.ends_with_cut;
    std::shared_ptr<const Snapshot> previous = finish_application();
    lock.unlock();
    finish_publication(std::move(previous));
    if (has_cut) checkpoint_changed_.notify_all();
  }
  if (!header.is_partial) note_stored_position(segment.get_end_position());
  return {};
}

std::shared_ptr<const Snapshot> Engine::finish_application() {
  FSTORE_CHECK(application_);
  const Segment& segment = application_->get_segment();
  application_->apply_slice(*current_, *active_memtable_, SIZE_MAX);
  std::shared_ptr<Snapshot> next = application_->finish_snapshot(*current_);
  if (segment.header.ends_with_cut) {
    active_memtable_->freeze(next->point);
    start_memtable(*next);
  }
  applied_log_bytes_ += segment.bytes->size();
  application_.reset();
  return publish_snapshot(std::move(next));
}

bool Engine::stage_segment_slice(const std::shared_ptr<const Segment>& segment, const TableNames* names,
                                 size_t max_cost) {
  const MutexLock lock(writer_mutex_);
  if (!current_ || compare_with_log(*segment, *current_, *origins_) != Order::kNext) return true;
  if (!application_) application_.emplace(segment, *current_, names);
  return application_->apply_slice(*current_, *active_memtable_, max_cost);
}

void Engine::note_stored_position(Position position) {
  for (Position known = stored_position_; known < position;) {
    if (stored_position_.compare_exchange_weak(known, position)) return;
  }
}

void Engine::certify_freshness(const Freshness& freshness) {
  MutexLock lock(writer_mutex_);
  add_pending_bound(pending_acknowledged_, freshness.acknowledged);
  add_pending_bound(pending_servable_, freshness.servable);
  if (!current_) return;
  std::shared_ptr<const Snapshot> previous = publish_snapshot(std::make_shared<Snapshot>(*current_));
  lock.unlock();
  finish_publication(std::move(previous));
}

Status Engine::validate_plan(const AdoptionPlan& plan, const Snapshot& snapshot) {
  if (snapshot.checkpoint.id != plan.base_checkpoint_id) {
    return make_error(ErrorCode::kPreconditionFailed, "the plan starts from checkpoint {}, but {} is installed",
                      plan.base_checkpoint_id, snapshot.checkpoint.id);
  }
  if (plan.checkpoint.id <= snapshot.checkpoint.id) {
    return make_error(ErrorCode::kPreconditionFailed, "checkpoint {} is not newer than the installed checkpoint {}",
                      plan.checkpoint.id, snapshot.checkpoint.id);
  }
  if (snapshot.point.next_slot.sequence < plan.checkpoint.point.next_slot.sequence) {
    return make_error(ErrorCode::kPreconditionFailed, "checkpoint {} at position {} is ahead of the applied log",
                      plan.checkpoint.id, plan.checkpoint.point.position);
  }
  if (snapshot.point.next_slot.term < plan.checkpoint.point.next_slot.term) {
    return make_error(ErrorCode::kCorrupt, "checkpoint {} does not follow the applied log", plan.checkpoint.id);
  }
  return {};
}

Status Engine::commit_adoption(AdoptionPlan plan) {
  auto next = std::make_shared<Snapshot>();
  next->checkpoint = plan.checkpoint;
  Duration earlier_lock_time{};
  for (int rebase_count = 0;; ++rebase_count) {
    MutexLock lock(writer_mutex_);
    const TimePoint lock_time = clock_.get_time();
    FSTORE_RETURN_IF_ERROR(validate_plan(plan, *current_));
    if (plan.schema_epoch != current_->point.schema_epoch) {
      if (rebase_count < kMaxUnlockedRebaseCount &&
          !plan.is_within_schema_changes(*current_, kMaxLockedSchemaChanges)) {
        record_rare_branch("adoption rebased outside the lock");
        const std::shared_ptr<const Snapshot> snapshot = current_;
        earlier_lock_time += clock_.get_time() - lock_time;
        lock.unlock();
        plan.rebase(*snapshot);
        continue;
      }
      record_rare_branch("adoption rebased under the lock");
      plan.rebase(*current_);
    }

    next->point = current_->point;
    next->log_time_ms = current_->log_time_ms;
    next->tip = current_->tip;
    next->batch_cut_sequence = current_->batch_cut_sequence;
    next->names = current_->names;
    next->handles = std::move(plan.handles);
    next->checkpoint_min_deadline_ms = plan.min_deadline_ms;
    next->leases = current_->leases;
    next->position_gaps = current_->position_gaps;
    next->freshness = current_->freshness;
    for (const auto& memtable : current_->memtables) {
      const bool is_covered = memtable != active_memtable_ &&
                              memtable->get_end().next_slot.sequence <= plan.checkpoint.point.next_slot.sequence;
      if (is_covered) break;
      next->memtables.push_back(memtable);
    }
    std::shared_ptr<const Snapshot> previous = publish_snapshot(std::move(next));
    const TimePoint unlock_time = clock_.get_time();
    lock.unlock();
    finish_publication(std::move(previous));
    note_stored_position(plan.checkpoint.point.position);
    checkpoint_changed_.notify_all();
    statistics_.record_adoption(earlier_lock_time + (unlock_time - lock_time), plan.replaced_handle_count,
                                plan.was_rebased);
    return {};
  }
}

void Engine::start_memtable(Snapshot& snapshot) {
  active_memtable_ = std::make_shared<Memtable>();
  snapshot.memtables.insert(snapshot.memtables.begin(), active_memtable_);
}

std::shared_ptr<const Snapshot> Engine::publish_snapshot(std::shared_ptr<Snapshot> snapshot) {
  auto& [acknowledged, servable] = snapshot->freshness;
  bool is_fresher = attach_reached_bounds(pending_acknowledged_, snapshot->point.position, acknowledged);
  is_fresher |= attach_reached_bounds(pending_servable_, snapshot->point.position, servable);
  // Stored first, so that get_snapshot() is never behind what a reader has seen.
  newest_ = snapshot.get();
  if (servable.time != kDistantPast) readable_ = snapshot.get();
  if (is_fresher) has_unsignaled_freshness_ = true;
  return std::exchange(current_, std::move(snapshot));
}

void Engine::finish_publication(std::shared_ptr<const Snapshot> previous) {
  reclaimer_.retire(std::move(previous));
  if (has_unsignaled_freshness_.exchange(false)) freshness_changed_.notify_all();
  published_.notify_all();
}

}  // namespace fstore
