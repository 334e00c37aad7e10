#include "checkpoint/checkpoint_builder.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/coverage.h"
#include "base/pacer.h"
#include "table/table_relocation.h"
#include "table/table_update.h"
#include "table/tree_writer.h"

namespace fstore {
namespace {

constexpr size_t kMaxConcurrentTableCount = 512;
// Interior pages of dropped tables read per checkpoint, so that dropping a huge table delays nothing.
constexpr size_t kMaxReleasedSubtreeCount = 1024;
// The input pages that one table's merge loads at a time, and that all tables together fetch, in units of a pack.
constexpr size_t kWindowPackCount = 2;
constexpr size_t kFetchBudgetPackCount = 8;

}  // namespace

class CheckpointBuilder::TableSink final : public RelocationSink {
 public:
  TableSink(CheckpointBuilder& builder, TableId table, PageLoader& loader)
      : builder_(builder), loader_(loader), pages_{table} {}

  void begin_relocation() { written_ = &pages_.relocated; }
  // Undoes an update that cannot be finished: the pages that it wrote are garbage, and those that it released live.
  void discard_update() {
    for (const PageReference& reference : std::exchange(pages_.updated, {})) builder_.release_pack_bytes(reference);
    released_.clear();
  }
  TablePages finish_table() {
    for (const PageReference& reference : released_) {
      builder_.release_pack_bytes(reference);
      pages_.obsolete.push_back(reference.key);
    }
    return std::move(pages_);
  }

  PageReference write_page(std::string_view bytes, PageLifetime lifetime) override {
    const PagePointer page = CachedPage::create({builder_.next_page_id_++, compute_hash(bytes)}, bytes);
    loader_.pin_page(page);
    // The next checkpoints read short-lived pages again to merge them.
    builder_.context_.fetcher.get_cache().insert_page(
        page, lifetime == PageLifetime::kShort ? PageCache::Admission::kProtected : PageCache::Admission::kProbation);
    return written_->emplace_back(append_page(*page, lifetime));
  }

  void release_page(const PageReference& reference) override { released_.push_back(reference); }

  PageReference move_page(const PageReference& reference) override {
    record_rare_branch("page relocated");
    builder_.release_pack_bytes(reference);
    return append_page(*loader_.get_pinned_page(reference.key), PageLifetime::kLong);
  }

 private:
  PageReference append_page(const CachedPage& page, PageLifetime lifetime) {
    const PageReference reference =
        builder_.packs_.append_page(pages_.table, page.get_key(), page.get_bytes(), lifetime);
    PackUsage& usage = builder_.edit_pack_usage(reference.pack);
    usage.total_bytes += reference.length;
    usage.live_bytes += reference.length;
    return reference;
  }

  CheckpointBuilder& builder_;
  PageLoader& loader_;
  TablePages pages_;
  std::vector<PageReference>* written_ = &pages_.updated;
  std::vector<PageReference> released_;
};

// Writes the pages of one table.
class CheckpointBuilder::TableWriter {
 public:
  TableWriter(CheckpointBuilder& builder, TableId table)
      : builder_(builder),
        table_(table),
        loader_(builder.context_.fetcher, PageLoader::Mode::kBackground),
        sink_(builder, table, loader_),
        reservation_(builder.fetch_budget_) {}

  Task<> add_rows(TableDescriptor& descriptor) {
    std::vector<Row> rows = collect_table_rows(builder_.memtables_, table_);
    if (rows.empty()) co_return;
    TableUpdate update(descriptor, std::move(rows), builder_.page_list_.layout, loader_);
    if (std::optional<TableDescriptor> updated = co_await write_update(update)) {
      descriptor = std::move(*updated);
    } else {
      record_rare_branch("run written because a page is unreadable");
      descriptor.runs = co_await update_readable_runs(descriptor.runs);
    }
  }

  Task<> relocate_pages(TableDescriptor& descriptor, std::span<const PagePointer> pages) {
    // The new pages of earlier windows are no longer pinned, and may have to be fetched.
    if (has_released_new_pages_) co_await builder_.packs_.flush_packs();
    sink_.begin_relocation();
    TableRelocation relocation(descriptor, builder_.sparse_packs_.packs, pages, loader_);
    if (!co_await load_inputs([&] { return relocation.load_inputs(); })) co_return;
    co_await builder_.packs_.wait_for_room();
    descriptor = relocation.write_pages(sink_);
  }

  TablePages finish_table() { return sink_.finish_table(); }

