#include "engine/feed/purge_check.h"

#include <spdlog/spdlog.h>

#include "storage/metadata/object_update.h"
#include "storage/metadata/stored_purges.h"

namespace fstore {
namespace {

// A table that has another name or is gone by now may have been dropped before the purge.
bool may_be_purged(const Change& change, const PurgeDeadline& purge, const TableNames& current_names) {
  if (change.position > purge.first_checkpoint.point.position) return false;
  const TableId table = change.table->get_table();
  return purge.scope.contains(table) || current_names.find_table(change.table->get_name()) != table;
}

// A purge waits until each node has adopted a checkpoint that includes it.
bool is_after_all_purges(const FeedBatch& batch, const Snapshot& snapshot) {
  return batch.changes.front().source->position > snapshot.checkpoint.point.position;
}

}  // namespace

bool PurgeCheck::needs_read(const FeedBatch& batch, const Snapshot& snapshot) const {
  return !is_after_all_purges(batch, snapshot) && read_time_ < get_current_time() - kMaxAge;
}

Task<Status> PurgeCheck::wait_for_read(TimePoint deadline) {
  const TimePoint min_read_time = get_current_time() - kMaxAge;
  // It starts early, so that a consumer that catches up does not wait for it.
  if (read_time_ < min_read_time + kMaxAge / 2 && read_task_.get_task_count() == 0) read_task_.spawn(read_purges());
  while (read_time_ < min_read_time) {
    if (get_current_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "object '{}' was not read in time", kPurgeDeadlinesKey);
    }
    if (read_task_.get_task_count() == 0) read_task_.spawn(read_purges());
    if (read_task_.get_task_count() > 0) co_await read_finished_.wait(deadline);
    if (read_task_.get_task_count() == 0) FSTORE_CO_RETURN_IF_ERROR(read_status_);
  }
  co_return Status();
}

Task<Result<std::optional<Position>>> PurgeCheck::find_purge(const FeedBatch& batch, const Snapshot& snapshot,
                                                             TimePoint deadline) {
  if (is_after_all_purges(batch, snapshot)) co_return std::nullopt;
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_read(deadline));
  std::optional<Position> position;
  for (const PurgeDeadline& purge : purges_.entries) {
    const Position purge_position = purge.first_checkpoint.point.position;
    if (batch.changes.front().source->position > purge_position) continue;
    const auto is_erased = [&](const SelectedChange& change) {
      return may_be_purged(*change.source, purge, snapshot.names);
    };
    if (std::ranges::any_of(batch.changes, is_erased)) position = std::max(position.value_or(0), purge_position);
  }
  co_return position;
}

Task<> PurgeCheck::read_purges() {
  const TimePoint start_time = get_current_time();
  Result<PurgeDeadlines> purges = co_await read_purge_deadlines(store_, Priority::kRead);
  if (has_error_code(purges, ErrorCode::kNotFound)) purges = purges_;
  if (has_error_code(purges, ErrorCode::kCorrupt)) {
    purges = co_await replace_damaged_purges();
  } else if (purges) {
    damaged_version_.reset();
  }
  read_status_ = purges.map([&](const PurgeDeadlines& stored) {
    purges_ = stored;
    read_time_ = start_time;
  });
  read_finished_.notify_all();
}

// The replacement does not advance with the checkpoints, so a consumer that has loaded its tables again can continue.
Task<Result<PurgeDeadlines>> PurgeCheck::replace_damaged_purges() {
  const auto is_intact = [](std::string_view body) { return decode_object<PurgeDeadlines>(body).has_value(); };
  const Result<std::string> etag =
      co_await read_damaged_object_etag(store_, std::string(kPurgeDeadlinesKey), is_intact);
  if (!has_error_code(etag, ErrorCode::kNotFound)) FSTORE_CO_RETURN_IF_ERROR(etag);
  // A later version can be damaged to the same bytes.
  const Result<StoredObject> stored = co_await get_purges_or_marker(store_, Priority::kRead);
  FSTORE_CO_RETURN_IF_ERROR(stored);
  std::string version = fmt::format("{} {}", stored->etag, stored->modification_time_ms.value_or(0));
  if (version == damaged_version_) co_return purges_;
  const Result<Root> root = co_await read_object<Root>(store_, {std::string(kRootKey), {}, Priority::kRead});
  FSTORE_CO_RETURN_IF_ERROR(root);
  damaged_version_ = std::move(version);
  spdlog::warn(
      "object '{}' is damaged or lost, so the feed takes all changes up to position {} for purged; the next fstore "
      "purge "
      "replaces it",
      kPurgeDeadlinesKey, root->checkpoint.point.position);
  co_return PurgeDeadlines{{make_purge_of_all_tables(root->checkpoint)}};
}

}  // namespace fstore
