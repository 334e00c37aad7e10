#include "admin/purge/stored_deadlines.h"

#include "storage/metadata/history_policy.h"
#include "storage/metadata/object_update.h"
#include "storage/metadata/stored_purges.h"

namespace fstore::purge {
namespace {

// The mark of an undone purge is a copy of its entry that no checkpoint satisfies.
constexpr uint64_t kUndoneCheckpointId = UINT64_MAX;

bool is_undone(const PurgeDeadline& deadline) { return deadline.clean_checkpoint_id == kUndoneCheckpointId; }

// Applies `edit` to the entries, and returns the number of undone purges. It stores them if that number has changed.
Task<Result<size_t>> edit_marks(ObjectStore& store, absl::FunctionRef<void(std::vector<PurgeDeadline>&)> edit) {
  Result<PurgeDeadlines> deadlines = co_await read_purge_deadlines(store);
  if (is_object_lost(deadlines)) co_return 0;
  FSTORE_CO_RETURN_IF_ERROR(deadlines);
  PutRequest request{std::string(kPurgeDeadlinesKey)};
  deadlines = allow_retry_if_collected(co_await read_object_for_update<PurgeDeadlines>(store, request));
  FSTORE_CO_RETURN_IF_ERROR(deadlines);
  const auto old_count = std::ranges::count_if(deadlines->entries, is_undone);
  edit(deadlines->entries);
  const auto count = std::ranges::count_if(deadlines->entries, is_undone);
  if (count != old_count) {
    request.body = share_bytes(encode_object(*deadlines));
    FSTORE_CO_RETURN_IF_ERROR(co_await replace_object(store, request));
  }
  co_return static_cast<size_t>(count);
}

// A full store refuses it, which must not hide the deadline that `purges` already has.
Task<Status> store_marker(ObjectStore& store) {
  const Result<std::string> etag = co_await store.put_object({std::string(kPurgeMarkerKey), share_bytes("marker")});
  if (!has_error_code(etag, ErrorCode::kStoreFull)) FSTORE_CO_RETURN_IF_ERROR(etag);
  co_return Status();
}

}  // namespace

Task<Result<size_t>> mark_undone_purges(ObjectStore& store, uint64_t checkpoint_id) {
  const auto add_marks = [&](std::vector<PurgeDeadline>& entries) {
    for (PurgeDeadline mark : std::vector(entries)) {
      const auto is_same_mark = [&](const PurgeDeadline& other) {
        return is_undone(other) && other.first_checkpoint == mark.first_checkpoint && other.scope == mark.scope;
      };
      if (mark.clean_checkpoint_id <= checkpoint_id || std::ranges::any_of(entries, is_same_mark)) continue;
      mark.clean_checkpoint_id = kUndoneCheckpointId;
      entries.push_back(std::move(mark));
    }
  };
  co_return co_await edit_marks(store, add_marks);
}

Task<Result<size_t>> clear_repeated_purges(ObjectStore& store, const Catalog& catalog, RewriteSummary summary) {
  const auto is_repeated = [&](const PurgeDeadline& mark) {
    return is_undone(mark) && mark.first_checkpoint.id < summary.first_checkpoint.id &&
           std::ranges::all_of(
               catalog.tables,
               [&](const auto& table) {
                 return summary.scope.contains(table.first) || !mark.scope.contains(table.first) ||
                        table.first >= mark.first_checkpoint.point.next_table_id;
               });
  };
  const auto remove_marks = [&](std::vector<PurgeDeadline>& entries) {
    // Otherwise the purge of `summary` would seem to repeat an earlier one that the same repair has undone.
    const auto is_own_mark = [&](const PurgeDeadline& mark) {
      return is_undone(mark) && mark.first_checkpoint == summary.first_checkpoint;
    };
    if (std::ranges::none_of(entries, is_own_mark)) std::erase_if(entries, is_repeated);
  };
  co_return co_await edit_marks(store, remove_marks);
}

Task<Result<Duration>> store_deadline(ObjectStore& store, const Root& root, RewriteSummary summary) {
  const Result<StoredObject> stored_root = co_await store.get_object({std::string(kRootKey)});
  FSTORE_CO_RETURN_IF_ERROR(stored_root);
  // The next kept checkpoint can follow the clean one by a whole gap.
  const uint64_t delay_ms =
      root.history_window_ms + HistoryPolicy(root.history_window_ms, get_wall_time_ms()).get_widest_gap_ms();
  const uint64_t start_time_ms =
      stored_root->modification_time_ms.value_or(get_wall_time_ms()) + kStoreTimeResolutionMs;

  PutRequest request{std::string(kPurgeDeadlinesKey)};
  Result<PurgeDeadlines> stored = co_await read_object_for_update<PurgeDeadlines>(store, request);
  if (has_error_code(stored, ErrorCode::kNotFound)) {
    if (const Status status = co_await check_no_purge_marker(store); !status) stored = tl::unexpected(status.error());
  }
  if (!is_object_lost(stored)) FSTORE_CO_RETURN_IF_ERROR(stored);
  PurgeDeadlines deadlines = stored.value_or(PurgeDeadlines());
  const auto known =
      std::ranges::find(deadlines.entries, summary.clean_checkpoint_id, &PurgeDeadline::clean_checkpoint_id);
  if (known != deadlines.entries.end() && known->first_checkpoint == summary.first_checkpoint &&
      known->scope == summary.scope) {
    FSTORE_CO_RETURN_IF_ERROR(co_await store_marker(store));
    const uint64_t deadline_ms = known->start_time_ms + delay_ms;
    const uint64_t now_ms = std::min(get_wall_time_ms(), stored_root->response_time_ms.value_or(UINT64_MAX));
    co_return std::chrono::milliseconds(deadline_ms - std::min(deadline_ms, now_ms));
  }
  std::erase_if(deadlines.entries, [&](const PurgeDeadline& deadline) {
    return deadline.clean_checkpoint_id <= root.get_oldest_checkpoint().id;
  });
  deadlines.entries.push_back({summary.first_checkpoint, summary.clean_checkpoint_id, start_time_ms, summary.scope});
  if (has_error_code(stored, ErrorCode::kCorrupt)) {
    const Result<PurgeDeadlines> estimate = co_await estimate_purge_deadlines(store, root);
    FSTORE_CO_RETURN_IF_ERROR(estimate);
    std::ranges::copy_if(estimate->entries, std::back_inserter(deadlines.entries), [&](const PurgeDeadline& deadline) {
      return deadline.clean_checkpoint_id < summary.clean_checkpoint_id;
    });
    // It follows this purge's entry, which read_last_purge() therefore prefers.
    PurgeDeadline& earlier_purges = deadlines.entries.emplace_back(make_purge_of_all_tables(root.checkpoint));
    earlier_purges.clean_checkpoint_id = summary.clean_checkpoint_id;
    earlier_purges.start_time_ms = start_time_ms;
  }
  request.body = share_bytes(encode_object(deadlines));
  FSTORE_CO_RETURN_IF_ERROR(co_await replace_object(store, request));
  FSTORE_CO_RETURN_IF_ERROR(co_await store_marker(store));
  co_return std::chrono::milliseconds(kStoreTimeResolutionMs + delay_ms);
}

Task<Result<std::optional<RewriteSummary>>> read_last_purge(ObjectStore& store) {
  Result<PurgeDeadlines> deadlines = co_await read_purge_deadlines(store);
  if (has_error_code(deadlines, ErrorCode::kNotFound)) co_return std::nullopt;
  FSTORE_CO_RETURN_IF_ERROR(deadlines);
  std::erase_if(deadlines->entries, is_undone);
  if (deadlines->entries.empty()) co_return std::nullopt;
  const PurgeDeadline last = std::ranges::max(deadlines->entries, {}, &PurgeDeadline::clean_checkpoint_id);
  co_return RewriteSummary{
      .first_checkpoint = last.first_checkpoint, .clean_checkpoint_id = last.clean_checkpoint_id, .scope = last.scope};
}

}  // namespace fstore::purge