 private:
  // Returns nothing, and has no effect on the table, if an input is unreadable.
  Task<std::optional<TableDescriptor>> write_update(TableUpdate& update) {
    const size_t window_bytes = kWindowPackCount * builder_.packs_.get_pack_bytes();
    while (co_await load_inputs([&] { return update.load_inputs(window_bytes); })) {
      co_await builder_.packs_.wait_for_room();
      if (std::optional<TableDescriptor> updated = update.write_window(sink_)) co_return updated;
      record_rare_branch("merge in several windows");
      has_released_new_pages_ = true;
      reservation_.release_bytes();
    }
    sink_.discard_update();
    co_return std::nullopt;
  }

  // Adds the table's new rows without reading its base, or any run from the newest unreadable one on. One damaged page
  // thus neither stops the checkpoints of the whole database nor lets the runs of its table accumulate.
  Task<std::vector<Tree>> update_readable_runs(std::vector<Tree> runs) {
    for (auto end = runs.end();; --end) {  // The update of no runs needs no input.
      TableUpdate update({.runs = {runs.begin(), end}}, collect_table_rows(builder_.memtables_, table_),
                         builder_.page_list_.layout, loader_, TableUpdate::Scope::kRunsOnly);
      std::optional<TableDescriptor> updated = co_await write_update(update);
      if (!updated) continue;
      updated->runs.insert(updated->runs.end(), end, runs.end());
      co_return std::move(updated->runs);
    }
  }

  // Fetches pages until `try_load` returns true. Returns false if a page is damaged or lost in the store.
  Task<bool> load_inputs(absl::AnyInvocable<bool()> try_load) {
    Backoff backoff;
    while (!try_load()) {
      co_await reservation_.reserve_bytes(loader_.get_missing_bytes());
      const Status status = co_await loader_.fetch_missing_pages();
      if (status) continue;
      builder_.context_.errors.report_error("writing a checkpoint", status.error());
      const ErrorCode code = status.error().code;  // A range beyond the end of a truncated pack is kInvalidArgument.
      if (code != ErrorCode::kUnavailable && code != ErrorCode::kPermissionDenied) co_return false;
      co_await backoff.sleep();
    }
    co_return true;
  }

