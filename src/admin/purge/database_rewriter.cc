#include "admin/purge/database_rewriter.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "admin/inspect/stored_database.h"
#include "admin/purge/pack_finder.h"
#include "engine/table/table_update.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::purge {
namespace {

constexpr Duration kProgressInterval = 2s;
// The primary reads the inputs of one checkpoint during the previous one, and a reply comes after a third.
constexpr uint64_t kPendingSeconds = 3;

// A table to merge or a pack to rewrite.
struct WorkItem {
  uint64_t id;
  uint64_t byte_count;  // An estimate of what the primary writes for it.
};

uint64_t sum_bytes(std::span<const WorkItem> items) {
  return std::transform_reduce(items.begin(), items.end(), uint64_t{0}, std::plus(),
                               std::mem_fn(&WorkItem::byte_count));
}

uint64_t estimate_merge_bytes(const TableDescriptor& table) {
  uint64_t row_count = 0;
  for (const Tree& run : table.runs) row_count += run.row_count;
  return count_run_bytes(table) + std::min(table.base.byte_count, row_count * TableLayout().page_bytes);
}

class DatabaseRewriter {
 public:
  DatabaseRewriter(ObjectStore& store, PrimaryCaller call_primary, RewriteOptions options,
                   PositionReader read_latest_position)
      : store_(store),
        call_primary_(std::move(call_primary)),
        read_latest_position_(std::move(read_latest_position)),
        options_(std::move(options)) {}

  Task<Result<RewriteSummary>> run() {
    FSTORE_CO_RETURN_IF_ERROR(co_await load_first_checkpoint());
    FSTORE_CO_RETURN_IF_ERROR(co_await delete_expired_rows());
    FSTORE_CO_RETURN_IF_ERROR(co_await merge_tables());
    // Every live page now has only rows that existed at the first checkpoint or later, so it may be moved as it is.
    FSTORE_CO_RETURN_IF_ERROR(co_await rewrite_packs());
    FSTORE_CO_RETURN_IF_ERROR(co_await retry([&] { return replace_manifests(); }));
    co_return summary_;
  }

 private:
  template <typename Function>
  [[nodiscard]] std::invoke_result_t<Function> retry(Function attempt) const {
    return inspect::retry_while_unavailable(options_.timeout, std::move(attempt), options_.corruption_timeout);
  }

  Task<Result<Position>> find_log_end() {
    const Result<Root> root = co_await inspect::read_root(store_);
    FSTORE_CO_RETURN_IF_ERROR(root);
    if (read_latest_position_ && root->has_open_generation(store_.get_location())) {
      co_return co_await read_latest_position_();
    }
    co_return allow_retry_if_collected(co_await replay_log(store_, *root, root->checkpoint.point, {},
                                                           [](const Segment&) { return Status(); },
                                                           {std::min(options_.timeout, RetryLimit().timeout)}));
  }

  Task<Status> load_catalog(Position min_position) {
    const Result<Root> root = co_await inspect::read_root(store_);
    FSTORE_CO_RETURN_IF_ERROR(root);
    // The segments behind the seals of earlier terms are garbage only from the term's first checkpoint on.
    if (const LogPoint& point = root->checkpoint.point;
        point.position < min_position || point.next_slot.term < root->term) {
      co_return make_error(ErrorCode::kUnavailable, "the primary has written no checkpoint at position {}",
                           min_position);
    }
    Result<Catalog> catalog = allow_retry_if_collected(co_await read_catalog(store_, *root));
    FSTORE_CO_RETURN_IF_ERROR(catalog);
    catalog_ = std::move(*catalog);
    co_return Status();
  }

  Task<Status> load_first_checkpoint() {
    const Result<Position> position = co_await retry([&] { return find_log_end(); });
    FSTORE_CO_RETURN_IF_ERROR(position);
    FSTORE_CO_RETURN_IF_ERROR(co_await retry([&] { return load_catalog(*position); }));
    summary_.first_checkpoint = catalog_.checkpoint;
    co_return Status();
  }

  [[nodiscard]] bool is_selected(const CatalogEntry& table) const {
    return options_.table_prefix && table.name.starts_with(*options_.table_prefix);
  }

