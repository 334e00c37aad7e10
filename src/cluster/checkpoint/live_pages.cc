#include "cluster/checkpoint/live_pages.h"

#include "runtime/base/backoff.h"

namespace fstore {
namespace {

constexpr size_t kBatchSize = 1024;
constexpr int kMaxReadAttemptCount = 5;
constexpr size_t kMaxUnreadablePageCount = 64;  // It ends a walk during an outage.

using TableSubtrees = std::vector<std::pair<TableId, Subtree>>;

Task<Status> load_batch(BackgroundReader& reader, PageLoader& loader, const TableSubtrees& batch) {
  Backoff backoff;
  for (int attempt = 1;; ++attempt) {
    for (const auto& [table, subtree] : batch) loader.find_page(subtree.page);
    const Status status = co_await reader.fetch_missing_pages(loader);
    if (status || attempt == kMaxReadAttemptCount) co_return status;
    co_await backoff.sleep();
  }
}

Task<Status> load_page(BackgroundReader& reader, PageLoader& loader, PageReference page) {
  if (loader.peek_page(page)) co_return Status();
  if (reader.is_pack_failing(page.pack)) {
    co_return make_error(ErrorCode::kUnavailable, "the store does not deliver {}", get_pack_key(page.pack));
  }
  loader.note_missing_page(page);
  co_return co_await reader.fetch_missing_pages(loader);
}

// Loads the other pages of `batch`.
Task<Status> remove_unreadable_pages(BackgroundReader& reader, PageLoader& loader, TableSubtrees& batch,
                                     std::set<TableId>& damaged_tables, size_t& unreadable_page_count) {
  for (const auto& [table, subtree] : std::exchange(batch, {})) {
    const Status status = co_await load_page(reader, loader, subtree.page);
    if (status) {
      batch.emplace_back(table, subtree);
      continue;
    }
    if (++unreadable_page_count > kMaxUnreadablePageCount) co_return status;
    damaged_tables.insert(table);
  }
  co_return Status();
}

}  // namespace

Task<Status> visit_live_pages(const CheckpointContext& context, BackgroundReader& reader, const CatalogTables& tables,
                              std::function<void(TableId, const PageReference&)> visit,
                              std::set<TableId>* damaged_tables) {
  size_t unreadable_page_count = 0;
  TableSubtrees stack;  // Interior pages that are not read yet.
  const auto add_subtree = [&](TableId table, const Subtree& subtree) {
    visit(table, subtree.page);
    if (subtree.level > 0) stack.emplace_back(table, subtree);
  };
  for (std::optional<TableId> next_table = 0; next_table || !stack.empty(); co_await yield_to_executor()) {
    if (next_table && stack.size() < kBatchSize) {
      const std::vector<CatalogEntry> entries = tables.list_entries(*next_table, kBatchSize);
      for (const CatalogEntry& entry : entries) {
        if (!entry.descriptor.base.is_empty()) add_subtree(entry.id, entry.descriptor.base.root);
        for (const Tree& run : entry.descriptor.runs) add_subtree(entry.id, run.root);
      }
      next_table = entries.empty() ? std::nullopt : std::optional(entries.back().id + 1);
      continue;
    }
    PageLoader loader(context.fetcher, PageLoader::Mode::kBackground);
    TableSubtrees batch;
    for (; !stack.empty() && batch.size() < kBatchSize; stack.pop_back()) batch.push_back(stack.back());
    Status status = co_await load_batch(reader, loader, batch);
    if (!status && damaged_tables != nullptr) {
      status = co_await remove_unreadable_pages(reader, loader, batch, *damaged_tables, unreadable_page_count);
    }
    FSTORE_CO_RETURN_IF_ERROR(status);
    for (const auto& [table, subtree] : batch) {
      const PageView page = loader.get_pinned_page(subtree.page.key)->get_view();
      for (size_t index = 0; index < page.get_entry_count(); ++index)
        add_subtree(table, get_child_subtree(page, index));
    }
  }
  co_return Status();
}

}  // namespace fstore
