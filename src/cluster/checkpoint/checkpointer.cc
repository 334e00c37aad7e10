#include "cluster/checkpoint/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/table/merge_policy.h"
#include "engine/table/table_relocation.h"
#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// A full catalog is written once the manifests since the last one have as many entries, so its cost is proportional
// to the changes. The upper limit bounds the requests of a cold start, and rises for catalogs whose size dominates it.
constexpr uint64_t kMinManifestChainLength = 8;
constexpr uint64_t kMaxManifestChainLength = 128;
constexpr uint64_t kCatalogEntriesPerManifest = 1024;
constexpr size_t kMaxShardUploadCount = 4;
constexpr size_t kMaxLoadingTableCount = 128;
constexpr Duration kFullStorePollInterval = 1s;  // A refused PUT is repeated within it.
// By then the collector has deleted everything that earlier checkpoints released.
constexpr int kFullStoreRetentionCount = 2;
// Longer than an adoption waits for pages.
constexpr Duration kAdoptionTimeout = 25s;
// A verification of the stored catalog is followed by this multiple of its duration, within these limits.
constexpr int kVerificationPauseFactor = 100;
constexpr Duration kMinVerificationPause = 25s;
constexpr Duration kMaxVerificationPause = 5min;
// The store has an outage if it completes no upload of a checkpoint, or none of the log, for this long.
constexpr Duration kMinOutageDuration = 1500ms;
constexpr Duration kOutagePollInterval = 50ms;

}  // namespace

Checkpointer::Checkpointer(const CheckpointContext& context, const CheckpointOptions& options, StoredRoot root,
                           uint64_t first_page_id, std::shared_ptr<CheckpointFeedback> feedback)
    : context_(context),
      options_(options),
      root_(std::move(root)),
      packs_(context.store, context.errors, make_pack_id(root_.root.term, 0), options.pack_bytes, first_page_id),
      reader_(context.fetcher, context.store),
      backlog_(context, options_, reader_, packs_, feedback->tenant_sizes.get_tenant_rule()),
      feedback_(std::move(feedback)),
      catch_up_(options.interval, get_current_time()) {}

void Checkpointer::submit_purge_request(PurgeRequest request, Promise<PurgeReply> reply) {
  purge_.add_request(std::move(request), std::move(reply));
  context_.engine.get_checkpoint_signal().notify_all();  // For wait_for_work().
}

Task<> Checkpointer::run() {
  backlog_.start();
  co_await load_catalog();
  verification_time_ = get_current_time() + kMinVerificationPause;
  GarbageCollector collector(context_, options_.retention, root_.root, catalog_,
                             co_await recover_held_packs(context_.store, root_.root, catalog_, context_.errors));
  collector.set_pause_predicate([this] { return recount_.is_running(); });
  HistoryKeeper history(context_, options_, root_, catalog_.leases, collector);
  while (true) {
    if (is_reclaiming_) {
      start_reading_sparse_packs();
      if (sparse_packs_) co_await sparse_packs_->wait_until_ready(kNoDeadline);
    }
    Memtables memtables;
    if (!is_reclaiming_) memtables = co_await wait_for_work(collector);
    const Status status = co_await publish_checkpoint(std::move(memtables), collector, history);
    if (status) continue;
    record_rare_branch("deposed primary failed to publish a checkpoint");
    co_return spdlog::info("checkpoint {} was not published: {}", catalog_.checkpoint.id, status.error().message);
  }
}

Task<> Checkpointer::load_catalog() {
  std::set<TableId> overdue_tables;  // In any of the manifests.
  for (Backoff backoff;; co_await backoff.sleep()) {
    catalog_ = {};
    tables_ = {};
    feedback_->tenant_sizes.clear_tenants();
    const Status status = co_await visit_catalog_manifests(context_.store, root_.root, [&](Manifest manifest) {
      update_tables(manifest);
      for (const CatalogEntry& entry : manifest.tables) {
        if (is_merge_overdue(entry.descriptor, options_.layout)) overdue_tables.insert(entry.id);
      }
      manifest.tables.clear();
      catalog_.apply_manifest(std::move(manifest));
    });
    if (status) break;
    context_.errors.report_error("reading the catalog", status.error());
  }
  pack_selector_ = std::make_unique<PackSelector>(catalog_, options_.pack_bytes);
  entry_count_since_full_catalog_ = tables_.get_table_count() / 2;  // Unknown; this only times the next one.
  Manifest overdue;
  for (const TableId table : overdue_tables) {
    if (std::optional<CatalogEntry> entry = tables_.find_entry(table)) overdue.tables.push_back(std::move(*entry));
  }
  update_backlog(overdue);
  feedback_->tenant_sizes.mark_complete();  // Last, because the sequencer infers that the first credits are granted.
}

