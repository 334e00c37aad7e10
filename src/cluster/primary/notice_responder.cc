#include "cluster/primary/notice_responder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// A candidate that receives the heartbeats replaces a stalled primary after about this time too.
constexpr uint64_t kMaxVetoingStallMs = 4000;
constexpr Duration kReportPollInterval = 500ms;

Task<> veto_takeovers(const NoticeContext& context) {
  const auto list_slots = [&] { return list_notice_slots(context.replica, context.publisher.get_stored_sequence()); };
  for (LogSlot advanced_slot;;) {
    const std::vector<LogSlot> previous_slots = list_slots();
    co_await sleep_for(kTakeoverNoticePollInterval);
    const Reachability reachability = context.get_reachability();
    // Only a node that has lost a term accepts the veto of a primary without followers.
    if (reachability != Reachability::kFollowers && !context.has_predecessor) continue;
    const std::vector<LogSlot> slots = list_slots();
    for (const LogSlot slot : slots) {
      if (std::ranges::count(previous_slots, slot) == 0 || slot.term != context.term) continue;
      if (!co_await should_veto_takeover(context.replica.store, slot, reachability)) continue;
      record_rare_branch("primary vetoed a takeover");
      if (slot == slots.back() && std::exchange(advanced_slot, slot) != slot) context.primary.advance_log();
      if (context.publisher.make_heartbeat().commit_stall_ms < kMaxVetoingStallMs) {
        std::ignore = write_veto(context.replica.store, slot);
      }
    }
  }
}

// Each report causes one pause, so a candidate that fails to take over delays expiry, but does not stop it.
Task<> pause_expiry_during_partitions(const NoticeContext& context) {
  Engine& engine = context.replica.engine;
  for (uint64_t handled_nonce = 0;;) {
    const TimePoint start_time = get_current_time();
    const Position position = engine.get_snapshot()->point.position;
    co_await sleep_for(kReportPollInterval);
    const bool has_only_expired_rows = engine.get_expiry_statistics().table_count > 0 &&
                                       engine.get_snapshot()->point.position != position &&
                                       context.get_write_time() < start_time;
    if (!has_only_expired_rows || context.get_reachability() == Reachability::kFollowers) continue;
    const std::optional<PartitionReport> report = co_await read_partition_report(context.replica.store, context.term);
    if (!report) continue;
    // The pause covers two failover timeouts. The candidate does not take over while clients write more often than one.
    const Duration pause = std::chrono::milliseconds(report->pause_ms);
    const TimePoint write_time = context.get_write_time();
    if (write_time > get_current_time() - pause / 2) continue;
    if (std::exchange(handled_nonce, report->nonce) == report->nonce) continue;
    if (context.get_reachability() >= report->min_reachability) continue;

    record_rare_branch("expiry paused for a takeover");
    spdlog::warn("pausing expiry for up to {} ms: no follower reaches this node, and one asks to take over",
                 report->pause_ms);
    const TimePoint end_time = get_current_time() + pause;
    context.primary.pause_expiry_until(end_time);
    while (get_current_time() < end_time && context.get_reachability() < report->min_reachability &&
           context.get_write_time() == write_time) {
      co_await sleep_for(kTakeoverNoticePollInterval);
    }
    context.primary.pause_expiry_until(kDistantPast);
  }
}

}  // namespace

Task<> respond_to_notices(NoticeContext context) {
  TaskGroup tasks;
  tasks.spawn(pause_expiry_during_partitions(context));
  co_await veto_takeovers(context);
}

}  // namespace fstore