  // An expired row stays in its page until a sweep has logged its deletion.
  Task<Status> delete_expired_rows() {
    std::vector<WorkItem> items;
    for (const auto& [id, table] : catalog_.tables) {
      if (!is_selected(table) || !has_expired(table.descriptor.find_min_deadline_ms(), catalog_.log_time_ms)) continue;
      items.push_back({id, table.descriptor.base.byte_count + count_run_bytes(table.descriptor)});
    }
    if (items.empty()) co_return Status();
    FSTORE_CO_RETURN_IF_ERROR(co_await run_items(PurgeStep::kExpire, items));
    co_return co_await load_first_checkpoint();
  }

  Task<Status> merge_tables() {
    std::vector<WorkItem> items;
    for (const auto& [id, table] : catalog_.tables) {
      if (!is_selected(table)) continue;
      tables_.insert(id);
      if (!table.descriptor.runs.empty()) items.push_back({id, estimate_merge_bytes(table.descriptor)});
    }
    summary_.scope.has_all_tables = options_.table_prefix == "";
    if (!summary_.scope.has_all_tables) summary_.scope.table_ids.assign(tables_.begin(), tables_.end());
    summary_.selected_table_count = tables_.size();
    summary_.merged_table_count = items.size();
    co_return co_await run_items(PurgeStep::kMerge, items);
  }

  Task<Result<std::vector<PackUsage>>> find_packs() {
    FSTORE_CO_RETURN_IF_ERROR(co_await load_catalog(0));
    erase_if(tables_, [&](TableId table) { return !catalog_.tables.contains(table); });
    co_return co_await find_packs_to_rewrite(store_, catalog_, tables_);
  }

  Task<Status> rewrite_packs() {
    const Result<std::vector<PackUsage>> packs = co_await retry([&] { return find_packs(); });
    FSTORE_CO_RETURN_IF_ERROR(packs);
    std::vector<WorkItem> items;
    for (const PackUsage& usage : *packs) items.push_back({usage.pack, usage.live_bytes});
    summary_.rewritten_pack_count = items.size();
    summary_.moved_bytes = sum_bytes(items);
    co_return co_await run_items(PurgeStep::kRewrite, items);
  }

  // Earlier manifests and catalogs have the names of dropped tables.
  Task<Status> replace_manifests() {
    PurgeRequest request{PurgeStep::kCatalog, summary_.first_checkpoint.id};
    const PurgeReply reply = co_await call_primary_(std::move(request));
    FSTORE_CO_RETURN_IF_ERROR(reply);
    if (*reply != std::vector{true})
      co_return make_error(ErrorCode::kUnavailable, "the primary has written no full catalog");
    const Result<Root> root = co_await inspect::read_root(store_);
    FSTORE_CO_RETURN_IF_ERROR(root);
    summary_.clean_checkpoint_id = root->checkpoint.id;
    co_return Status();
  }

  // Each request names all pending items, so a new primary continues with them.
  Task<Status> run_items(PurgeStep step, std::span<const WorkItem> waiting) {
    const std::string_view activity = step == PurgeStep::kExpire  ? "deleting expired rows"
                                      : step == PurgeStep::kMerge ? "merging tables"
                                                                  : "rewriting packs";
    const size_t item_count = waiting.size();
    std::vector<WorkItem> pending;
    TimePoint admission_time = get_current_time();
    TimePoint progress_time = admission_time;
    for (TimePoint log_time = admission_time; !waiting.empty() || !pending.empty();) {
      admit_items(waiting, pending, admission_time);
      Result<bool> has_advanced = true;
      if (!pending.empty()) has_advanced = co_await retry([&] { return remove_finished_items(step, pending); });
      FSTORE_CO_RETURN_IF_ERROR(has_advanced);
      const TimePoint now = get_current_time();
      if (*has_advanced) progress_time = now;
      if (now - progress_time > options_.timeout && step == PurgeStep::kMerge) {
        const Result<bool> has_progressed = co_await retry([&] { return update_bases(pending); });
        FSTORE_CO_RETURN_IF_ERROR(has_progressed);
        if (*has_progressed) progress_time = get_current_time();
      }
      if (now - progress_time > options_.timeout) {
        const uint64_t id = pending.front().id;
        co_return make_error(ErrorCode::kUnavailable,
                             "{}: no progress on '{}' within --timeout; fstore inspect --verify finds damaged pages",
                             activity, step != PurgeStep::kRewrite ? catalog_.tables.at(id).name : get_pack_key(id));
      }
      if (now - log_time >= kProgressInterval) {
        log_time = now;
        spdlog::info("{}: {} of {}, about {} s left", activity, item_count - waiting.size() - pending.size(),
                     item_count, (sum_bytes(waiting) + sum_bytes(pending)) / options_.bytes_per_second + 1);
      }
      if (!waiting.empty() || !pending.empty()) co_await sleep_for(options_.poll_interval);
    }
    co_return Status();
  }