void Checkpointer::update_tables(const Manifest& manifest) {
  feedback_->tenant_sizes.apply_manifest(manifest, tables_,
                                         [&](TableId table) { return backlog_.get_copied_bytes(table); });
  tables_.apply_manifest(manifest, *context_.engine.get_snapshot());
}

void Checkpointer::update_backlog(const Manifest& manifest) {
  backlog_.apply_manifest(manifest);
  Manifest forced;
  for (const TableId table : feedback_->tenant_sizes.list_tables_to_merge()) {
    std::optional<CatalogEntry> entry = backlog_.is_merge_forced(table) ? std::nullopt : tables_.find_entry(table);
    if (!entry) continue;
    purge_.note_finished_merge(table);
    backlog_.set_forced_run_count(table, entry->descriptor.runs.size());
    forced.tables.push_back(std::move(*entry));
  }
  if (!forced.tables.empty()) backlog_.apply_manifest(forced);
  grant_credits();
}

void Checkpointer::grant_credits() {
  if (catch_up_.is_catching_up()) backlog_.tolerate_backlog();
  grant_time_ = get_current_time();
  feedback_->credits.replace_credits(backlog_.compute_credits(), options_.layout.merge_threshold_bytes, grant_time_);
}

// Runs during a checkpoint. No merge is installed in an outage, or before the long checkpoints after it have ended, so
// waiting for one would only stop the writes. The overlay limit still bounds them.
Task<> Checkpointer::renew_credits_during_outage() {
  Position stored_position = 0;
  for (TimePoint log_progress_time = get_current_time();; co_await sleep_for(kOutagePollInterval)) {
    const TimePoint now = get_current_time();
    const Position previous_position = std::exchange(stored_position, context_.engine.get_stored_position());
    if (stored_position != previous_position || stored_position >= context_.engine.get_snapshot()->point.position)
      log_progress_time = now;
    const std::optional<UploadStall> stall = context_.errors.find_upload_stall();
    if (std::max(now - log_progress_time, stall ? stall->duration : Duration()) >= kMinOutageDuration) {
      catch_up_.note_outage();
      backlog_.note_outage();
    }
    if (catch_up_.is_catching_up() && now - grant_time_ >= std::min(options_.interval, kMaxMergeStepDelay)) {
      record_rare_branch("credits renewed without a checkpoint");
      grant_credits();
    }
  }
}

// While no writes arrive, a checkpoint is written only to finish merging and reclaiming space.
Task<Checkpointer::Memtables> Checkpointer::wait_for_work(GarbageCollector& collector) {
  Signal& published = context_.engine.get_checkpoint_signal();
  while (true) {
    tables_.share_handles(*context_.engine.get_snapshot());
    supersede_unadopted_manifests();
    start_reading_sparse_packs();
    const Duration idle_period = 2 * std::min(options_.interval, options_.retention);
    // While writes arrive, a step waits for their next cut. Otherwise it keeps the same pace.
    const Duration step_delay = std::min(had_log_ ? idle_period : idle_period / 2, kMaxMergeStepDelay);
    const auto get_idle_time = [&, start_time = get_current_time()] {
      const bool is_idle = backlog_.is_empty() && purge_.is_idle();
      return start_time + (is_idle ? idle_period : step_delay);
    };
    do {
      const uint64_t generation = published.get_generation();
      if (purge_.answer_requests(collector)) start_reading_sparse_packs();
      if (Memtables memtables = find_new_memtables(); !memtables.empty()) co_return memtables;
      co_await published.wait_for_change(generation, get_idle_time());
    } while (get_current_time() < get_idle_time());
    // An unadopted manifest is left to supersede_unadopted_manifests().
    if (get_current_time() >= verification_time_ &&
        context_.engine.get_snapshot()->checkpoint.id == root_.root.checkpoint.id) {
      tasks_.spawn(verify_stored_catalog());
    }
    if ((sparse_packs_ && sparse_packs_->is_ready()) || !catalog_.unreleased_subtrees.empty() ||
        !backlog_.list_staged_tables().empty() || purge_.needs_checkpoint()) {
      co_return find_new_memtables();
    }
    update_backlog({});  // A table that has turned out to be unreadable loses its limit.
  }
}

