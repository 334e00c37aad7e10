#pragma once

#include <absl/container/btree_set.h>

#include <set>
#include <span>
#include <vector>

#include "storage/format/catalog.h"

namespace fstore {

// A batch of sparse packs may always hold this many packs, whatever the node's memory.
inline constexpr size_t kMinRewrittenPackCount = 16;

// Chooses the packs that are worth rewriting. It keeps the sparse packs of a catalog ordered by density and age, so
// that the cost of a checkpoint depends on the packs that it changes, and not on the size of the database.
class PackSelector {
 public:
  PackSelector(const Catalog& catalog, size_t pack_bytes);

  // Follows a change of the catalog. A pack without live bytes is not in it.
  void replace_packs(std::span<const PackUsage> old_usages, std::span<const PackUsage> new_usages);
  // Called after replace_packs(). Relocation turns the ancestors of its pages into garbage, which can be as much as it
  // reclaims. After several such checkpoints, nothing is chosen until one does more than relocate.
  void record_checkpoint(bool only_relocates);

  // Returns the sparsest and oldest packs, as far as rewriting them is worthwhile. Packs from `first_young_pack` on are
  // left alone, newest first up to a limit on their garbage, since most of their pages are about to be replaced anyway.
  // So are those in `excluded_packs`. `written_pack_count` is that of the last checkpoint.
  std::vector<PackUsage> choose_packs(PackId first_young_pack, const std::set<PackId>& excluded_packs,
                                      size_t written_pack_count);
  // By all calls of choose_packs().
  [[nodiscard]] size_t get_visited_pack_count() const { return visited_pack_count_; }

 private:
  // By ranges of density, and then from the oldest.
  struct IsSparser {
    bool operator()(const PackUsage& left, const PackUsage& right) const;
  };
  using OrderedPacks = absl::btree_set<PackUsage, IsSparser>;

  void add_pack(const PackUsage& usage);
  void remove_pack(const PackUsage& usage);
  [[nodiscard]] double compute_rewrite_cost(const PackUsage& usage, PackId newest_pack) const;
  [[nodiscard]] bool is_small(const PackUsage& usage) const;

  const Catalog& catalog_;
  size_t pack_bytes_;
  uint64_t total_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t min_garbage_bytes_ = UINT64_MAX;  // Since the last checkpoint that did more than relocate.
  size_t futile_checkpoint_count_ = 0;       // Since that minimum.
  OrderedPacks sparse_packs_;
  OrderedPacks small_packs_;  // They are not in sparse_packs_.
  size_t visited_pack_count_ = 0;
};

}  // namespace fstore
