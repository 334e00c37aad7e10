#include "cluster/checkpoint/checkpoint_builder.h"

#include <algorithm>
#include <iterator>

#include "engine/table/table_relocation.h"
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
// In units of a pack: the base pages that one merge may read.
constexpr size_t kMaxMergePackCount = 4;
// Also in packs: the pages that are built but not yet in one.
constexpr size_t kMaxStagedPackCount = 4;
// A checkpoint is late while it is this far behind its pacing.
constexpr Duration kMaxPacingDelay = 50ms;
// Of each table, for PackGroup::kMediumLived.
constexpr size_t kOldRunCount = 2;

}  // namespace

class CheckpointBuilder::TableSink final : public PackSink {
 public:
  TableSink(CheckpointBuilder& builder, TableId table, PageLoader& loader)
      : builder_(builder), loader_(loader), pages_{table} {}

  void set_writes_new_run(bool writes_new_run) { writes_new_run_ = writes_new_run; }
  void begin_relocation() { written_ = &pages_.relocated; }
  void set_source_runs(RunRange runs) { pages_.source_runs = runs; }
  TablePages finish_table() { return std::move(pages_); }

  PageReference write_page(std::string_view bytes, PageLifetime lifetime) override {
    FSTORE_CHECK(is_valid_page(bytes));
    const PagePointer page = CachedPage::create({builder_.packs_.allocate_page_id(), compute_hash(bytes)}, bytes);
    loader_.pin_page(page);
    // The next checkpoints read short-lived pages again to merge them.
    builder_.context_.fetcher.get_cache().insert_page(
        page, lifetime == PageLifetime::kShort ? PageCache::Admission::kProtected : PageCache::Admission::kProbation);
    return append_page(page->get_key(), builder_.packs_.encode_page(bytes), lifetime);
  }

  PageReference append_page(const PageKey& key, const StoredPage& page, PageLifetime lifetime) override {
    return written_->emplace_back(append_to_pack(key, page, lifetime));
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
    return append_to_pack(reference.key, *page, lifetime);
  }

 private:
  PageReference append_to_pack(const PageKey& key, const StoredPage& page, PageLifetime lifetime) {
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
        reservation_(builder.fetch_budget_) {}

  Task<> add_rows(TableDescriptor& descriptor, bool is_late) {
    const auto run_count = static_cast<uint32_t>(descriptor.runs.size());
    const auto flush = std::make_shared<TableFlush>(
        builder_.flush_inputs_, table_, descriptor,
        builder_.backlog_ != nullptr ? builder_.backlog_->get_reserved_run_count(table_) : 0, builder_.context_.fetcher,
        builder_.packs_.create_staged_pages());
    if (is_late) flush->defer_merge();
    // One damaged page neither stops the checkpoints of the whole database nor lets the runs of its table accumulate:
    // the runs from the newest unreadable one on are left as they are.
    while (true) {
      Future<bool> is_staged = builder_.flush_queue_.submit_flush(flush);
      if (co_await is_staged) break;
      if (co_await fetch_inputs(flush->get_loader())) continue;
      record_rare_branch("run written because a page is unreadable");
      flush->reserve_next_run();
    }
    co_await builder_.packs_.wait_for_capacity();
    sink_.set_source_runs({static_cast<uint32_t>(flush->get_reserved_run_count()), run_count});
    sink_.set_writes_new_run(flush->get_kept_run_count() >= kOldRunCount);
    descriptor = flush->install_pages(sink_);
    sink_.set_writes_new_run(false);
    builder_.flush_queue_.release_staged_bytes(*flush);
  }

  void install_merge_steps(TableDescriptor& descriptor, MergeBacklog& backlog) {
    while (true) {
      TableSink sink(builder_, table_, loader_);
      const std::optional<RunRange> source_runs = backlog.install_step(table_, descriptor, sink);
      if (!source_runs) return;
      sink.set_source_runs(*source_runs);
      step_pages_.push_back(sink.finish_table());
    }
  }

  Task<> relocate_pages(TableDescriptor& descriptor, RelocatedPages pages) {
    sink_.begin_relocation();
    TableRelocation relocation(descriptor, std::move(pages), builder_.context_.fetcher, loader_,
                               builder_.packs_.get_pack_bytes());
    while (!relocation.load_inputs()) {
      if (!co_await fetch_inputs(relocation.get_search_loader())) co_return;
    }
    co_await builder_.packs_.wait_for_capacity();
    descriptor = relocation.write_pages(sink_);
    if (builder_.backlog_ != nullptr) builder_.backlog_->note_moves(table_, relocation.get_moves());
  }

  void append_page_lists(std::vector<TablePages>& tables) {
    tables.push_back(sink_.finish_table());
    std::ranges::move(step_pages_, std::back_inserter(tables));
  }

 private:
  // Returns false if a page is unreadable.
  Task<bool> fetch_inputs(PageLoader& loader) {
    const auto is_failing = [&](const PageReference& page) { return builder_.is_pack_failing(page.pack); };
    if (std::ranges::any_of(loader.get_missing_pages(), is_failing)) {
      loader.forget_missing_pages();
      co_return false;
    }
    co_await reservation_.reserve_bytes(loader.get_missing_bytes());
    co_return co_await builder_.fetch_missing_pages(loader);
  }

  CheckpointBuilder& builder_;
  TableId table_;
  PageLoader loader_;
  TableSink sink_;
  std::vector<TablePages> step_pages_;
  FetchBudget::Reservation reservation_;
};

CheckpointBuilder::CheckpointBuilder(const CheckpointContext& context, const TableLayout& layout, Catalog& catalog,
                                     PackWriter& packs, std::vector<std::shared_ptr<const Memtable>> memtables,
                                     SparsePacks sparse_packs, const BackgroundWork& background)
    : context_(context),
      catalog_(catalog),
      old_catalog_{.checkpoint = catalog.checkpoint,
                   .unreleased_subtrees = catalog.unreleased_subtrees,
                   .leases = catalog.leases,
                   .log_time_ms = catalog.log_time_ms},
      packs_(packs),
      flush_inputs_(std::make_shared<FlushInputs>(
          std::move(memtables), layout, kMaxMergePackCount * packs.get_pack_bytes(),
          background.backlog != nullptr ? background.backlog->get_flush_budget_bytes() : 0)),
      sparse_packs_(std::move(sparse_packs)),
      backlog_(background.backlog),
      reader_(background.reader),
      recount_(background.recount),
      fetch_budget_(kFetchBudgetPackCount * packs.get_pack_bytes()),
      flush_queue_(context.workers.flush, kMaxStagedPackCount * packs.get_pack_bytes()),
      page_list_{layout} {
  page_list_.layout.format = kNewestStoredFormat;
}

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
    for (const TableId table : backlog->list_staged_tables()) tables.insert(table);
  }
  return tables;
}