// If the store has lost a manifest, no node can start or free its overlay before a later full catalog replaces it.
void Checkpointer::supersede_unadopted_manifests() {
  if (context_.engine.get_snapshot()->checkpoint.id >= awaited_checkpoint_id_) {
    awaited_checkpoint_id_ = root_.root.checkpoint.id;
    adoption_deadline_ = get_current_time() + kAdoptionTimeout;
  } else if (get_current_time() >= adoption_deadline_) {
    record_rare_branch("full catalog requested because a checkpoint is not adopted");
    purge_.raise_min_retained_id(root_.root.checkpoint.id + 1);
    adoption_deadline_ = get_current_time() + kAdoptionTimeout;
  }
}

// Running nodes do not read an adopted manifest again, and with few writes no full catalog replaces a damaged one.
Task<> Checkpointer::verify_stored_catalog() {
  verification_time_ = kNoDeadline;
  const TimePoint start_time = get_current_time();
  const Root root = root_.root;
  const Status status = co_await visit_catalog_manifests(context_.store, root, [](const Manifest& /*manifest*/) {});
  const TimePoint now = get_current_time();
  // An outage is no damage.
  if (!status && co_await context_.store.get_object({std::string(kRootKey)}) &&
      root.catalog_checkpoint_id == root_.root.catalog_checkpoint_id) {
    context_.errors.report_error("verifying the catalog", status.error());
    purge_.raise_min_retained_id(root_.root.checkpoint.id + 1);
  }
  verification_time_ =
      now + std::clamp(kVerificationPauseFactor * (now - start_time), kMinVerificationPause, kMaxVerificationPause);
}

Checkpointer::Memtables Checkpointer::find_new_memtables() const {
  const std::shared_ptr<const Snapshot> snapshot = context_.engine.get_snapshot();
  // After a successor's checkpoint, the memtables no longer continue this catalog.
  if (snapshot->checkpoint.id > catalog_.checkpoint.id) return {};
  Memtables memtables = snapshot->get_frozen_memtables(catalog_.checkpoint.point.next_slot.sequence, UINT64_MAX);
  if (!memtables.empty() && feedback_->stored_cuts.is_skipped(memtables.back()->get_end().next_slot.sequence))
    return {};
  return memtables;
}

void Checkpointer::start_reading_sparse_packs(const SparsePacks& current_batch) {
  const TimePoint now = get_current_time();
  pack_history_.emplace_back(now, packs_.get_next_pack());
  while (pack_history_.size() > 1 && pack_history_[1].first <= now - options_.retention / 2) pack_history_.pop_front();
  if (sparse_packs_) return;
  if (now - unreadable_packs_reset_time_ > options_.retention) {
    purge_.cancel_pack_requests(std::exchange(unreadable_packs_, {}));
    unreadable_packs_reset_time_ = now;
  }
  std::set<PackId> excluded_packs = unreadable_packs_;
  for (const auto& [id, pack] : current_batch.packs) excluded_packs.insert(id);
  std::vector<SparsePack> packs = current_batch.remainder;
  std::erase_if(packs, [&](const SparsePack& pack) { return !catalog_.packs.contains(pack.usage.pack); });
  for (const SparsePack& pack : packs) excluded_packs.insert(pack.usage.pack);
  std::vector<PackUsage> chosen =
      pack_selector_->choose_packs(pack_history_.front().second, excluded_packs, written_pack_count_);
  // A full store has no space for the pages of dense packs.
  if (!is_reclaiming_) purge_.add_packs(chosen, excluded_packs, kMinRewrittenPackCount * options_.pack_bytes);
  // The remainder counts towards the number of packs that a batch holds.
  for (auto usage = chosen.begin(); packs.size() < chosen.size(); ++usage)
    packs.push_back({*usage, purge_.is_pack_requested(usage->pack)});
  if (!packs.empty()) sparse_packs_ = tasks_.spawn(load_sparse_packs(std::move(packs)));
}

