#include "engine/prewarm/index_loader.h"

#include <algorithm>

#include "cache/memory/page_encoding.h"

namespace fstore {
namespace {

// The eviction policy reserves a quarter of the cache for interior pages. Beyond that, each loaded page would evict
// another. A pass leaves part of that quarter to the pages that readers fetch in other tables.
constexpr size_t kReservedDivisor = 4;
constexpr size_t kPassDivisor = 5;
constexpr size_t kVisitsPerFetch = 4;

}  // namespace

void IndexLoader::add_read_counts(std::span<const SampledKey> keys, ReadCounts& counts) {
  for (const SampledKey& key : keys) counts[key.table] += key.read_count;
}

void IndexLoader::start_pass(const ReadCounts& counts) {
  tables_.clear();
  subtrees_.clear();
  total_read_count_ = reached_read_count_ = visited_bytes_ = 0;
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  for (const auto& [table, read_count] : counts) {
    const TableHandle* handle = snapshot->handles.find(table);
    if (handle == nullptr) continue;
    uint64_t byte_count = 1 + handle->descriptor.base.byte_count;
    for (const Tree& run : handle->descriptor.runs) byte_count += run.byte_count;
    tables_.push_back({table, read_count, static_cast<double>(read_count) / static_cast<double>(byte_count)});
    total_read_count_ += read_count;
  }
  std::ranges::sort(tables_, {}, &Table::reads_per_byte);
}

double IndexLoader::get_progress() const {
  return static_cast<double>(reached_read_count_) / static_cast<double>(std::max<uint64_t>(total_read_count_, 1));
}

Task<std::vector<IndexLoader::Page>> IndexLoader::load_next_pages(size_t max_fetch_count) {
  const PageCache& cache = fetcher_.get_cache();
  const bool has_space = cache.get_used_bytes(EntryKind::kIndex) < cache.get_capacity_bytes() / kReservedDivisor;
  std::vector<Page> pages;
  std::vector<Subtree> missing;
  for (size_t count = 0; count < kVisitsPerFetch * max_fetch_count && missing.size() < max_fetch_count; ++count) {
    if (subtrees_.empty() && !tables_.empty()) start_next_table();
    if (subtrees_.empty()) continue;
    const Subtree subtree = subtrees_.back();
    subtrees_.pop_back();
    if (!visit_page(subtree, pages) && has_space && !fetcher_.needs_store(subtree.page)) missing.push_back(subtree);
  }
  if (!missing.empty()) {
    std::vector<PageReference> references(missing.size());
    std::ranges::transform(missing, references.begin(), &Subtree::page);
    // A failure only leaves pages cold.
    std::ignore =
        co_await fetcher_.fetch_pages(std::move(references), Priority::kBackground, PageCache::Admission::kEncoded);
    for (const Subtree& subtree : missing) visit_page(subtree, pages);
  }
  if (visited_bytes_ >= cache.get_capacity_bytes() / kPassDivisor) {
    tables_.clear();
    subtrees_.clear();
  }
  co_return pages;
}

void IndexLoader::start_next_table() {
  const Table table = tables_.back();
  tables_.pop_back();
  reached_read_count_ += table.read_count;
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  const TableHandle* handle = snapshot->handles.find(table.id);
  if (handle == nullptr) return;
  const auto add_tree = [&](const Tree& tree) {
    if (!tree.is_empty() && tree.root.level > 0) subtrees_.push_back(tree.root);
  };
  add_tree(handle->descriptor.base);
  std::ranges::for_each(handle->descriptor.runs, add_tree);
}

bool IndexLoader::visit_page(const Subtree& subtree, std::vector<Page>& pages) {
  PagePointer entry = fetcher_.get_cache().protect_page(subtree.page.key);
  if (!entry) return false;
  visited_bytes_ += EvictionPolicy::get_charge(entry->get_bytes().size());
  if (subtree.level > 1) {
    const PagePointer page = make_plain_page(entry, CachedPage::Lifetime::kTransient);
    for (size_t index = page->get_view().get_entry_count(); index-- > 0;) {
      subtrees_.push_back(get_child_subtree(page->get_view(), index));
    }
  }
  pages.push_back({subtree.page.pack, std::move(entry)});
  return true;
}

}  // namespace fstore
