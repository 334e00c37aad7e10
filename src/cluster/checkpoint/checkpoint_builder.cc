#include "cluster/checkpoint/checkpoint_builder.h"

#include <algorithm>

#include "engine/table/table_relocation.h"
#include "engine/table/table_update.h"
#include "engine/table/tree_walker.h"
#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "runtime/base/pacer.h"

namespace fstore {
namespace {

constexpr size_t kMaxConcurrentTableCount = 512;
// Interior pages of dropped tables read per batch. A checkpoint has one batch, so that dropping a huge table delays
// nothing.
constexpr size_t kMaxReleasedSubtreeCount = 1024;
// Each manifest repeats the unreleased subtrees, so further batches release this fraction of them, and all over the
// limit.
constexpr size_t kReleasedSubtreeDivisor = 32;
constexpr size_t kMaxUnreleasedSubtreeCount = size_t{1} << 21;
// Extends the timeout of a fetch, for all fetches that share the link.
constexpr Duration kReadTimeoutPerMiB = 500ms;
// In units of a pack: the pages that all tables together fetch at a time, the base pages that one merge may read, and
// those that all merges may read out of proportion to their rows.
constexpr size_t kFetchBudgetPackCount = 8;
constexpr size_t kMaxMergePackCount = 4;
constexpr size_t kMergeBudgetPackCount = 8;
// Reading this multiple of the merged bytes is in proportion, since runs merge at a quarter of a small base.
constexpr size_t kProportionalInputFactor = 4;
// Of each table, for PackGroup::kMediumLived.
constexpr size_t kOldRunCount = 2;

}  // namespace

class CheckpointBuilder::TableSink final : public RelocationSink {
 public:
  TableSink(CheckpointBuilder& builder, TableId table, PageLoader& loader)
      : builder_(builder), loader_(loader), pages_{table} {}

  void set_writes_new_run(bool writes_new_run) { writes_new_run_ = writes_new_run; }
  void begin_relocation() { written_ = &pages_.relocated; }
  TablePages finish_table() { return std::move(pages_); }

  PageReference write_page(std::string_view bytes, PageLifetime lifetime) override {
    FSTORE_CHECK(is_valid_page(bytes));
    const PagePointer page = CachedPage::create({builder_.next_page_id_++, compute_hash(bytes)}, bytes);
    loader_.pin_page(page);
    // The next checkpoints read short-lived pages again to merge them.
    builder_.context_.fetcher.get_cache().insert_page(
        page, lifetime == PageLifetime::kShort ? PageCache::Admission::kProtected : PageCache::Admission::kProbation);
    const StoredPage stored = builder_.packs_.encode_page(bytes);
    if (stored.saved_bytes > 0) record_rare_branch("page compressed");
    return written_->emplace_back(append_page(page->get_key(), stored, lifetime));
  }

  void release_page(const PageReference& reference) override {
    builder_.release_pack_bytes(reference.pack, reference.length);
    pages_.obsolete.push_back(reference.key);
  }

  PageReference move_page(const PageReference& reference, PageLifetime lifetime) override {
    const std::optional<StoredPage> page = builder_.sparse_packs_.find_stored_page(reference);
    if (!page) return reference;
    record_rare_branch("page relocated");
    builder_.release_pack_bytes(reference.pack, reference.length);
    return append_page(reference.key, *page, lifetime);
  }

 private:
  PageReference append_page(const PageKey& key, const StoredPage& page, PageLifetime lifetime) {
    PackGroup group = lifetime == PageLifetime::kLong ? PackGroup::kLongLived : PackGroup::kMediumLived;
    if (writes_new_run_) group = PackGroup::kShortLived;
    const PageReference reference = builder_.packs_.append_page(pages_.table, key, page, group);
    PackUsage& usage = builder_.edit_pack_usage(reference.pack);
    usage.total_bytes += reference.length;
    usage.live_bytes += reference.length;
    return reference;
  }

  CheckpointBuilder& builder_;
  PageLoader& loader_;
  TablePages pages_;
  std::vector<PageReference>* written_ = &pages_.updated;
  bool writes_new_run_ = false;
};

// Writes the pages of one table.
class CheckpointBuilder::TableWriter {
 public:
  TableWriter(CheckpointBuilder& builder, TableId table)
      : builder_(builder),
        table_(table),
        loader_(builder.take_loader(table)),
        sink_(builder, table, loader_),
        step_sink_(builder, table, loader_),
        reservation_(builder.fetch_budget_) {}

