#include "cluster/checkpoint/purge_work.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// While a checkpoint is stalled, the clients of older requests have timed out.
constexpr size_t kMaxRequestCount = 64;
constexpr size_t kMaxAddedPackCount = 64;
// A merge gets the first at its start, and saves up to the second, so it pauses that long after the last request.
constexpr double kInitialAllowanceSeconds = 1;
constexpr double kMaxAllowanceSeconds = 3;
constexpr uint64_t kMaxBytesPerSecond = uint64_t{1} << 40;
// Without a request for this long, a merge releases its runs.
constexpr Duration kAbandonedMergeTimeout = 30s;

}  // namespace

void PurgeWork::add_request(PurgeRequest request, Promise<PurgeReply> reply) {
  if (requests_.size() == kMaxRequestCount) requests_.pop_front();
  requests_.emplace_back(std::move(request), std::move(reply));
}

bool PurgeWork::answer_requests(GarbageCollector& collector) {
  const bool has_requests = !requests_.empty();
  for (auto& [request, reply] : std::exchange(requests_, {})) reply.set_value(answer_request(request, collector));
  cancel_abandoned_merges();
  return has_requests;
}

void PurgeWork::cancel_abandoned_merges() {
  Manifest cancelled;
  std::erase_if(merges_, [&, now = get_current_time()](const auto& element) {
    const auto& [table, merge] = element;
    if (merge.is_finished || !backlog_.is_merge_forced(table) ||
        now - merge.reply_time.value_or(now) < kAbandonedMergeTimeout)
      return false;
    backlog_.cancel_forced_merge(table);
    if (std::optional<CatalogEntry> entry = tables_.find_entry(table)) cancelled.tables.push_back(std::move(*entry));
    return true;
  });
  if (!cancelled.tables.empty()) backlog_.apply_manifest(cancelled);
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
      const TimePoint now = get_current_time();
      const double seconds =
          merge.reply_time ? std::chrono::duration<double>(now - *merge.reply_time).count() : kInitialAllowanceSeconds;
      merge.reply_time = now;
      // A request without a rate must also refill the allowance that an earlier purge has exhausted.
      const auto rate = static_cast<double>(
          request.bytes_per_second == 0 ? kMaxBytesPerSecond : std::min(request.bytes_per_second, kMaxBytesPerSecond));
      backlog_.add_allowance(table, static_cast<uint64_t>(rate * std::min(seconds, kMaxAllowanceSeconds)),
                             static_cast<uint64_t>(rate * kMaxAllowanceSeconds));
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
