#include "simulation/damage/damage_context.h"

namespace fstore::simulation {

// The clients keep their tokens. In a planned rollback, DELETEs of the stopped primary arrive after the objects.
Task<> roll_back_store(DamageContext& context) {
  MemoryBucket& bucket = context.get_bucket();
  StoredBodies objects;
  for (const std::string& key : bucket.get_keys()) objects[key] = bucket.get_object({key})->body;
  const Position position = context.find_stored_position();
  context.may_accept_loss = true;
  for (size_t count = context.random.draw_integer(0, 2); count > 0; --count) {
    context.cluster.get_node(co_await context.wait_for_primary()).restart();
  }
  co_await context.wait_for_primary();
  const Duration duration = context.random.draw_duration(100ms, 4s);
  context.store_faults.add_window({.kind = StoreFaultKind::kStalledRequest,
                                   .end_time = get_current_time() + duration,
                                   .operation = StoreOperation::kDelete,
                                   .max_delay = 3 * kDeletionLifetime,
                                   .min_delay = kDeletionLifetime});
  co_await sleep_for(duration);

  context.stop_nodes();
  co_await sleep_for(kDeletionLifetime + 1s);
  spdlog::info("fault: the store returns to position {}", position);
  for (const std::string& key : bucket.get_keys()) bucket.delete_object(key);
  for (const auto& [key, body] : objects) FSTORE_CHECK(bucket.put_object({key, body}));
  context.ledger.allow_loss_after(position);
  if (context.random.draw_chance(0.5)) co_await sleep_until(context.store_faults.get_completion_time());
}

}  // namespace fstore::simulation
