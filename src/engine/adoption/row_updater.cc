#include "engine/adoption/row_updater.h"

#include "runtime/base/coverage.h"
#include "runtime/base/pacer.h"

namespace fstore {

Task<> update_cached_rows(const Snapshot& snapshot, const Checkpoint& checkpoint, PageCache& cache,
                          Duration pacing_period) {
  if (cache.start_row_update(snapshot.checkpoint.id, checkpoint.id)) {
    record_rare_branch("cached rows updated");
    // Exactly the memtables that the adoption discards. The others hide their rows from the cache as from the trees.
    const auto memtables = snapshot.get_frozen_memtables(0, checkpoint.point.next_slot.sequence);
    size_t table_count = 0;
    for (const auto& memtable : memtables) table_count += memtable->get_written_tables().size();
    Pacer pacer(table_count, pacing_period);
    for (const auto& memtable : memtables) {
      for (const TableId table : memtable->get_written_tables()) {
        if (pacer.count_step()) co_await pacer.end_slice();
        for (const Row& row : memtable->collect_rows(table)) cache.update_row(table, row);
      }
    }
  }
  cache.finish_row_update();
}

}  // namespace fstore