Task<CheckpointBuilder::Output> CheckpointBuilder::build_checkpoint(Duration pacing_period) {
  for (const auto& memtable : flush_inputs_->memtables) {
    apply_schema_changes(*memtable);
    catalog_.checkpoint.point = memtable->get_end();
    catalog_.log_time_ms = std::max(catalog_.log_time_ms, memtable->get_log_time_ms());
  }
  ++catalog_.checkpoint.id;

  TaskGroup tasks;
  tasks.spawn(release_dropped_subtrees());
  const auto tables = list_affected_tables(flush_inputs_->memtables, sparse_packs_, backlog_);
  Pacer pacer(tables.size(), pacing_period);
  TimePoint due_time = get_current_time();
  for (const TableId table : tables) {
    due_time += pacing_period / static_cast<int64_t>(tables.size());
    if (pacer.count_step()) co_await pacer.end_slice();
    if (!catalog_.tables.contains(table)) continue;
    co_await tasks.wait_for_task_count(kMaxConcurrentTableCount);
    co_await packs_.wait_for_capacity();
    tasks.spawn(write_table(table, get_current_time() > due_time + kMaxPacingDelay));
  }
  co_await tasks.join();
  if (backlog_ != nullptr) backlog_->add_flush_input_bytes(flush_inputs_->merge_input_bytes);
  co_return Output{extract_manifest(), std::move(page_list_), old_pack_usages_, has_release_failed_};
}

void CheckpointBuilder::roll_back_catalog() {
  old_catalog_.packs = std::move(catalog_.packs);
  old_catalog_.position_gaps = std::move(catalog_.position_gaps);
  catalog_ = std::move(old_catalog_);
  for (const PackUsage& usage : old_pack_usages_) {
    if (usage.live_bytes == 0) {
      catalog_.packs.erase(usage.pack);
    } else {
      catalog_.packs.insert_or_assign(usage.pack, usage);
    }
  }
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

Task<> CheckpointBuilder::write_table(TableId table, bool is_late) {
  TableWriter writer(*this, table);
  TableDescriptor descriptor = catalog_.tables.at(table).descriptor;
  co_await writer.add_rows(descriptor, is_late);
  if (backlog_ != nullptr) writer.install_merge_steps(descriptor, *backlog_);
  if (const auto pages = sparse_packs_.pages.find(table); pages != sparse_packs_.pages.end()) {
    co_await writer.relocate_pages(descriptor, std::move(pages->second));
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
                    .leases = std::move(changed_leases_),
                    .log_time_ms = catalog_.log_time_ms};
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
