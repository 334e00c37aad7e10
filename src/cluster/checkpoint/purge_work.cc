#include "cluster/checkpoint/purge_work.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// While a checkpoint is stalled, the clients of older requests have timed out.
constexpr size_t kMaxRequestCount = 64;
constexpr size_t kMaxAddedPackCount = 64;

}  // namespace

void PurgeWork::add_request(PurgeRequest request, Promise<PurgeReply> reply) {
  if (requests_.size() == kMaxRequestCount) requests_.pop_front();
  requests_.emplace_back(std::move(request), std::move(reply));
}

bool PurgeWork::answer_requests(GarbageCollector& collector) {
  if (requests_.empty()) return false;
  for (auto& [request, reply] : std::exchange(requests_, {})) reply.set_value(answer_request(request, collector));
  return true;
}

std::vector<bool> PurgeWork::answer_request(const PurgeRequest& request, GarbageCollector& collector) {
  std::vector<bool> is_finished(request.takes_ids() ? request.ids.size() : 1);
  if (request.checkpoint_id > root_.checkpoint.id) return is_finished;  // This primary is deposed.
  if (request.step == PurgeStep::kMerge) return force_merges(request);
  if (request.step == PurgeStep::kCatalog) {
    raise_min_retained_id(request.checkpoint_id);
    collector.release_log_evidence();
    if (!needs_checkpoint()) collector.request_pack_listing();
    return {!needs_checkpoint()};
  }
  for (size_t index = 0; index < request.ids.size(); ++index) {
    is_finished[index] = !catalog_.packs.contains(request.ids[index]);
    if (!is_finished[index]) packs_.insert(request.ids[index]);
  }
  return is_finished;
}

std::vector<bool> PurgeWork::force_merges(const PurgeRequest& request) {
  std::vector<bool> is_finished;
  Manifest unfinished;
  for (const TableId table : request.ids) {
    std::optional<CatalogEntry> entry = tables_.find_entry(table);
    ForcedMerge& merge = merges_[table];
    if (entry && merge.checkpoint_id < request.checkpoint_id) {
      merge = {.checkpoint_id = root_.checkpoint.id};
      backlog_.set_forced_run_count(table, entry->descriptor.runs.size());
    }
    if (entry && !merge.is_finished && backlog_.is_merge_forced(table)) {
      record_rare_branch("merge forced by a purge");
      unfinished.tables.push_back(std::move(*entry));
    } else {
      merges_.erase(table);
    }
    is_finished.push_back(!merges_.contains(table));
  }
  backlog_.apply_manifest(unfinished);
  return is_finished;
}

void PurgeWork::note_finished_merge(TableId table) {
  if (const auto merge = merges_.find(table); merge != merges_.end()) merge->second.is_finished = true;
}

void PurgeWork::add_packs(std::vector<PackUsage>& batch, const std::set<PackId>& excluded_packs, size_t max_bytes) {
  std::erase_if(packs_, [&](PackId pack) { return !catalog_.packs.contains(pack); });
  size_t batch_bytes = 0;
  for (const PackUsage& usage : batch) batch_bytes += usage.total_bytes;
  const size_t max_pack_count = batch.size() + kMaxAddedPackCount;
  for (const PackId pack : packs_) {
    if (excluded_packs.contains(pack) || std::ranges::count(batch, pack, &PackUsage::pack) > 0) continue;
    record_rare_branch("pack rewritten for a purge");
    batch_bytes += batch.emplace_back(catalog_.packs.at(pack)).total_bytes;
    if (batch_bytes >= max_bytes || batch.size() == max_pack_count) break;
  }
}

}  // namespace fstore
