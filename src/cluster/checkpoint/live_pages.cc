#include "cluster/checkpoint/live_pages.h"

#include "runtime/base/backoff.h"

namespace fstore {
namespace {

constexpr size_t kBatchSize = 1024;
constexpr int kMaxReadAttemptCount = 5;

}  // namespace

Task<Status> visit_live_pages(const CheckpointContext& context, BackgroundReader& reader, const CatalogTables& tables,
                              std::function<void(TableId, const PageReference&)> visit) {
  std::vector<std::pair<TableId, Subtree>> stack;  // Interior pages that are not read yet.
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
    std::vector<std::pair<TableId, Subtree>> batch;
    for (; !stack.empty() && batch.size() < kBatchSize; stack.pop_back()) batch.push_back(stack.back());
    Backoff backoff;
    for (int attempt = 1;; ++attempt) {
      for (const auto& [table, subtree] : batch) loader.find_page(subtree.page);
      const Status status = co_await reader.fetch_missing_pages(loader);
      if (status) break;
      if (attempt == kMaxReadAttemptCount) co_return status;
      co_await backoff.sleep();
    }
    for (const auto& [table, subtree] : batch) {
      const PageView page = loader.get_pinned_page(subtree.page.key)->get_view();
      for (size_t index = 0; index < page.get_entry_count(); ++index)
        add_subtree(table, get_child_subtree(page, index));
    }
  }
  co_return Status();
}

}  // namespace fstore
