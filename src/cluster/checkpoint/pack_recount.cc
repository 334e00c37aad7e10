#include "cluster/checkpoint/pack_recount.h"

#include <deque>

#include "cluster/checkpoint/live_pages.h"
#include "runtime/base/coverage.h"
#include "storage/format/pack.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr size_t kMaxFailedReleaseCount = 3;
// While a table that still exists is damaged, recounts may fail. They then take at most this fraction of the time.
constexpr int kRetryDelayFactor = 10;
constexpr size_t kMaxDirectoryReadCount = 64;
constexpr uint64_t kMaxDirectoryBytes = 64 * kMiB;

using ByteCounts = PackRecount::ByteCounts;

struct WalkResult {
  ByteCounts unreferenced_bytes;     // Live, but not visited.
  ByteCounts tracked_bytes;          // Of the visited pages of the tracked tables.
  std::set<TableId> damaged_tables;  // Not all of their pages were visited.
};

Task<Result<WalkResult>> walk_tables(const CheckpointContext& context, BackgroundReader& reader, const Catalog& catalog,
                                     const CatalogTables& tables, std::set<TableId> tracked_tables) {
  WalkResult walk;
  for (const auto& [pack, usage] : catalog.packs) {
    walk.unreferenced_bytes.emplace_hint(walk.unreferenced_bytes.end(), pack, usage.live_bytes);
  }
  const auto count_page = [&](TableId table, const PageReference& page) {
    // An importer's count may be too low.
    uint32_t& byte_count = walk.unreferenced_bytes[page.pack];
    byte_count -= std::min(byte_count, page.length);
    if (tracked_tables.contains(table)) walk.tracked_bytes[page.pack] += page.length;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_live_pages(context, reader, tables, count_page, &walk.damaged_tables));
  co_return walk;
}

// Clears the unreferenced bytes of the pack if they are those of the damaged tables, which `walk` has tracked.
Task<Status> attribute_unreferenced_bytes(ObjectStore& store, const CatalogTables& tables, PackUsage usage,
                                          WalkResult& walk) {
  const std::string key = get_pack_key(usage.pack);
  GetRequest request{.key = key, .range = ByteRange{usage.total_bytes, kMaxDirectoryBytes}, .allows_short_range = true};
  const Result<PackDirectory> directory = co_await read_object<PackDirectory>(store, std::move(request));
  FSTORE_CO_RETURN_IF_ERROR(directory);
  uint64_t damaged_table_bytes = 0;
  bool has_dropped_table = false;
  for (const PackEntry& entry : directory->entries) {
    if (walk.damaged_tables.contains(entry.table)) damaged_table_bytes += entry.length;
    has_dropped_table |= !tables.has_table(entry.table);
  }
  if (damaged_table_bytes == walk.tracked_bytes[usage.pack]) co_return Status();
  if (has_dropped_table) {
    co_return make_error(
        ErrorCode::kCorrupt,
        "object '{}' has pages of a dropped table, and pages that may lie below an unreadable page of a "
        "remaining table; see fstore inspect --verify",
        key);
  }
  walk.unreferenced_bytes.at(usage.pack) = 0;
  co_return Status();
}

Task<Result<ByteCounts>> count_dropped_bytes(const CheckpointContext& context, BackgroundReader& reader,
                                             const Catalog& catalog, const CatalogTables& tables) {
  std::set<TableId> damaged_tables;
  Result<WalkResult> walk = co_await walk_tables(context, reader, catalog, tables, damaged_tables);
  if (walk && !walk->damaged_tables.empty()) {
    damaged_tables = walk->damaged_tables;
    walk = co_await walk_tables(context, reader, catalog, tables, damaged_tables);
  }
  FSTORE_CO_RETURN_IF_ERROR(walk);
  if (walk->damaged_tables.empty()) co_return std::move(walk->unreferenced_bytes);
  if (walk->damaged_tables != damaged_tables) {
    co_return make_error(ErrorCode::kUnavailable, "two walks found unreadable pages in different tables");
  }

  // A pack with only the roots of the dropped subtrees needs no directory, which may be lost with them.
  ByteCounts root_bytes;
  for (const Subtree& subtree : catalog.unreleased_subtrees) root_bytes[subtree.page.pack] += subtree.page.length;
  std::deque<Future<Status>> reads;
  TaskGroup tasks;
  for (const auto& [pack, usage] : catalog.packs) {
    if (walk->unreferenced_bytes.at(pack) <= root_bytes[pack]) continue;
    reads.push_back(tasks.spawn(attribute_unreferenced_bytes(context.store, tables, usage, *walk)));
    if (reads.size() < kMaxDirectoryReadCount) continue;
    FSTORE_CO_RETURN_IF_ERROR(co_await reads.front());
    reads.pop_front();
  }
  for (Future<Status>& read : reads) FSTORE_CO_RETURN_IF_ERROR(co_await read);
  co_return std::move(walk->unreferenced_bytes);
}

}  // namespace

void PackRecount::note_checkpoint(const Catalog& catalog, const CatalogTables& tables, bool has_release_failed) {
  failed_release_count_ = has_release_failed ? failed_release_count_ + 1 : 0;
  if (subtree_count_ > 0 || failed_release_count_ < kMaxFailedReleaseCount || get_current_time() < retry_time_) return;
  subtree_count_ = catalog.unreleased_subtrees.size();
  tasks_.spawn(run_recount(catalog, tables));
}

void PackRecount::cancel_recount() {
  tasks_.cancel_all();
  subtree_count_ = 0;
  result_.reset();
}

std::optional<PackRecount::ByteCounts> PackRecount::take_result() {
  if (result_) subtree_count_ = 0;
  return std::exchange(result_, std::nullopt);
}

Task<> PackRecount::run_recount(Catalog catalog, CatalogTables tables) {
  const TimePoint start_time = get_current_time();
  Result<ByteCounts> byte_counts = co_await count_dropped_bytes(context_, reader_, catalog, tables);
  if (byte_counts) {
    record_rare_branch("dropped tables released by a recount");
    absl::erase_if(*byte_counts, [](const auto& entry) { return entry.second == 0; });
    result_ = std::move(*byte_counts);
    co_return;
  }
  context_.errors.report_error("counting the pages of the remaining tables to release a damaged one",
                               byte_counts.error());
  subtree_count_ = 0;
  const TimePoint now = get_current_time();
  retry_time_ = now + std::max(options_.retention, kRetryDelayFactor * (now - start_time));
}

}  // namespace fstore
