#include "simulation/damage/damage_context.h"

namespace fstore::simulation {
namespace {

// Returns the segments of the root's term after its checkpoint, in order.
std::vector<SegmentHeader> list_tail_segments(DamageContext& context) {
  MemoryBucket& bucket = context.get_bucket();
  std::vector<SegmentHeader> headers;
  for (const std::string& key : bucket.get_keys("log/")) {
    const Result<Segment> segment = decode_segment(bucket.get_object({key})->body);
    if (segment && segment->header.slot >= LogSlot{context.get_root().term, context.get_root().get_log_floor()}) {
      headers.push_back(segment->header);
    }
  }
  return headers;
}

}  // namespace

// The deposed primary's next segment then takes the seal's slot, as if the store had ignored If-None-Match.
Task<> lose_seal(DamageContext& context) {
  const size_t deposed_index = co_await context.wait_for_primary();
  SimulatedNode& deposed = context.cluster.get_node(deposed_index);
  context.cluster.isolate_node(deposed_index);
  deposed.pause();
  // Without a checkpoint of the successor, a starting node has to read the slot.
  const bool is_slot_read = context.random.draw_chance(0.5);
  if (is_slot_read) {
    context.store_faults.add_window(
        {.end_time = kNoDeadline, .operation = StoreOperation::kPut, .key_prefix = "packs/"});
  }
  co_await context.wait_for_primary();
  co_await sleep_for(context.random.draw_duration(1ms, 3s));
  MemoryBucket& bucket = context.get_bucket();
  for (const std::string& key : bucket.get_keys("log/")) {
    if (decode_object<Seal>(*bucket.get_object({key})->body)) bucket.delete_object(key);
  }
  TaskGroup writes;
  for (int count = 0; count < 3; ++count) writes.spawn(context.ledger.write_row(deposed_index));
  co_await sleep_for(50ms);
  deposed.resume();
  co_await writes.join();
  context.cluster.reconnect_node(deposed_index);
  if (is_slot_read) context.stop_nodes();
  context.store_faults.clear_windows();
}

// Only the followers show that these segments have existed.
Task<> lose_last_segments(DamageContext& context) {
  const size_t primary_index = co_await context.wait_for_primary();
  context.cluster.get_node(primary_index).crash();
  const auto has_all_writes = [&](const SimulatedNode& node) {
    return node.is_serving() &&
           node.get_node().get_engine().get_snapshot()->point.position >= context.ledger.get_highest_position();
  };
  // No node takes over until the last acknowledgements have arrived.
  context.store_faults.add_window({.end_time = kNoDeadline, .operation = StoreOperation::kPut});
  co_await sleep_for(200ms);
  context.store_faults.clear_windows();
  const std::vector<SegmentHeader> headers = list_tail_segments(context);
  if (headers.empty() || std::ranges::none_of(context.cluster.get_nodes(), has_all_writes)) co_return;
  for (const SegmentHeader& header : std::span(headers).last(context.random.draw_integer(1, headers.size()))) {
    context.get_bucket().delete_object(get_log_key(header.slot));
  }
  context.start_nodes();
  co_await context.wait_for_primary();
}

// A later segment shows that the damaged one was stored.
Task<> damage_earlier_segment(DamageContext& context) {
  std::vector<SegmentHeader> headers;
  // With log nodes, the log may otherwise never have two segments after the checkpoint.
  context.store_faults.add_window({.end_time = kNoDeadline, .operation = StoreOperation::kPut, .key_prefix = "packs/"});
  while (headers.empty()) {
    co_await context.wait_for_primary();
    headers = list_tail_segments(context);
    const uint64_t end = headers.empty() ? 0 : headers.back().slot.sequence - headers.back().in_flight_count;
    std::erase_if(headers, [&](const SegmentHeader& header) { return header.slot.sequence >= end; });
  }
  context.store_faults.clear_windows();
  context.remedy = Remedy::kRepair;
  context.damage_object(get_log_key(context.random.draw_element(headers).slot));
  if (context.random.draw_chance(0.7)) context.stop_nodes();
}

}  // namespace fstore::simulation
