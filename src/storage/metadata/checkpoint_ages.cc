#include "storage/metadata/checkpoint_ages.h"

#include <algorithm>
#include <ranges>

#include "runtime/base/backoff.h"

namespace fstore {

CheckpointAges::CheckpointAges(ObjectStore& store, const Root& root, TimePoint observation_time, StoreClock clock)
    : store_(store) {
  if (root.ages.clock_id != 0 && root.ages.clock_id == Executor::get_current().get_clock_id()) {
    observation_time = std::min(observation_time, TimePoint(std::chrono::milliseconds(root.ages.clock_time_ms)));
  }
  for (const CheckpointAge& age : root.ages.checkpoints) {
    record_publication(age.checkpoint_id, observation_time - std::chrono::milliseconds(age.age_ms));
  }
  std::map<uint64_t, std::string> keys;
  // The age of a checkpoint decides only about those before it.
  for (const KeptCheckpoint& kept : root.history.checkpoints | std::views::drop(1)) {
    if (publication_times_.contains(kept.checkpoint.id)) continue;
    const CheckpointName name{kept.term_starts.back().term, kept.checkpoint.id};
    keys[name.id] = name.id > kept.term_starts.front().id ? get_manifest_key(name) : get_catalog_shard_key(name, 0);
  }
  tasks_.spawn(read_modification_times(std::move(keys), clock));
}

uint64_t CheckpointAges::find_newest_checkpoint(const DatabaseHistory& history, Duration min_age) {
  if (history.checkpoints.empty()) return 0;
  publication_times_.erase(publication_times_.begin(),
                           publication_times_.lower_bound(history.checkpoints.front().checkpoint.id));
  const TimePoint now = get_current_time();
  uint64_t newest_id = 0;
  for (const KeptCheckpoint& kept : history.checkpoints) {
    if (now - record_publication(kept.checkpoint.id, now) >= min_age) newest_id = kept.checkpoint.id;
  }
  return newest_id;
}

RecordedAges CheckpointAges::measure_ages(const Root& root) {
  if (root.stored_format < StoredFormat::k4 || root.history.checkpoints.empty()) return {};
  const TimePoint now = get_current_time();
  std::map<uint64_t, TimePoint> times{{root.checkpoint.id, record_publication(root.checkpoint.id, now)}};
  for (const KeptCheckpoint& kept : root.history.checkpoints) {
    times.emplace(kept.checkpoint.id, record_publication(kept.checkpoint.id, now));
  }
  publication_times_ = std::move(times);
  RecordedAges ages{.newest_time_ms = root.find_checkpoint_time_ms().value_or(get_wall_time_ms())};
  ages.clock_id = Executor::get_current().get_clock_id();
  if (ages.clock_id != 0) ages.clock_time_ms = to_milliseconds(now.time_since_epoch()) + 1;
  for (const auto& [id, time] : publication_times_) {
    ages.checkpoints.push_back({id, static_cast<uint64_t>(to_milliseconds(now - time))});
  }
  return ages;
}

Task<> CheckpointAges::read_modification_times(std::map<uint64_t, std::string> keys, StoreClock clock) {
  std::optional<uint64_t> store_time_ms;
  TimePoint local_time;  // The store's clock had reached `store_time_ms` by then.
  for (Backoff backoff(100ms, 1min);; co_await backoff.sleep()) {
    if (!store_time_ms && !keys.empty()) {
      const Result<StoredObject> root = co_await store_.get_object({std::string(kRootKey)});
      local_time = get_current_time();
      if (root) store_time_ms = root->modification_time_ms;
      if (root && root->response_time_ms && clock == StoreClock::kResponseTime) store_time_ms = root->response_time_ms;
      if (store_time_ms) store_time_ms = std::min(*store_time_ms, store_.get_max_clock_time_ms(local_time));
    }
    for (auto entry = keys.begin(); store_time_ms && entry != keys.end();) {
      const Result<StoredObject> object = co_await store_.get_object({entry->second, ByteRange{0, 1}});
      if (!object || !object->modification_time_ms) {
        ++entry;
        continue;
      }
      const uint64_t time_ms = std::min(*object->modification_time_ms + kStoreTimeResolutionMs, *store_time_ms);
      record_publication(entry->first, local_time - std::chrono::milliseconds(*store_time_ms - time_ms));
      entry = keys.erase(entry);
    }
    attempt_finished_.notify_all();
    if (keys.empty()) co_return;
  }
}

TimePoint CheckpointAges::record_publication(uint64_t checkpoint_id, TimePoint latest_time) {
  TimePoint& time = publication_times_.try_emplace(checkpoint_id, latest_time).first->second;
  time = std::min(time, latest_time);
  return time;
}

}  // namespace fstore
