#include "storage/format/root.h"

namespace fstore {

KeptCheckpoint Root::make_kept_checkpoint(uint64_t time_ms, PackId next_pack) const {
  KeptCheckpoint kept{checkpoint, time_ms, catalog_shard_count, {}, next_pack};
  for (uint64_t id = catalog_checkpoint_id; id <= checkpoint.id; ++id) {
    const CheckpointName name = id == 0 ? CheckpointName() : get_checkpoint_name(id);
    if (kept.term_starts.empty() || kept.term_starts.back().term != name.term) kept.term_starts.push_back(name);
  }
  return kept;
}

Root Root::rewind_to(const KeptCheckpoint& kept) const {
  Root root = *this;
  root.checkpoint = kept.checkpoint;
  root.catalog_checkpoint_id = kept.term_starts.front().id;
  root.catalog_shard_count = kept.catalog_shard_count;
  root.checkpoint_terms.clear();
  root.history = {};
  auto start = kept.term_starts.begin();
  for (uint64_t id = std::max<uint64_t>(start->id, 1); id <= kept.checkpoint.id; ++id) {
    if (std::next(start) != kept.term_starts.end() && std::next(start)->id == id) ++start;
    root.checkpoint_terms.push_back(start->term);
  }
  return root;
}

}  // namespace fstore