  Task<> add_rows(TableDescriptor& descriptor) {
    std::vector<Row> rows = collect_table_rows(builder_.memtables_, table_);
    if (rows.empty()) co_return;
    co_await builder_.packs_.wait_for_capacity();
    if (try_merge_rows(descriptor, rows)) co_return;
    // One damaged page neither stops the checkpoints of the whole database nor lets the runs of its table accumulate:
    // the runs from the newest unreadable one on are left as they are. The update of no runs needs no input.
    for (auto end = descriptor.runs.end();; --end) {
      TableUpdate update({descriptor.base, {descriptor.runs.begin(), end}}, rows, builder_.page_list_.layout, loader_,
                         TableUpdate::Scope::kRunsOnly);
      if (!co_await load_inputs(loader_, [&] { return update.load_inputs(); })) {
        record_rare_branch("run written because a page is unreadable");
        continue;
      }
      co_await builder_.packs_.wait_for_capacity();
      sink_.set_writes_new_run(update.get_kept_run_count() >= kOldRunCount);
      std::vector<Tree> runs = update.write_pages(sink_).runs;
      sink_.set_writes_new_run(false);
      runs.insert(runs.end(), end, descriptor.runs.end());
      descriptor.runs = std::move(runs);
      co_return;
    }
  }

  Task<> write_merge_step(TableDescriptor& descriptor, MergeBacklog& backlog) {
    const std::unique_ptr<MergeBacklog::Step> step = backlog.take_loaded_step(table_, descriptor);
    if (!step) co_return;
    // Only interior pages that were relocated since the step was loaded can be missing. The backlog then loads it
    // again.
    if (!co_await load_inputs(step->loader, [&] { return step->merge.load_inputs(descriptor); })) co_return;
    co_await builder_.packs_.wait_for_capacity();
    step->merge.write_pages(descriptor, step_sink_);
    const MergeProgress& progress = step->merge.get_progress();
    if (progress.row_count == 0) co_return backlog.finish_oldest_run(table_);
    record_rare_branch("merge in several steps");
    backlog.set_progress(table_, progress);
  }

  Task<> relocate_pages(TableDescriptor& descriptor, const RelocatedPages& pages) {
    sink_.begin_relocation();
    TableRelocation relocation(descriptor, pages, loader_);
    if (!co_await load_inputs(loader_, [&] { return relocation.load_inputs(); })) co_return;
    co_await builder_.packs_.wait_for_capacity();
    descriptor = relocation.write_pages(sink_);
  }

  void append_page_lists(std::vector<TablePages>& tables) {
    tables.push_back(sink_.finish_table());
    if (TablePages step = step_sink_.finish_table(); !step.updated.empty() || !step.obsolete.empty()) {
      tables.push_back(std::move(step));
    }
  }

 private:
  // Merges `rows` and all runs into the base if that is due, its inputs are in memory, and they are within the budget.
  bool try_merge_rows(TableDescriptor& descriptor, const std::vector<Row>& rows) {
    const TableLayout& layout = builder_.page_list_.layout;
    PageLoader loader(builder_.context_.fetcher, PageLoader::Mode::kBackground);
    TableUpdate update(descriptor, rows, layout, loader);
    if (!update.merges_into_base()) return false;
    const size_t run_bytes = count_run_bytes(descriptor);
    const size_t proportional_bytes = kProportionalInputFactor * (update.get_new_row_bytes() + run_bytes);
    const size_t max_bytes = std::min(proportional_bytes + builder_.merge_budget_bytes_,
                                      kMaxMergePackCount * builder_.packs_.get_pack_bytes());
    // A large backlog is not read again in every checkpoint.
    const bool has_large_backlog =
        run_bytes > kProportionalInputFactor * (update.get_new_row_bytes() + layout.merge_threshold_bytes);
    if (has_large_backlog || !update.load_inputs(max_bytes)) {
      record_rare_branch("merge deferred");
      return false;
    }
    const size_t excess_bytes = std::max(update.get_base_input_bytes(), proportional_bytes) - proportional_bytes;
    builder_.merge_budget_bytes_ -= std::min(builder_.merge_budget_bytes_, excess_bytes);
    descriptor = update.write_pages(sink_);
    return true;
  }