// Relocation rewrites the parent of each page, and on large tables few pages share one. Whatever is not loaded here,
// the checkpoint fetches itself.
Task<SparsePacks> Checkpointer::load_sparse_packs(std::vector<SparsePack> packs) {
  const size_t max_plain_bytes =
      std::max(kMinRewrittenPackCount, options_.max_rewritten_pack_count) * options_.pack_bytes;
  SparsePacks sparse_packs =
      co_await read_sparse_packs(context_, reader_, tables_, std::move(packs), max_plain_bytes, unreadable_packs_);
  FetchBudget budget(kFetchBudgetPackCount * options_.pack_bytes);
  TaskGroup tasks;
  Pacer pacer(sparse_packs.pages.size(), {});
  for (const auto& [table, pages] : sparse_packs.pages) {
    if (pacer.count_step()) co_await pacer.end_slice();
    co_await tasks.wait_for_task_count(kMaxLoadingTableCount - 1);
    tasks.spawn(load_ancestors(table, sparse_packs, budget));
  }
  co_await tasks.join();
  std::erase_if(sparse_packs.pages, [](const auto& entry) { return entry.second.pages.empty(); });
  co_return sparse_packs;
}

Task<> Checkpointer::load_ancestors(TableId table, SparsePacks& sparse_packs, FetchBudget& budget) {
  std::optional<CatalogEntry> entry = tables_.find_entry(table);
  if (!entry) co_return;
  PageLoader loader(context_.fetcher, PageLoader::Mode::kBackground);
  RelocatedPages& pages = sparse_packs.pages.at(table);
  TableRelocation relocation(std::move(entry->descriptor), pages, context_.fetcher, loader, options_.pack_bytes);
  FetchBudget::Reservation reservation(budget);
  while (!relocation.load_inputs()) {
    PageLoader& search_loader = relocation.get_search_loader();
    co_await reservation.reserve_bytes(search_loader.get_missing_bytes());
    if (!co_await reader_.fetch_missing_pages(search_loader)) co_return;
  }
  pages = relocation.take_live_pages();
  if (!pages.pages.empty()) sparse_packs.loaders.emplace(table, std::move(loader));
}