  // Returns true if the base of one of the `pending` tables differs from that in `catalog_`, which it replaces.
  Task<Result<bool>> update_bases(std::span<const WorkItem> pending) {
    const Result<Root> root = co_await inspect::read_root(store_);
    FSTORE_CO_RETURN_IF_ERROR(root);
    const Result<Catalog> catalog = allow_retry_if_collected(co_await read_catalog(store_, *root));
    FSTORE_CO_RETURN_IF_ERROR(catalog);
    bool has_changed = false;
    for (const WorkItem& item : pending) {
      const auto table = catalog->tables.find(item.id);
      if (table == catalog->tables.end()) continue;
      const Tree& base = table->second.descriptor.base;
      has_changed |= std::exchange(catalog_.tables.at(item.id).descriptor.base, base) != base;
    }
    co_return has_changed;
  }

  // `admission_time` is the time at which the rate allows the next item.
  void admit_items(std::span<const WorkItem>& waiting, std::vector<WorkItem>& pending,
                   TimePoint& admission_time) const {
    const TimePoint now = get_current_time();
    admission_time = std::max(admission_time, now - 1s);
    for (uint64_t pending_bytes = sum_bytes(pending);
         !waiting.empty() && pending.size() < PurgeRequest::kMaxIdCount && admission_time <= now + 1s &&
         pending_bytes / kPendingSeconds < options_.bytes_per_second;
         waiting = waiting.subspan(1)) {
      const uint64_t byte_count = pending.emplace_back(waiting.front()).byte_count;
      pending_bytes += byte_count;
      admission_time += std::chrono::microseconds(byte_count * 1'000'000 / options_.bytes_per_second);
    }
  }

  // Returns true if it has removed one, or if the primary reports progress.
  Task<Result<bool>> remove_finished_items(PurgeStep step, std::vector<WorkItem>& pending) {
    PurgeRequest request{step, catalog_.checkpoint.id};
    for (const WorkItem& item : pending) request.ids.push_back(item.id);
    if (step != PurgeStep::kRewrite && sends_rate_) request.bytes_per_second = options_.bytes_per_second;
    PurgeReply is_finished = co_await call_primary_(request);
    if (request.bytes_per_second > 0 && has_error_code(is_finished, ErrorCode::kInvalidArgument)) {
      sends_rate_ = false;
      request.bytes_per_second = 0;
      is_finished = co_await call_primary_(request);
    }
    FSTORE_CO_RETURN_IF_ERROR(is_finished);
    if (is_finished->size() != request.get_reply_size()) {
      co_return make_error(ErrorCode::kCorrupt, "the reply to PURGE has {} elements, expected {}", is_finished->size(),
                           request.get_reply_size());
    }
    for (size_t index = 0; const WorkItem& item : std::exchange(pending, {})) {
      if (!(*is_finished)[index++]) pending.push_back(item);
    }
    co_return std::ranges::count(*is_finished, true) > 0;
  }

  ObjectStore& store_;
  PrimaryCaller call_primary_;
  PositionReader read_latest_position_;
  RewriteOptions options_;
  Catalog catalog_;
  absl::btree_set<TableId> tables_;  // Those whose deleted and overwritten rows are erased.
  RewriteSummary summary_;
  bool sends_rate_ = true;  // A primary of version 0.5.0 or earlier refuses it.
};

}  // namespace

Task<Result<RewriteSummary>> rewrite_database(ObjectStore& store, PrimaryCaller call_primary, RewriteOptions options,
                                              PositionReader read_latest_position) {
  DatabaseRewriter rewriter(store, std::move(call_primary), std::move(options), std::move(read_latest_position));
  co_return co_await rewriter.run();
}

std::vector<std::string> make_purge_command(const PurgeRequest& request) {
  std::vector<std::string> command{"PURGE", std::string(kPurgeStepNames[static_cast<size_t>(request.step)]),
                                   std::to_string(request.checkpoint_id)};
  for (const uint64_t id : request.ids) command.push_back(std::to_string(id));
  if (request.bytes_per_second > 0) command.insert(command.end(), {"RATE", std::to_string(request.bytes_per_second)});
  return command;
}

}  // namespace fstore::purge