  // Fetches pages until `try_load` returns true. Returns false if a page is unreadable.
  Task<bool> load_inputs(PageLoader& loader, absl::AnyInvocable<bool()> try_load) {
    while (!try_load()) {
      const auto is_failing = [&](const PageReference& page) { return builder_.is_pack_failing(page.pack); };
      if (std::ranges::any_of(loader.get_missing_pages(), is_failing)) {
        loader.forget_missing_pages();
        co_return false;
      }
      co_await reservation_.reserve_bytes(loader.get_missing_bytes());
      if (!co_await builder_.fetch_missing_pages(loader)) co_return false;
    }
    co_return true;
  }

  CheckpointBuilder& builder_;
  TableId table_;
  PageLoader loader_;
  TableSink sink_;
  TableSink step_sink_;
  FetchBudget::Reservation reservation_;
};

CheckpointBuilder::CheckpointBuilder(const CheckpointContext& context, const TableLayout& layout, Catalog& catalog,
                                     PackWriter& packs, uint64_t& next_page_id,
                                     std::vector<std::shared_ptr<const Memtable>> memtables, SparsePacks sparse_packs,
                                     const BackgroundWork& background)
    : context_(context),
      catalog_(catalog),
      packs_(packs),
      next_page_id_(next_page_id),
      memtables_(std::move(memtables)),
      sparse_packs_(std::move(sparse_packs)),
      backlog_(background.backlog),
      reader_(background.reader),
      recount_(background.recount),
      fetch_budget_(kFetchBudgetPackCount * packs.get_pack_bytes()),
      merge_budget_bytes_(kMergeBudgetPackCount * packs.get_pack_bytes()),
      page_list_{layout} {}

absl::btree_set<TableId> CheckpointBuilder::list_affected_tables(
    std::span<const std::shared_ptr<const Memtable>> memtables, const SparsePacks& sparse_packs,
    const MergeBacklog* backlog) {
  absl::btree_set<TableId> tables;
  for (const auto& memtable : memtables) {
    tables.insert(memtable->get_written_tables().begin(), memtable->get_written_tables().end());
    for (const auto* change = memtable->get_newest_schema_change(); change != nullptr; change = change->previous) {
      tables.insert(change->operation.table);
    }
  }
  for (const auto& [table, pages] : sparse_packs.pages) tables.insert(table);
  if (backlog != nullptr) {
    for (const TableId table : backlog->list_loaded_tables()) tables.insert(table);
  }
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
  const auto tables = list_affected_tables(memtables_, sparse_packs_, backlog_);
  Pacer pacer(tables.size(), pacing_period);
  for (const TableId table : tables) {
    if (pacer.count_step()) co_await pacer.end_slice();
    if (!catalog_.tables.contains(table)) continue;
    co_await tasks.wait_for_task_count(kMaxConcurrentTableCount);
    co_await packs_.wait_for_capacity();
    tasks.spawn(write_table(table));
  }
  co_await tasks.join();
  co_return Output{extract_manifest(), std::move(page_list_), std::move(old_pack_usages_), has_release_failed_};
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
      changed_tables_.insert(operation->table);
      catalog_.apply_table_change(*operation);
    }
  }
}

PageLoader CheckpointBuilder::take_loader(TableId table) {
  auto entry = sparse_packs_.loaders.extract(table);
  return entry ? std::move(entry.mapped()) : PageLoader(context_.fetcher, PageLoader::Mode::kBackground);
}

Task<> CheckpointBuilder::write_table(TableId table) {
  TableWriter writer(*this, table);
  TableDescriptor descriptor = catalog_.tables.at(table).descriptor;
  const Tree oldest_run = descriptor.runs.empty() ? Tree() : descriptor.runs.back();
  co_await writer.add_rows(descriptor);
  if (backlog_ != nullptr) {
    if (descriptor.runs.empty() || descriptor.runs.back() != oldest_run) backlog_->remove_table(table);
    co_await writer.write_merge_step(descriptor, *backlog_);
  }
  if (const auto pages = sparse_packs_.pages.find(table); pages != sparse_packs_.pages.end()) {
    co_await writer.relocate_pages(descriptor, pages->second);
  }

  if (TableDescriptor& stored = catalog_.tables.at(table).descriptor; stored != descriptor) {
    stored = std::move(descriptor);
    changed_tables_.insert(table);
    writer.append_page_lists(page_list_.tables);
  }
}