  CheckpointBuilder& builder_;
  TableId table_;
  PageLoader loader_;
  TableSink sink_;
  FetchBudget::Reservation reservation_;
  bool has_released_new_pages_ = false;
};

CheckpointBuilder::CheckpointBuilder(const CheckpointContext& context, const TableLayout& layout, Catalog& catalog,
                                     PackWriter& packs, uint64_t& next_page_id,
                                     std::vector<std::shared_ptr<const Memtable>> memtables, SparsePacks sparse_packs)
    : context_(context),
      catalog_(catalog),
      packs_(packs),
      next_page_id_(next_page_id),
      memtables_(std::move(memtables)),
      sparse_packs_(std::move(sparse_packs)),
      fetch_budget_(kFetchBudgetPackCount * packs.get_pack_bytes()),
      page_list_{layout} {}

absl::btree_set<TableId> CheckpointBuilder::list_affected_tables(
    std::span<const std::shared_ptr<const Memtable>> memtables, const SparsePacks& sparse_packs) {
  absl::btree_set<TableId> tables;
  for (const auto& memtable : memtables) {
    tables.insert(memtable->get_written_tables().begin(), memtable->get_written_tables().end());
    for (const auto* change = memtable->get_newest_schema_change(); change != nullptr; change = change->previous) {
      tables.insert(change->operation.table);
    }
  }
  for (const auto& [table, pages] : sparse_packs.pages) tables.insert(table);
  return tables;
}

Task<CheckpointBuilder::Output> CheckpointBuilder::build_checkpoint(Duration pacing_period) {
  for (const auto& memtable : memtables_) {
    apply_schema_changes(*memtable);
    catalog_.checkpoint.point = memtable->get_end();
  }
  ++catalog_.checkpoint.id;

  TaskGroup tasks;
  tasks.spawn(release_dropped_subtrees());
  const auto tables = list_affected_tables(memtables_, sparse_packs_);
  Pacer pacer(tables.size(), pacing_period);
  for (const TableId table : tables) {
    if (pacer.count_step()) co_await pacer.end_slice();
    if (!catalog_.tables.contains(table)) continue;
    co_await tasks.wait_for_task_count(kMaxConcurrentTableCount);
    co_await packs_.wait_for_room();
    tasks.spawn(write_table(table));
  }
  co_await tasks.join();
  co_return Output{extract_manifest(), std::move(page_list_)};
}

void CheckpointBuilder::apply_schema_changes(const Memtable& memtable) {
  std::vector<const Operation*> operations;
  for (const auto* change = memtable.get_newest_schema_change(); change != nullptr; change = change->previous) {
    operations.push_back(&change->operation);
  }
  std::ranges::reverse(operations);
  for (const Operation* operation : operations) {
    if (operation->type == OperationType::kSetLease) {
      apply_lease(changed_leases_.emplace_back(decode_valid_value<Lease>(operation->value)), catalog_.leases);
    } else if (operation->type == OperationType::kAttachPacks) {
      for (const PackUsage& usage : decode_valid_value<std::vector<PackUsage>>(operation->value)) {
        edit_pack_usage(usage.pack) = usage;
      }
    } else {
      apply_table_change(*operation);
    }
  }
}

void CheckpointBuilder::apply_table_change(const Operation& operation) {
  const TableId table = operation.table;
  changed_tables_.insert(table);
  if (operation.type == OperationType::kCreateTable) {
    catalog_.tables[table] = {table, std::string(operation.key)};
  } else if (operation.type == OperationType::kAttachTable) {
    catalog_.tables[table] = {table, std::string(operation.key), {decode_valid_value<Tree>(operation.value)}};
  } else if (operation.type == OperationType::kRenameTable) {
    catalog_.tables.at(table).name = operation.value;
  } else {
    const TableDescriptor& descriptor = catalog_.tables.at(table).descriptor;
    if (!descriptor.base.is_empty()) catalog_.unreleased_subtrees.push_back(descriptor.base.root);
    for (const Tree& run : descriptor.runs) catalog_.unreleased_subtrees.push_back(run.root);
    catalog_.tables.erase(table);
  }
}

Task<> CheckpointBuilder::write_table(TableId table) {
  TableWriter writer(*this, table);
  TableDescriptor descriptor = catalog_.tables.at(table).descriptor;
  co_await writer.add_rows(descriptor);
  if (const auto pages = sparse_packs_.pages.find(table); pages != sparse_packs_.pages.end()) {
    co_await writer.relocate_pages(descriptor, pages->second);
  }

  TablePages pages = writer.finish_table();
  if (TableDescriptor& stored = catalog_.tables.at(table).descriptor; stored != descriptor) {
    stored = std::move(descriptor);
    changed_tables_.insert(table);
    page_list_.tables.push_back(std::move(pages));
  }
}

// Only interior pages are read: a reference to a leaf already has its pack and length.
Task<> CheckpointBuilder::release_dropped_subtrees() {
  PageLoader loader(context_.fetcher, PageLoader::Mode::kBackground);
  TableSink sink(*this, kNoTable, loader);
  std::vector<Subtree>& stack = catalog_.unreleased_subtrees;
  size_t budget = kMaxReleasedSubtreeCount;
  for (bool can_fetch = true;; can_fetch = false) {
    std::vector<Subtree> missing;
    while (!stack.empty() && (budget > 0 || stack.back().level == 0)) {
      const Subtree subtree = stack.back();
      stack.pop_back();
      if (subtree.level > 0) {
        --budget;
        const PageView page = loader.find_page(subtree.page);
        if (!page) {
          missing.push_back(subtree);
          continue;
        }
        for (size_t index = 0; index < page.get_entry_count(); ++index) stack.push_back(get_child_subtree(page, index));
      }
      sink.release_page(subtree.page);
    }
    // What cannot be released now goes to the bottom, so that an unreadable page does not block the others.
    stack.insert(can_fetch ? stack.end() : stack.begin(), missing.begin(), missing.end());
    if (missing.empty() || !can_fetch) break;
    budget += missing.size();
    const Status status = co_await loader.fetch_missing_pages();
    if (!status) context_.errors.report_error("releasing a dropped table", status.error());
  }
  if (TablePages pages = sink.finish_table(); !pages.obsolete.empty()) page_list_.tables.push_back(std::move(pages));
}

PackUsage& CheckpointBuilder::edit_pack_usage(PackId pack) {
  changed_packs_.insert(pack);
  return catalog_.packs.try_emplace(pack, PackUsage{pack}).first->second;
}

void CheckpointBuilder::release_pack_bytes(const PageReference& reference) {
  PackUsage& usage = edit_pack_usage(reference.pack);
  // An importer's counts are in the log for good, so a wrong one must not stop every future primary.
  FSTORE_CHECK(usage.live_bytes >= reference.length || is_import_pack(reference.pack));
  usage.live_bytes -= std::min(usage.live_bytes, reference.length);
}

Manifest CheckpointBuilder::extract_manifest() {
  Manifest manifest{.checkpoint = catalog_.checkpoint,
                    .unreleased_subtrees = catalog_.unreleased_subtrees,
                    .leases = std::move(changed_leases_)};
  for (const TableId table : changed_tables_) {
    if (const auto entry = catalog_.tables.find(table); entry != catalog_.tables.end()) {
      manifest.tables.push_back(entry->second);
    } else {
      manifest.dropped_tables.push_back(table);
    }
  }
  for (const PackId pack : changed_packs_) {
    if (manifest.packs.emplace_back(catalog_.packs.at(pack)).live_bytes == 0) catalog_.packs.erase(pack);
  }
  return manifest;
}

}  // namespace fstore
