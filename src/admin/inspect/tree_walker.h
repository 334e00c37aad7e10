#pragma once

#include <memory>

#include "admin/inspect/stored_database.h"

namespace fstore::inspect {

// Finds every page reference of a catalog, reading and checking interior pages only.
//
// On a live database a page can be collected before it is read. The walker then reads the newest catalog and walks the
// same key range of the same table there, which reaches every page below the lost one that is still in use. It then
// also visits pages that are newer than its catalog, and some pages twice.
class TreeWalker {
 public:
  // `table` is kNoTable for a dropped table.
  using Visitor = absl::FunctionRef<void(TableId table, const Subtree& subtree)>;

  TreeWalker(ObjectStore& store, const Catalog& catalog, Findings& findings, Visitor visit)
      : store_(store), catalog_(catalog), findings_(findings), visit_(visit) {}

  Task<Status> walk_trees();

  // Whether it has visited nothing but pages of the catalog so far, each as often as it is referenced.
  [[nodiscard]] bool is_on_first_catalog() const { return newest_ == nullptr; }
  // After the walk: the visited pages of `pack` have at least this many bytes, if the catalog's accounting is right.
  [[nodiscard]] uint32_t get_min_visited_bytes(PackId pack) const;

 private:
  struct PendingPage {
    TableId table = kNoTable;
    Subtree subtree;
    // The keys that are of interest below it. An empty `end_key` is no bound.
    std::string begin_key;
    std::string end_key;
  };

  void add_page(PendingPage page);
  void add_trees(const CatalogEntry& table, const std::string& begin_key, const std::string& end_key);
  void add_children(const PendingPage& parent, PageView page);
  // Returns once at most `max_remaining_count` pages are pending.
  Task<Status> read_pending_pages(size_t max_remaining_count);
  Task<Status> read_range(ByteRange range, std::span<PendingPage> pages);
  Task<Status> replace_lost_pages();

  ObjectStore& store_;
  const Catalog& catalog_;
  Findings& findings_;
  Visitor visit_;
  std::vector<PendingPage> pending_;  // A stack, which keeps it small.
  std::vector<PendingPage> lost_;     // Their packs were not found.
  std::unique_ptr<Catalog> newest_;
  bool is_blocked_by_damage_ = false;
};

// Checks what verify_page() does, and the order of the keys.
Status verify_page_and_order(std::string_view bytes, const PageReference& reference);

// The newest catalog with the log's attachments.
Task<Result<Catalog>> read_newest_catalog(ObjectStore& store);

}  // namespace fstore::inspect
