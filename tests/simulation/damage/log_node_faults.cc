#include "simulation/damage/damage_context.h"

namespace fstore::simulation {

// The primary is lost with them. Followers may go on running with writes that neither the store nor a member has.
Task<> lose_log_disks(DamageContext& context) {
  const size_t primary_index = co_await context.wait_for_primary();
  context.remedy = Remedy::kRestart;
  context.may_accept_loss = true;
  const Position stored_position = context.find_stored_position();
  context.cluster.get_node(primary_index).crash();
  if (context.random.draw_chance(0.3)) context.stop_nodes();
  const size_t surviving_index = context.random.draw_integer(0, quorum::kMemberCount);
  for (size_t index = 0; index < quorum::kMemberCount; ++index) {
    SimulatedLogNode& node = context.cluster.get_log_node(index);
    if (index == surviving_index) continue;
    spdlog::info("fault: {} loses its disk", node.address);
    node.replace_disk("");
    if (context.random.draw_chance(0.5)) node.lose_power();
  }
  // Replies of the crashed primary are still on their way.
  co_await sleep_for(10ms);
  context.ledger.allow_loss_after(stored_position);
}

// After a clean shutdown, the bucket is the whole database.
Task<> lose_log_disks_after_shutdown(DamageContext& context) {
  SimulatedNode& primary = context.cluster.get_node(co_await context.wait_for_primary());
  for (SimulatedNode& node : context.cluster.get_nodes()) {
    if (&node != &primary) node.crash();
  }
  const Status status = co_await primary.get_node().drain();
  primary.crash();
  if (!status) co_return;
  for (SimulatedLogNode& node : context.cluster.get_log_nodes()) node.replace_disk("");
}

}  // namespace fstore::simulation
