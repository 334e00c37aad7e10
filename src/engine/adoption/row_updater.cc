#include "engine/adoption/row_updater.h"

#include <boost/container/static_vector.hpp>

#include "runtime/base/coverage.h"
#include "runtime/base/pacer.h"

namespace fstore {
namespace {

// The CPU cache misses of a batch's lookups overlap.
constexpr size_t kRowsPerBatch = 32;

void update_next_rows(Memtable::UnorderedCursor& cursor, PageCache& cache) {
  boost::container::static_vector<std::pair<TableId, Row>, kRowsPerBatch> rows;
  for (; cursor.is_at_row() && rows.size() < kRowsPerBatch; cursor.advance()) {
    const auto& [table, row] = rows.emplace_back(cursor.get_table(), cursor.get_row());
    __builtin_prefetch(cache.get_slot_address(CachedRow::get_entry_key(table, HashedKey(row.key))));
  }
  for (const auto& [table, row] : rows) cache.update_row(table, row);
}

}  // namespace

Task<> update_cached_rows(const Snapshot& snapshot, const Checkpoint& checkpoint, PageCache& cache,
                          Duration pacing_period) {
  if (cache.start_row_update(snapshot.checkpoint.id, checkpoint.id)) {
    record_rare_branch("cached rows updated");
    // Exactly the memtables that the adoption discards. The others hide their rows from the cache as from the trees.
    const auto memtables = snapshot.get_frozen_memtables(0, checkpoint.point.next_slot.sequence);
    size_t row_count = 0;
    for (const auto& memtable : memtables) row_count += memtable->get_row_count();
    Pacer pacer(row_count / kRowsPerBatch + 1, pacing_period);
    for (const auto& memtable : memtables) {
      for (Memtable::UnorderedCursor cursor(*memtable); cursor.is_at_row();) {
        if (pacer.count_step()) co_await pacer.end_slice();
        update_next_rows(cursor, cache);
      }
    }
  }
  cache.finish_row_update();
}

}  // namespace fstore
