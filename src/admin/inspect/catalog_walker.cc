#include "admin/inspect/catalog_walker.h"

#include "cache/fetch/pack_ranges.h"
#include "storage/format/page_compression.h"

namespace fstore::inspect {
namespace {

constexpr size_t kMaxGapBytes = 256 * kKiB;
constexpr size_t kConcurrency = 96;
constexpr int kMaxCatalogCount = 10;

}  // namespace

Result<PageView> open_ordered_page(std::string_view stored_bytes, const PageReference& reference, std::string& buffer) {
  const Result<std::string_view> bytes = open_page(stored_bytes, reference, buffer);
  FSTORE_RETURN_IF_ERROR(bytes);
  const PageView page(bytes->data());
  for (size_t index = 1; index < page.get_entry_count(); ++index) {
    if (page.get_key(index - 1) >= page.get_key(index)) {
      return make_error(ErrorCode::kCorrupt, "page at offset {}: its keys are not in order", reference.offset);
    }
  }
  return page;
}

Task<Result<Catalog>> read_newest_catalog(ObjectStore& store) {
  Findings findings;
  Result<std::optional<StoredDatabase>> database = co_await read_database(store, MetadataScope::kNeeded, findings);
  FSTORE_CO_RETURN_IF_ERROR(database);
  if (!*database) {
    co_return make_error(ErrorCode::kCorrupt, "object '{}' is damaged", findings.damaged_objects.begin()->first);
  }
  (*database)->include_attachments();
  co_return std::move((*database)->catalog);
}

Task<Status> CatalogWalker::walk_trees() {
  for (const Subtree& subtree : catalog_.unreleased_subtrees) add_page({subtree}, kNoTable);
  for (const auto& [id, table] : catalog_.tables) {
    add_trees(table, {});
    while (pending_.has_full_batch()) FSTORE_CO_RETURN_IF_ERROR(co_await read_batch());
  }
  for (int catalog_count = 0; catalog_count < kMaxCatalogCount; ++catalog_count) {
    while (!pending_.is_empty()) FSTORE_CO_RETURN_IF_ERROR(co_await read_batch());
    if (lost_.empty()) co_return Status();
    FSTORE_CO_RETURN_IF_ERROR(co_await replace_lost_pages());
  }
  co_return make_error(ErrorCode::kUnavailable, "pages are collected before they can be read; raise --retention");
}

// The live pages of a pack only get fewer, so those of the newest catalog were live throughout the walk.
uint32_t CatalogWalker::get_min_visited_bytes(PackId pack) const {
  if (is_blocked_by_damage_ || (newest_ && !newest_->unreleased_subtrees.empty())) return 0;
  const Catalog& catalog = newest_ ? *newest_ : catalog_;
  const auto usage = catalog.packs.find(pack);
  return usage != catalog.packs.end() ? usage->second.live_bytes : 0;
}

void CatalogWalker::add_page(const TreeNode& node, TableId table) {
  visit_(table, node.subtree);
  if (!node.is_leaf()) pending_.add_node(node, table);
}

void CatalogWalker::add_trees(const CatalogEntry& table, const TreeNode& range) {
  const auto add_tree = [&](const Tree& tree) { add_page({tree.root, range.lower_key, range.upper_key}, table.id); };
  if (!table.descriptor.base.is_empty()) add_tree(table.descriptor.base);
  std::ranges::for_each(table.descriptor.runs, add_tree);
}

Task<Status> CatalogWalker::read_batch() {
  std::vector<PendingPage> batch = pending_.take_batch();
  // The order of coalesce_pages(), so that each range covers a slice of the batch.
  std::ranges::sort(batch, {},
                    [](const PendingPage& page) { return std::tie(page.subtree.page.pack, page.subtree.page.offset); });
  std::vector<PageReference> references;
  references.reserve(batch.size());
  for (const PendingPage& page : batch) references.push_back(page.subtree.page);
  const std::vector<PackRange> ranges = coalesce_pages(std::move(references), kMaxGapBytes);
  size_t end_index = 0;
  co_return co_await run_concurrently(ranges.size(), kConcurrency, [&](size_t index) {
    const size_t page_count = ranges[index].pages.size();
    end_index += page_count;
    return read_range(ranges[index].bytes, std::span(batch).subspan(end_index - page_count, page_count));
  });
}

Task<Status> CatalogWalker::read_range(ByteRange range, std::span<PendingPage> pages) {
  const std::string key = get_pack_key(pages.front().subtree.page.pack);
  std::vector<bool> is_done(pages.size());
  const Status status = co_await check_object(store_, {key, range}, [&](const SharedBytes& bytes) {
    Status first_error;
    std::string buffer;
    for (size_t index = 0; index < pages.size(); ++index) {
      if (is_done[index]) continue;
      const auto& [reference, level, min_deadline_ms] = pages[index].subtree;
      const std::string_view stored_bytes =
          std::string_view(*bytes).substr(std::min(reference.offset - range.offset, bytes->size()), reference.length);
      Result<PageView> page = open_ordered_page(stored_bytes, reference, buffer);
      if (page && page->get_level() != level) {
        page = make_error(ErrorCode::kCorrupt, "page at offset {}: expected level {}", reference.offset, level);
      }
      is_done[index] = page.has_value();
      if (page) {
        visit_children(pages[index].get_node(), *page,
                       [&](const TreeNode& child) { add_page(child, pages[index].context); });
      } else if (first_error) {
        first_error = tl::unexpected(page.error());
      }
    }
    return first_error;
  });
  if (has_error_code(status, ErrorCode::kNotFound)) {
    std::ranges::move(pages, std::back_inserter(lost_));
    co_return Status();
  }
  if (!status) is_blocked_by_damage_ = true;
  co_return findings_.record_check(key, status);
}

Task<Status> CatalogWalker::replace_lost_pages() {
  Result<Catalog> catalog = co_await read_newest_catalog(store_);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  newest_ = std::make_unique<Catalog>(std::move(*catalog));
  for (const PendingPage& page : std::exchange(lost_, {})) {
    const PackId pack = page.subtree.page.pack;
    const auto table = newest_->tables.find(page.context);
    const bool has_table = table != newest_->tables.end();
    if (newest_->packs.contains(pack) ||
        (has_table && table->second.descriptor == catalog_.tables.at(page.context).descriptor)) {
      findings_.add_missing_object(get_pack_key(pack));
      is_blocked_by_damage_ = true;
    } else if (has_table) {
      add_trees(table->second, page.get_node());
    }
  }
  co_return Status();
}

}  // namespace fstore::inspect