Task<Status> Checkpointer::publish_checkpoint(Memtables memtables, GarbageCollector& collector,
                                              HistoryKeeper& history) {
  const TimePoint start_time = get_current_time();
  TaskGroup renewal;
  renewal.spawn(renew_credits_during_outage());
  packs_.set_page_compression(options_.compresses_pages);
  SparsePacks sparse_packs;
  if (sparse_packs_ && sparse_packs_->is_ready()) {
    sparse_packs = sparse_packs_->take_value();
    sparse_packs_.reset();
    // When checkpoints follow each other without a pause, a read that starts after this one misses the next.
    start_reading_sparse_packs(sparse_packs);
  }
  const PackId first_pack = packs_.get_next_pack();
  had_log_ = !memtables.empty();
  const bool only_relocates =
      !had_log_ && backlog_.list_staged_tables().empty() && catalog_.unreleased_subtrees.empty() && purge_.is_idle();
  std::vector<PackId> rewritten_packs;
  for (const auto& [id, pack] : sparse_packs.packs) {
    if (pack.is_complete()) rewritten_packs.push_back(id);
  }
  const bool reclaims_space = !sparse_packs.packs.empty() || !catalog_.unreleased_subtrees.empty();
  const bool is_part_of_one_pack = rewritten_packs.empty() && !sparse_packs.packs.empty();
  std::unique_ptr<CheckpointBuilder> builder = create_builder(std::move(memtables), std::move(sparse_packs));
  TaskGroup build;
  Future<CheckpointBuilder::Output> built = build.spawn(build_checkpoint(*builder));
  if (!co_await wait_for_packs(built)) {
    build.cancel_all();
    abandon_checkpoint(*builder, first_pack, collector);
    co_return Status();
  }
  builder.reset();  // It holds the memtables.
  CheckpointBuilder::Output output = built.take_value();
  pack_selector_->record_checkpoint(only_relocates && !output.manifest.packs.empty());
  // What is still live in these packs lies below an unreadable page. They must not displace the other candidates.
  for (const PackId pack : rewritten_packs) {
    if (catalog_.packs.contains(pack)) unreadable_packs_.insert(pack);
  }
  if (!had_log_ && output.manifest.packs.empty() && (is_reclaiming_ || !purge_.needs_checkpoint())) {
    record_rare_branch("checkpoint omitted because it reclaims nothing");
    update_background_work(output);
    catalog_.checkpoint = root_.root.checkpoint;
    if (!is_part_of_one_pack) is_reclaiming_ = false;  // Otherwise its live pages are in a later batch.
    co_return Status();
  }

  output.manifest.position_gaps = context_.engine.get_snapshot()->position_gaps->list_gaps(
      root_.root.checkpoint.point.position, catalog_.checkpoint.point.position);
  for (const PositionGap& gap : output.manifest.position_gaps) catalog_.position_gaps.add_gap(gap);
  // Before the manifest, which is evidence of the log up to its cut.
  const BatchCursor floor_batch = co_await feedback_->stored_cuts.wait_until_stored(
      catalog_.checkpoint.point.next_slot.sequence, root_.root.floor_batch);
  Root root = root_.root;
  root.floor_batch = floor_batch;
  root.checkpoint = catalog_.checkpoint;
  root.checkpoint_terms.push_back(root.term);
  const CheckpointName name{root.term, root.checkpoint.id};
  if (full_catalog_ && full_catalog_->is_ready()) {
    const FullCatalog full_catalog = full_catalog_->take_value();
    full_catalog_.reset();
    root.catalog_checkpoint_id = full_catalog.checkpoint_id;
    root.catalog_shard_count = full_catalog.shard_count;
    output.manifest.completed_catalog = full_catalog;
  }
  TaskGroup uploads;
  start_upload(get_manifest_key(name), encode_object(output.manifest), uploads);
  start_upload(get_page_list_key(name), encode_object(output.pages), uploads);
  update_background_work(output);  // It overlaps with the uploads.

  const size_t retained_count =
      std::max(std::min(options_.min_retained_manifest_count, root.checkpoint.id - purge_.get_min_retained_id() + 1),
               root.checkpoint.id - root.catalog_checkpoint_id + 1);
  if (std::vector<Term>& terms = root.checkpoint_terms; terms.size() > retained_count) {
    terms.erase(terms.begin(), terms.end() - static_cast<ptrdiff_t>(retained_count));
  }
  co_await uploads.join();
  written_pack_count_ = std::min<size_t>(packs_.get_next_pack() - first_pack, options_.max_rewritten_pack_count);

  FSTORE_CO_RETURN_IF_ERROR(
      co_await history.publish_checkpoint(std::move(root), output.manifest, packs_.get_next_pack()));
  if (reclaims_space) feedback_->reclamation_time = get_current_time();
  context_.engine.get_background_times().checkpoint.record_duration(get_current_time() - start_time);

  entry_count_since_full_catalog_ += output.manifest.tables.size() + output.manifest.dropped_tables.size() +
                                     output.manifest.packs.size() + output.manifest.unreleased_subtrees.size();
  if (!full_catalog_ && is_full_catalog_due()) {
    entry_count_since_full_catalog_ = 0;
    full_catalog_ = tasks_.spawn(write_full_catalog(name, tables_, catalog_));
  }
  co_return Status();
}

std::unique_ptr<CheckpointBuilder> Checkpointer::create_builder(Memtables memtables, SparsePacks sparse_packs) {
  MergeBacklog* backlog = is_reclaiming_ ? nullptr : &backlog_;
  for (const TableId table : CheckpointBuilder::list_affected_tables(memtables, sparse_packs, backlog)) {
    if (std::optional<CatalogEntry> entry = tables_.find_entry(table)) {
      catalog_.tables.emplace_hint(catalog_.tables.end(), table, std::move(*entry));
    }
  }
  return std::make_unique<CheckpointBuilder>(context_, options_.layout, catalog_, packs_, std::move(memtables),
                                             std::move(sparse_packs),
                                             CheckpointBuilder::BackgroundWork{backlog, &reader_, &recount_});
}

Task<CheckpointBuilder::Output> Checkpointer::build_checkpoint(CheckpointBuilder& builder) {
  CheckpointBuilder::Output output = co_await builder.build_checkpoint(pacing_.start_run());
  catalog_.tables.clear();
  pack_selector_->replace_packs(output.old_pack_usages, output.manifest.packs);
  // Before the manifest is sent: after that its name is taken, and the checkpoint cannot be abandoned.
  co_await packs_.flush_packs();
  co_return output;
}

// Background reads follow the new descriptors, so their pages must be durable.
void Checkpointer::update_background_work(const CheckpointBuilder::Output& output) {
  update_tables(output.manifest);
  update_backlog(output.manifest);
  if (had_log_) catch_up_.note_checkpoint(get_current_time());
  recount_.note_checkpoint(catalog_, tables_, output.has_release_failed);
}

