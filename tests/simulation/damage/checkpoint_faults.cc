#include "simulation/damage/damage_context.h"

namespace fstore::simulation {

// Also damages shards of the catalog and page lists.
Task<> damage_manifest(DamageContext& context) {
  const std::vector<std::string> keys = context.get_bucket().get_keys("checkpoints/");
  context.remedy = Remedy::kRepair;
  context.damage_object(keys[keys.size() - context.random.draw_scaled(1, keys.size())]);
  if (context.random.draw_chance(0.5)) context.stop_nodes();
  co_return;
}

// Reads may be refused until the operator puts the pack back.
Task<> damage_pack(DamageContext& context) {
  const std::vector<std::string> keys = context.get_bucket().get_keys("packs/");
  const std::string& key = keys[keys.size() - context.random.draw_scaled(1, keys.size())];
  context.damage_object(key);
  context.cluster.get_node(context.draw_node()).restart();
  co_await sleep_for(context.random.draw_duration(1s, 10s));
  FSTORE_CHECK(context.get_bucket().put_object({key, context.lost_objects.at(key)}));
}

Task<> damage_unpublished_checkpoint(DamageContext& context) {
  const size_t primary_index = co_await context.wait_for_primary();
  context.store_faults.add_window({.end_time = kNoDeadline,
                                   .node_index = primary_index,
                                   .operation = StoreOperation::kPut,
                                   .key_prefix = std::string(kRootKey)});
  co_await sleep_until(context.store_faults.get_completion_time());
  const CheckpointName name{context.get_root().term, context.get_root().checkpoint.id + 1};
  co_await sleep_for(context.options.node.primary.checkpoint.interval + 300ms);
  context.cluster.get_node(primary_index).crash();
  context.store_faults.clear_windows();
  const Result<StoredObject> object = context.get_bucket().get_object({get_manifest_key(name)});
  if (!object) co_return;
  std::vector<std::string> keys{get_manifest_key(name), get_page_list_key(name)};
  const Manifest manifest = decode_object<Manifest>(*object->body).value();
  for (const PackUsage& usage : manifest.packs) {
    if (usage.live_bytes == usage.total_bytes) keys.push_back(get_pack_key(usage.pack));
  }
  const std::string& key = context.random.draw_element(keys);
  if (context.get_bucket().get_object({key})) context.damage_object(key);
}

Task<> make_object_undeliverable(DamageContext& context) {
  const std::vector<std::string> keys =
      context.get_bucket().get_keys(context.random.draw_value({"root", "log/", "checkpoints/", "packs/"}));
  if (keys.empty()) co_return;
  const TimePoint end_time = get_current_time() + context.random.draw_duration(1s, 10s);
  context.store_faults.add_window({.end_time = end_time,
                                   .operation = StoreOperation::kGet,
                                   .key_prefix = keys[keys.size() - context.random.draw_scaled(1, keys.size())]});
  context.cluster.get_node(context.draw_node()).restart();
  co_await sleep_until(end_time);
}

}  // namespace fstore::simulation
