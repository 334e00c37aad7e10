#include "simulation/damage/damage_context.h"

namespace fstore::simulation {
namespace {

ClusterOptions draw_options(Random& random, bool has_log_nodes) {
  using enum StartupRole;
  ClusterOptions options{.roles = {kPrimary, kPromotableFollower, random.draw_value({kPromotableFollower, kFollower})},
                         .listing_page_size = random.draw_scaled(8, 1000),
                         .seed = random.draw_seed(),
                         .log_node_count = has_log_nodes ? quorum::kMemberCount : 0};
  options.node.memory_cache_bytes = random.draw_scaled(16 * kKiB, kMiB);
  options.node.new_database_history_window = random.draw_value<Duration>({0s, 0s, 2s, 1h});
  CheckpointOptions& checkpoint = options.node.primary.checkpoint;
  checkpoint.interval = random.draw_duration(100ms, 1s);
  checkpoint.retention = random.draw_duration(300ms, 5s);
  checkpoint.min_retained_manifest_count = random.draw_scaled(1, 16);
  checkpoint.pack_bytes = 4 * kKiB;
  checkpoint.layout.page_bytes = 512;
  return options;
}

}  // namespace

DamageContext::DamageContext(uint64_t seed, bool has_log_nodes)
    : random(seed),
      options(draw_options(random, has_log_nodes)),
      cluster(options),
      scope(cluster.get_executor()),
      store_faults(cluster.get_executor(), random.draw_seed()),
      ledger(cluster, verdict) {}

Task<size_t> DamageContext::wait_for_primary() {
  for (;; co_await sleep_for(20ms)) {
    const size_t index = draw_node();
    if (&cluster.get_node(index) != cluster.find_primary()) continue;
    if (co_await ledger.write_row(index)) co_return index;
  }
}

Position DamageContext::find_stored_position() const {
  if (options.log_node_count == 0) return ledger.get_highest_position();
  return ledger.find_position_before(get_current_time() - kMaxUploadDelay);
}

void DamageContext::stop_nodes() {
  spdlog::info("all nodes stop");
  for (SimulatedNode& node : cluster.get_nodes()) node.crash();
}

void DamageContext::start_nodes() {
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_running()) node.start();
  }
}

void DamageContext::damage_object(const std::string& key) {
  std::string body = *(lost_objects[key] = get_bucket().get_object({key})->body);
  const bool is_deleted = random.draw_chance(0.5);
  spdlog::info("fault: {} is {}", key, is_deleted ? "lost" : "damaged");
  if (is_deleted) return get_bucket().delete_object(key);
  const size_t offset = random.draw_integer(0, body.size() - 1);
  body[offset] ^= 1;
  if (random.draw_chance(0.3)) body.resize(offset);
  FSTORE_CHECK(get_bucket().put_object({key, share_bytes(std::move(body))}));
}

}  // namespace fstore::simulation