// Returns false if the store stays full for so long that the collector cannot have more space to free.
Task<bool> Checkpointer::wait_for_packs(Future<CheckpointBuilder::Output>& built) const {
  for (TimePoint space_time = get_current_time(); !built.is_ready();) {
    const TimePoint now = get_current_time();
    if (now - context_.errors.get_last_store_full_time() > kFullStorePollInterval) space_time = now;
    if (now - space_time > kFullStorePollInterval + kFullStoreRetentionCount * options_.retention) co_return false;
    co_await built.wait_until_ready(now + kFullStorePollInterval);
  }
  co_return true;
}

// The space of its packs goes to checkpoints without log, which are small and release the garbage in sparse packs.
// The catalog is restored in memory, because the store may have lost a manifest that only this node can replace.
void Checkpointer::abandon_checkpoint(CheckpointBuilder& builder, PackId first_pack, GarbageCollector& collector) {
  record_rare_branch("checkpoint abandoned because the store is full");
  spdlog::warn("checkpoint {} does not fit into the store: rewriting sparse packs first", root_.root.checkpoint.id + 1);
  packs_.discard_packs();
  collector.note_abandoned_packs(first_pack, packs_.get_next_pack());
  sparse_packs_.reset();
  written_pack_count_ = 0;
  is_reclaiming_ = true;
  builder.roll_back_catalog();
  pack_selector_ = std::make_unique<PackSelector>(catalog_, options_.pack_bytes);
  backlog_.clear_tables();
  recount_.cancel_recount();
  catch_up_.note_outage();  // The merges have lost their progress.
  purge_.restart_merges();
  Manifest overdue;
  for (TableId first_table = 0;;) {
    std::vector<CatalogEntry> entries = tables_.list_entries(first_table, options_.catalog_shard_entry_count);
    if (entries.empty()) break;
    first_table = entries.back().id + 1;
    for (CatalogEntry& entry : entries) {
      if (is_merge_overdue(entry.descriptor, options_.layout)) overdue.tables.push_back(std::move(entry));
    }
  }
  update_backlog(overdue);
}

bool Checkpointer::is_full_catalog_due() const {
  const uint64_t chain_length = root_.root.checkpoint.id - root_.root.catalog_checkpoint_id;
  const size_t entry_count = tables_.get_table_count() + catalog_.packs.size() + catalog_.unreleased_subtrees.size();
  return root_.root.catalog_checkpoint_id < purge_.get_min_retained_id() ||
         chain_length >= std::max(kMaxManifestChainLength, entry_count / kCatalogEntriesPerManifest) ||
         (chain_length >= kMinManifestChainLength && entry_count_since_full_catalog_ >= entry_count);
}

// Runs beside the following checkpoints, one shard at a time, and delays none of them. The first root after it has
// finished names it; until then, roots retain every checkpoint since the previous full catalog, and so this one.
Task<FullCatalog> Checkpointer::write_full_catalog(CheckpointName name, CatalogTables tables, Catalog catalog) {
  TaskGroup uploads;
  uint32_t shard_count = 0;
  const auto get_next_key = [&] { return get_catalog_shard_key(name, shard_count++); };
  Manifest shard{.checkpoint = catalog.checkpoint,
                 .tables = tables.list_entries(0, options_.catalog_shard_entry_count)};
  while (shard.tables.size() == options_.catalog_shard_entry_count) {
    co_await upload_shard(get_next_key(), shard, uploads);
    shard.tables = tables.list_entries(shard.tables.back().id + 1, options_.catalog_shard_entry_count);
  }
  for (const CatalogEntry& entry : shard.tables) catalog.tables[entry.id] = entry;
  for (const Manifest& last_shard : catalog.split_into_shards(options_.catalog_shard_entry_count)) {
    co_await upload_shard(get_next_key(), last_shard, uploads);
  }
  co_await uploads.join();
  co_return FullCatalog{name.id, shard_count};
}

Task<> Checkpointer::upload_shard(std::string key, const Manifest& shard, TaskGroup& uploads) {
  start_upload(std::move(key), encode_object(shard), uploads);
  co_await uploads.wait_for_task_count(kMaxShardUploadCount - 1);
  co_await yield_to_executor();
}

void Checkpointer::start_upload(std::string key, std::string bytes, TaskGroup& uploads) {
  uploads.spawn(write_object(context_.store, std::move(key), share_bytes(std::move(bytes)), context_.errors));
}

}  // namespace fstore
