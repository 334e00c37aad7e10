#include "cluster/checkpoint/sparse_packs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/checkpoint/live_pages.h"
#include "runtime/base/coverage.h"
#include "storage/format/pack.h"

namespace fstore {
namespace {

// A retained key is also in its parent and in the parent's replacement, and the next batch is read meanwhile.
constexpr size_t kRetainedBytesFactor = 4;

std::string_view get_tail(const SparsePack& pack, size_t offset) {
  return std::string_view(*pack.body).substr(std::min(offset, pack.body->size()));
}

// Sets `pack.pages`. A page never returns to a pack, so those that a walk finds include all that are live later.
Task<Status> list_pages(const CheckpointContext& context, BackgroundReader& reader, const CatalogTables& tables,
                        SparsePack& pack) {
  std::vector<TablePage> pages;
  const auto directory = decode_object<PackDirectory>(get_tail(pack, pack.usage.total_bytes));
  if (directory) {
    uint32_t offset = 0;
    for (const PackEntry& entry : directory->entries) {
      pages.push_back({entry.table, entry.get_reference(pack.usage.pack, offset)});
      offset += entry.length;
    }
  } else {
    if (!pack.is_purged) co_return tl::unexpected(directory.error());
    spdlog::warn("the directory of {} is damaged: searching all tables for its pages", get_pack_key(pack.usage.pack));
    const auto add_page = [&](TableId table, const PageReference& reference) {
      if (reference.pack == pack.usage.pack) pages.push_back({table, reference});
    };
    FSTORE_CO_RETURN_IF_ERROR(co_await visit_live_pages(context, reader, tables, add_page));
    std::ranges::sort(pages, {}, [](const TablePage& page) { return page.reference.offset; });
  }
  pack.pages = std::make_shared<const std::vector<TablePage>>(std::move(pages));
  co_return Status();
}

// A worker shares it, because its computation outlasts a cancelled read.
struct BatchState {
  size_t remaining_bytes;
  SparsePack pack;  // The current one.
  SparsePacks output;
};

// Adds the pages from `pack.end_offset` on to `output`, and subtracts their cost from `remaining_bytes`.
void take_pages(BatchState& state, const CatalogTables& tables) {
  auto& [remaining_bytes, pack, output] = state;
  std::map<TableId, RelocatedPages> taken_pages;
  std::string buffer;
  uint32_t end_offset = pack.usage.total_bytes;
  for (const auto& [table, reference] : *pack.pages) {
    if (reference.offset < pack.end_offset || !tables.has_table(table)) continue;
    if (remaining_bytes == 0) {
      end_offset = reference.offset;
      break;
    }
    const Result<std::string_view> page =
        open_page(get_tail(pack, reference.offset).substr(0, reference.length), reference, buffer);
    if (!page) {
      if (pack.damaged_offsets.empty()) spdlog::warn("rewriting a pack: {}", page.error().message);
      pack.damaged_offsets.insert(reference.offset);
      continue;
    }
    const bool is_new_table = !taken_pages.contains(table) && !output.pages.contains(table);
    const size_t retained_bytes = taken_pages[table].add_page(reference, *page);
    const size_t cost_bytes =
        std::max({page->size(), kRetainedBytesFactor * retained_bytes, is_new_table ? kMinTableWorkBytes : 0});
    remaining_bytes -= std::min(remaining_bytes, cost_bytes);
  }
  pack.end_offset = end_offset;
  output.packs.emplace(pack.usage.pack, pack);
  for (auto& [table, pages] : taken_pages) output.pages[table].append_pages(std::move(pages));
}

}  // namespace

std::optional<StoredPage> SparsePacks::find_stored_page(const PageReference& reference) const {
  const auto entry = packs.find(reference.pack);
  if (entry == packs.end() || reference.offset >= entry->second.end_offset ||
      entry->second.damaged_offsets.contains(reference.offset)) {
    return std::nullopt;
  }
  return StoredPage{get_tail(entry->second, reference.offset).substr(0, reference.length), reference.saved_bytes};
}

Task<SparsePacks> read_sparse_packs(const CheckpointContext& context, BackgroundReader& reader,
                                    const CatalogTables& tables, std::vector<SparsePack> packs, size_t max_plain_bytes,
                                    std::set<PackId>& unreadable_packs) {
  std::vector<Future<Result<StoredObject>>> objects;
  objects.reserve(packs.size());
  for (const SparsePack& pack : packs) {
    objects.push_back(pack.body ? make_ready_future<Result<StoredObject>>(StoredObject{.body = pack.body})
                                : context.store.get_object({get_pack_key(pack.usage.pack)}));
  }
  const auto state = std::make_shared<BatchState>(max_plain_bytes);
  WorkerPool workers(context.workers.flush);
  for (size_t index = 0; index < packs.size(); ++index) {
    SparsePack& pack = state->pack = std::move(packs[index]);
    const Result<StoredObject> object = co_await objects[index];
    Status status = object.map([&](const StoredObject& stored) { pack.body = stored.body; });
    if (status && !pack.pages) status = co_await list_pages(context, reader, tables, pack);
    if (status && state->remaining_bytes > 0) {
      // Verifying the pages would take a quarter of the time of a busy checkpoint's thread.
      Future<bool> taken = workers.submit_computation([state, tables] {
        take_pages(*state, tables);
        return true;
      });
      co_await taken;
    }
    if (!status) {
      context.errors.report_error("reading " + get_pack_key(pack.usage.pack), status.error());
      unreadable_packs.insert(pack.usage.pack);
    } else if (!pack.is_complete()) {
      record_rare_branch("sparse pack left for the next batch");
      state->output.remainder.push_back(std::move(pack));
    }
    co_await yield_to_executor();  // The checkpoint that is being built shares the executor.
  }
  co_return std::move(state->output);
}

}  // namespace fstore
