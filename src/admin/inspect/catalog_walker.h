#pragma once

#include <memory>

#include "admin/inspect/stored_database.h"
#include "engine/table/tree_walker.h"

namespace fstore::inspect {

// Finds every page reference of a catalog, reading and checking interior pages only.
//
// On a live database a page can be collected before it is read. The walker then reads the newest catalog and walks the
// same key range of the same table there, which reaches every page below the lost one that is still in use. It then
// also visits pages that are newer than its catalog, and some pages twice.
class CatalogWalker {
 public:
  // `table` is kNoTable for a dropped table.
  using Visitor = absl::FunctionRef<void(TableId table, const Subtree& subtree)>;

  CatalogWalker(ObjectStore& store, const Catalog& catalog, Findings& findings, Visitor visit)
      : store_(store), catalog_(catalog), findings_(findings), visit_(visit) {}

  Task<Status> walk_trees();

  // Whether it has visited nothing but pages of the catalog so far, each as often as it is referenced.
  [[nodiscard]] bool is_on_first_catalog() const { return newest_ == nullptr; }
  // After the walk: the visited pages of `pack` have at least this many bytes, if the catalog's accounting is right.
  [[nodiscard]] uint32_t get_min_visited_bytes(PackId pack) const;

 private:
  using PendingPage = PendingNode<TableId>;

  void add_page(const TreeNode& node, TableId table);
  // Only the key range of `range` is used.
  void add_trees(const CatalogEntry& table, const TreeNode& range);
  Task<Status> read_batch();
  Task<Status> read_range(ByteRange range, std::span<PendingPage> pages);
  Task<Status> replace_lost_pages();

  ObjectStore& store_;
  const Catalog& catalog_;
  Findings& findings_;
  Visitor visit_;
  TreeWalkQueue<TableId> pending_;
  std::vector<PendingPage> lost_;  // Their packs were not found.
  std::unique_ptr<Catalog> newest_;
  bool is_blocked_by_damage_ = false;
};

// Like open_page(), but also checks the order of the keys.
Result<PageView> open_ordered_page(std::string_view stored_bytes, const PageReference& reference, std::string& buffer);

// The newest catalog with the log's attachments.
Task<Result<Catalog>> read_newest_catalog(ObjectStore& store);

}  // namespace fstore::inspect