Task<bool> CheckpointBuilder::fetch_missing_pages(PageLoader& loader) {
  const std::vector<PageReference> pages = loader.take_missing_pages();
  const TimePoint retry_deadline = get_current_time() + kInputReadTimeout;
  const auto reserved_mib = static_cast<int64_t>(fetch_budget_.get_reserved_bytes() / kMiB);
  for (Backoff backoff; get_current_time() < retry_deadline; co_await backoff.sleep()) {
    for (const PageReference& page : pages) loader.note_missing_page(page);
    const Status status = co_await loader.fetch_missing_pages(retry_deadline + reserved_mib * kReadTimeoutPerMiB);
    if (status) co_return true;
    context_.errors.report_error("writing a checkpoint", status.error());
    if (!is_transient_read_error(status.error())) co_return false;
  }
  if (reader_ != nullptr) reader_->report_failed_read(pages);
  co_return false;
}

Task<> CheckpointBuilder::release_dropped_subtrees() {
  std::vector<Subtree>& unreleased = catalog_.unreleased_subtrees;
  const auto stack_begin =
      unreleased.begin() + static_cast<ptrdiff_t>(recount_ != nullptr ? recount_->get_subtree_count() : 0);
  std::vector<Subtree> stack(stack_begin, unreleased.end());
  unreleased.erase(stack_begin, unreleased.end());
  if (const auto byte_counts = recount_ != nullptr ? recount_->take_result() : std::nullopt) {
    for (const auto& [pack, byte_count] : *byte_counts) release_pack_bytes(pack, byte_count);
    unreleased.clear();
  }

  std::ranges::partition(stack, [](const Subtree& subtree) { return subtree.level > 0; });
  const size_t batch_count = 1 + stack.size() / (kReleasedSubtreeDivisor * kMaxReleasedSubtreeCount);
  std::vector<Subtree> unreadable;
  TablePages pages{kNoTable};
  for (size_t index = 0; unreadable.empty() && (index < batch_count || stack.size() > kMaxUnreleasedSubtreeCount);
       ++index) {
    co_await release_subtree_batch(stack, unreadable, pages);
  }
  has_release_failed_ = !unreadable.empty();
  // What cannot be released now goes to the bottom, so that an unreadable page does not block the others.
  unreleased.insert(unreleased.end(), unreadable.begin(), unreadable.end());
  unreleased.insert(unreleased.end(), stack.begin(), stack.end());
  if (!pages.obsolete.empty()) page_list_.tables.push_back(std::move(pages));
}

// Only interior pages are read: a reference to a leaf already has its pack and length.
Task<> CheckpointBuilder::release_subtree_batch(std::vector<Subtree>& stack, std::vector<Subtree>& unreadable,
                                                TablePages& pages) {
  PageLoader loader(context_.fetcher, PageLoader::Mode::kBackground);
  size_t budget = kMaxReleasedSubtreeCount;
  for (bool can_fetch = true, is_fetched = false;; can_fetch = false) {
    std::vector<Subtree> missing;
    while (!stack.empty() && (budget > 0 || stack.back().level == 0)) {
      const Subtree root = stack.back();
      stack.pop_back();
      walk_tree({root}, [&](const TreeNode& node) {
        if (!node.is_leaf() && budget == 0) {
          stack.push_back(node.subtree);
          return PageView();
        }
        const PageReference& reference = node.subtree.page;
        const PageView page = node.is_leaf() ? PageView() : loader.peek_page(reference);
        if (!node.is_leaf()) --budget;
        if (node.is_leaf() || page) {
          release_pack_bytes(reference.pack, reference.length);
          pages.obsolete.push_back(reference.key);
        } else {
          (is_pack_failing(reference.pack) ? unreadable : missing).push_back(node.subtree);
        }
        return page;
      });
    }
    std::vector<Subtree>& target = can_fetch || is_fetched ? stack : unreadable;
    target.insert(can_fetch ? target.end() : target.begin(), missing.begin(), missing.end());
    if (missing.empty() || !can_fetch) break;
    budget += missing.size();
    for (const Subtree& subtree : missing) loader.note_missing_page(subtree.page);
    is_fetched = co_await fetch_missing_pages(loader);
  }
}

PackUsage& CheckpointBuilder::edit_pack_usage(PackId pack) {
  PackUsage& usage = catalog_.packs.try_emplace(pack, PackUsage{pack}).first->second;
  if (changed_packs_.insert(pack).second) old_pack_usages_.push_back(usage);
  return usage;
}

void CheckpointBuilder::release_pack_bytes(PackId pack, uint32_t byte_count) {
  PackUsage& usage = edit_pack_usage(pack);
  // An importer's counts are in the log for good, so a wrong one must not stop every future primary.
  FSTORE_CHECK(usage.live_bytes >= byte_count || is_import_pack(pack));
  usage.live_bytes -= std::min(usage.live_bytes, byte_count);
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
