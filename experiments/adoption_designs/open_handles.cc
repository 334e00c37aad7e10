#include "adoption_designs/open_handles.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>

#include "adoption_designs/design.h"
#include "adoption_designs/schema_lock.h"

namespace fstore::experiment {
namespace {

using TableIds = boost::container::small_vector<TableId, 16>;

constexpr Duration kRootFetchTimeout = 5s;
// Table ids that differ by a multiple of this share a slot, which can only save a reopen.
constexpr size_t kSlotCount = size_t{1} << 20;

// A handle is open if its slot holds the current generation.
std::atomic<uint32_t> current_generation = 0;
std::array<std::atomic<uint32_t>, kSlotCount> open_generations;
// Set before the first increment of current_generation.
std::atomic<const Engine*> node_engine = nullptr;
std::atomic<PageFetcher*> node_fetcher = nullptr;

bool is_handle_open(TableId table) { return open_generations[table % kSlotCount] == current_generation; }

TableIds find_closed_tables(const ReadRequest& request, const Snapshot& snapshot) {
  TableIds tables;
  const auto add_table = [&](std::string_view name) {
    const std::optional<TableId> table = snapshot.names.find_table(name);
    if (table && !is_handle_open(*table)) tables.push_back(*table);
  };
  if (request.command == CommandId::kRowScan) add_table(request.table);
  for (size_t index = 0; index < request.rows.size(); index += 2) add_table(request.rows[index]);
  return tables;
}

// Resolves the descriptors of the closed handles and looks up their root pages. Requires the schema lock.
std::vector<PageReference> find_missing_roots(const TableIds& tables, const Snapshot& snapshot) {
  std::vector<PageReference> roots;
  const auto look_up_root = [&](const Tree& tree) {
    if (tree.is_empty() || node_fetcher.load()->get_cache().pin_page(tree.root.page.key)) return;
    roots.push_back(tree.root.page);
  };
  for (const TableId table : tables) {
    const TableHandle* handle = is_handle_open(table) ? nullptr : snapshot.handles.find(table);
    if (handle == nullptr) continue;
    look_up_root(handle->descriptor.base);
    std::ranges::for_each(handle->descriptor.runs, look_up_root);
  }
  return roots;
}

// Requires the schema lock.
void mark_handles_open(const TableIds& tables) {
  for (const TableId table : tables) {
    if (is_handle_open(table)) continue;
    open_generations[table % kSlotCount] = current_generation.load();
    ++design_counters.reopened_handle_count;
  }
}

}  // namespace

void invalidate_all_handles(const Engine& engine, PageFetcher& fetcher) {
  node_engine = &engine;
  node_fetcher = &fetcher;
  ++current_generation;
}

bool try_open_handles(const ReadRequest& request, const Snapshot& snapshot) {
  if (current_generation == 0) return true;
  const TableIds tables = find_closed_tables(request, snapshot);
  if (tables.empty()) return true;
  SchemaLockGuard lock(SchemaLockGuard::Owner::kSession);
  if (!lock.try_lock() || !find_missing_roots(tables, snapshot).empty()) return false;
  mark_handles_open(tables);
  return true;
}

Task<> open_handles(const ReadRequest& request) {
  if (current_generation == 0) co_return;
  const Engine& engine = *node_engine;
  const TableIds tables = find_closed_tables(request, *engine.get_snapshot());
  if (tables.empty()) co_return;
  SchemaLockGuard lock(SchemaLockGuard::Owner::kSession);
  co_await lock.acquire_lock();
  // The roots of all the request's tables are fetched in one round, with a reader's priority.
  std::vector<PageReference> roots = find_missing_roots(tables, *engine.get_snapshot());
  if (!roots.empty()) {
    Future<PageFetcher::Pages> fetch = node_fetcher.load()->fetch_pages(std::move(roots), Priority::kRead);
    co_await fetch.wait_until_ready(get_current_time() + kRootFetchTimeout);
    if (!fetch.is_ready() || !fetch.take_value()) co_return;
  }
  mark_handles_open(tables);
}

}  // namespace fstore::experiment
