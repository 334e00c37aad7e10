#include "simulation/damage/damage_context.h"

namespace fstore::simulation {

// The store applies a duplicate of an earlier PUT of the root, and ignores its If-Match.
Task<> apply_late_root_update(DamageContext& context) {
  const size_t age = context.random.draw_scaled(1, context.roots.size() - 1);
  const Root root = context.roots[context.roots.size() - 1 - age];
  spdlog::info("fault: the root returns to version {} of term {}", root.version, root.term);
  context.remedy = Remedy::kRestart;
  context.ledger.allow_stale_reads_until(kNoDeadline);
  FSTORE_CHECK(context.get_bucket().put_object({std::string(kRootKey), share_bytes(encode_object(root))}));
  if (context.random.draw_chance(0.3)) context.stop_nodes();
  co_return;
}

Task<> damage_root(DamageContext& context) {
  context.remedy = Remedy::kRepair;
  context.damage_object(std::string(kRootKey));
  context.lost_objects.clear();  // The repair has to succeed, and to keep every write.
  if (context.random.draw_chance(0.3)) context.stop_nodes();
  co_return;
}

}  // namespace fstore::simulation
