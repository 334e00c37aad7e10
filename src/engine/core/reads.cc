#include "engine/core/reads.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "engine/table/tree_cursor.h"
#include "runtime/base/section_buffer.h"

namespace fstore {
namespace {

// The cost of merging one row, in bytes copied.
constexpr size_t kRowCostBytes = 256;
// A release also drops the pages that the scan is in the middle of, so a short scan keeps its pins.
constexpr size_t kMinReleasedBytes = 128 * kKiB;

// A larger batch overlaps its loads anyway, so it starts none that a cached row would make unnecessary.
constexpr size_t kMaxSpeculativeQueryCount = 4;
// In a cached row with a short key.
constexpr size_t kRowKeyEndOffset = sizeof(CachedPage) + 24;

ValueLookup to_value_lookup(const RowLookup& lookup, const Snapshot& snapshot) {
  if (!lookup.row || lookup.row->is_absent_at(snapshot.log_time_ms))
    return {lookup.is_missing_page, lookup.missing_page_count, std::nullopt};
  return {lookup.is_missing_page, lookup.missing_page_count, lookup.row->value, lookup.row->deadline_ms};
}

std::optional<Row> find_overlay_row(const Snapshot& snapshot, const RowQuery& query) {
  for (const auto& memtable : snapshot.memtables) {
    if (const auto row = memtable->find_row(query.table.id, query.key, snapshot.point.position)) return row;
  }
  return std::nullopt;
}

TableTrees get_handle_trees(const TableHandle* handle) {
  return handle != nullptr ? get_table_trees(handle->descriptor) : TableTrees();
}

// Starts the loads of the overlay's filters, the cached rows and the roots of the trees together. Otherwise each layer
// would wait for memory only after the previous one has.
void prefetch_first_steps(const Snapshot& snapshot, std::span<const RowQuery> queries, const PageCache& cache,
                          bool can_find_rows) {
  PrefetchQueue queue;
  for (const RowQuery& query : queries) {
    for (const auto& memtable : snapshot.memtables) memtable->prefetch_filter(query.table.id, query.key);
    if (can_find_rows) queue.add_address(cache.get_slot_address(CachedRow::get_entry_key(query.table.id, query.key)));
  }
  if (!can_find_rows) return;
  if (queries.size() <= kMaxSpeculativeQueryCount) {
    for (const RowQuery& query : queries) add_root_slots(query.table.trees, cache, queue);
  }
  queue.prefetch_addresses();
  for (const RowQuery& query : queries) {
    const char* row = cache.guess_page_address(CachedRow::get_entry_key(query.table.id, query.key));
    if (row == nullptr) continue;
    queue.add_address(row);
    queue.add_address(row + kRowKeyEndOffset);
  }
  queue.prefetch_addresses();
}

// Returns false if a cursor is missing a page.
bool remove_ended_cursors(std::span<RowCursor*>& cursors) {
  cursors = {cursors.begin(), std::ranges::remove(cursors, RowCursor::State::kAtEnd, &RowCursor::get_state).begin()};
  return std::ranges::find(cursors, RowCursor::State::kMissingPage, &RowCursor::get_state) == cursors.end();
}

// Returns those of `cursors` that are at the next key, in their order. `output` is at least as large.
std::span<RowCursor* const> find_next_cursors(std::span<RowCursor* const> cursors, Direction direction,
                                              RowCursor** output) {
  output[0] = cursors.front();
  size_t count = 1;
  for (RowCursor* cursor : cursors.subspan(1)) {
    const int order = cursor->get_row().key.compare(output[0]->get_row().key);
    if (order != 0 && (order < 0) != (direction == Direction::kForward)) continue;
    if (order != 0) count = 0;
    output[count++] = cursor;
  }
  return {output, count};
}

// Returns the first of `cursors` that has a version of their row at its position, or null.
RowCursor* find_visible_cursor(std::span<RowCursor* const> cursors) {
  for (RowCursor* cursor : cursors) {
    if (cursor->get_state() != RowCursor::State::kAtNewerRow || cursor->load_older_version()) return cursor;
  }
  return nullptr;
}

}  // namespace

void resolve_tables(const Snapshot& snapshot, std::span<const std::string_view> names, ResolvedTable* tables) {
  std::array<std::optional<TableId>, kMaxBatchSize> found_ids;
  snapshot.names.find_tables(names, found_ids.data());
  boost::container::static_vector<TableId, kMaxBatchSize> ids;
  for (size_t index = 0; index < names.size(); ++index) ids.push_back(found_ids[index].value_or(kNoTable));
  std::array<const TableHandle*, kMaxBatchSize> handles;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  snapshot.handles.find_all({ids.data(), ids.size()}, handles.data());
  for (size_t index = 0; index < names.size(); ++index) {
    tables[index] = {ids[index], get_handle_trees(handles[index])};
    if (handles[index] != nullptr) handles[index]->reads.record_read(snapshot.checkpoint.id);
    const std::span<const Tree> runs = tables[index].trees.runs;
    if (!runs.empty()) prefetch_bytes(runs.data(), runs.size_bytes());
  }
}

ValueLookup get_row_value(const Snapshot& snapshot, TableId table, std::string_view key, PageLoader& loader,
                          bool needs_value) {
  RowQuery query{{table, get_handle_trees(snapshot.handles.find(table))}, HashedKey(key), {}, needs_value};
  get_row_values(snapshot, {&query, 1}, loader);
  return query.result;
}

void get_row_values(const Snapshot& snapshot, std::span<RowQuery> queries, PageLoader& loader) {
  const bool can_find_rows = loader.can_find_rows();
  prefetch_first_steps(snapshot, queries, loader.get_cache(), can_find_rows);
  boost::container::static_vector<TableQuery, kMaxBatchSize> table_queries;
  boost::container::static_vector<RowQuery*, kMaxBatchSize> row_queries;
  for (RowQuery& query : queries) {
    std::optional<Row> row = find_overlay_row(snapshot, query);
    if (!row && can_find_rows) row = loader.find_row(query.table.id, query.key, snapshot.checkpoint.id);
    if (row) {
      query.result = to_value_lookup({.row = row}, snapshot);
      continue;
    }
    table_queries.push_back({query.table.trees, query.key, {}, query.needs_value});
    row_queries.push_back(&query);
  }
  find_table_rows({table_queries.data(), table_queries.size()}, loader);
  for (size_t index = 0; index < table_queries.size(); ++index) {
    const RowLookup& lookup = table_queries[index].result;
    RowQuery& query = *row_queries[index];
    query.result = to_value_lookup(lookup, snapshot);
    if (lookup.is_missing_page) {
      __builtin_prefetch(
          loader.get_cache().get_miss_history_address(CachedRow::get_entry_key(query.table.id, query.key)));
    } else if (lookup.row && lookup.leaf != nullptr) {
      loader.offer_row(query.table.id, query.key, *lookup.row, *lookup.leaf, snapshot.checkpoint.id);
    }
  }
}

std::optional<ValueLookup> resume_row_lookup(const Snapshot& snapshot, TableId table, std::string_view key,
                                             const PageKey& first_missing_page, PageLoader& loader) {
  if (!loader.is_page_pinned(first_missing_page)) return std::nullopt;
  const CachedPage& page = *loader.get_pinned_page(first_missing_page);
  if (page.get_kind() != EntryKind::kLeaf) return std::nullopt;
  const HashedKey hashed_key(key);
  const std::optional<Row> row = page.get_view().find_row(hashed_key);
  if (!row) return std::nullopt;
  loader.offer_row(table, hashed_key, *row, page, snapshot.checkpoint.id);
  return to_value_lookup({.row = row}, snapshot);
}

TableScan::Progress TableScan::run_slice(const Snapshot& snapshot, PageLoader& loader, size_t budget_bytes,
                                         RowVisitor visit) {
  return run_slice(snapshot, get_handle_trees(snapshot.handles.find(table_)), loader, budget_bytes, visit);
}

TableScan::Progress TableScan::run_slice(const Snapshot& snapshot, const TableTrees& trees, PageLoader& loader,
                                         size_t budget_bytes, RowVisitor visit) {
  if (remaining_row_count_ == 0 || (range_.upper && *range_.upper <= range_.lower)) return Progress::kFinished;

  const SectionBuffer::Scope decoded_pages;
  prefetch_roots(trees, loader.get_cache());
  boost::container::small_vector<Memtable::Cursor, 4> memtable_cursors;
  for (const auto& memtable : snapshot.memtables) {
    memtable_cursors.emplace_back(*memtable, table_, snapshot.point.position, range_, direction_);
  }
  boost::container::small_vector<TreeCursor, 6> tree_cursors;
  for (const Tree& run : trees.runs) tree_cursors.emplace_back(run, range_, direction_, loader);
  if (trees.base != nullptr) tree_cursors.emplace_back(*trees.base, range_, direction_, loader);
  boost::container::small_vector<RowCursor*, 10> cursors;  // Newest layer first.
  for (RowCursor& cursor : memtable_cursors) cursors.push_back(&cursor);
  for (RowCursor& cursor : tree_cursors) cursors.push_back(&cursor);

  std::optional<std::string_view> last_key;
  const Progress progress =
      merge_cursors({cursors.data(), cursors.size()}, snapshot.log_time_ms, budget_bytes, visit, last_key);
  const bool releases_pages =
      progress == Progress::kMissingPages && last_key && scanned_bytes_ - released_bytes_ >= kMinReleasedBytes;
  if (progress == Progress::kMissingPages && !releases_pages) {
    TreeCursor::request_pages({tree_cursors.data(), tree_cursors.size()},
                              {remaining_row_count_, visited_bytes_ / std::max<size_t>(visited_row_count_, 1),
                               skipped_bytes_, needs_values_, read_ahead_bytes_});
    if (released_bytes_ == 0 && !loader.has_pinned_pages()) {
      std::ranges::for_each(tree_cursors, &TreeCursor::pin_decoded_pages);
    }
  }
  if (progress == Progress::kFinished || !last_key) return progress;
  if (direction_ == Direction::kForward) {
    range_.lower.assign(*last_key).push_back('\0');
  } else {
    range_.upper = *last_key;
  }
  if (!releases_pages) return progress;
  released_bytes_ = scanned_bytes_;
  loader.release_pages();
  // The pages that the other trees were in the middle of may be missing now, and belong in the same round.
  return run_slice(snapshot, trees, loader, budget_bytes, visit);
}

TableScan::Progress TableScan::merge_cursors(std::span<RowCursor*> cursors, uint64_t log_time_ms, size_t budget_bytes,
                                             RowVisitor visit, std::optional<std::string_view>& last_key) {
  const size_t start_bytes = scanned_bytes_;
  boost::container::small_vector<RowCursor*, 10> tied_cursors(cursors.size());
  for (bool has_stopped_cursor = true;;) {
    if (std::exchange(has_stopped_cursor, false) && !remove_ended_cursors(cursors)) return Progress::kMissingPages;
    if (cursors.empty()) return Progress::kFinished;
    const std::span<RowCursor* const> next =
        cursors.size() == 1 ? cursors : find_next_cursors(cursors, direction_, tied_cursors.data());
    if (is_past_range(next.front()->get_row().key)) return Progress::kFinished;
    if (last_key && scanned_bytes_ - start_bytes >= budget_bytes) return Progress::kBudgetExhausted;
    RowCursor* visible = find_visible_cursor(next);
    if (visible != nullptr && visible->get_state() == RowCursor::State::kAtKey && !visible->load_row(needs_values_))
      return Progress::kMissingPages;

    const Row& row = (visible != nullptr ? visible : next.front())->get_row();
    const uint64_t deadline_ms = row.deadline_ms;
    if (row.is_deleted || has_expired(deadline_ms, log_time_ms)) {
      for (const RowCursor* cursor : next) skipped_bytes_ += get_stored_size(cursor->get_row());
      if (includes_absent_rows_) visit(row.key, {});
    } else if (visible != nullptr) {
      visit(row.key, row.value);
      min_deadline_ms_ = std::min(min_deadline_ms_, deadline_ms);
      if (--remaining_row_count_ == 0) return Progress::kFinished;
      ++visited_row_count_;
      visited_bytes_ += get_stored_size(Row{row.key, row.value});
    }
    last_key.emplace(row.key.data(), row.key.size());
    scanned_bytes_ += kRowCostBytes + row.key.size() + row.value.size();
    for (RowCursor* cursor : next) {
      cursor->advance();
      has_stopped_cursor = has_stopped_cursor || cursor->get_state() != RowCursor::State::kAtRow;
    }
  }
}

}  // namespace fstore
