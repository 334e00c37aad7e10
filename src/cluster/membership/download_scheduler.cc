#include "cluster/membership/download_scheduler.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr size_t kMaxSourceCount = 65536;
constexpr Duration kMinUrgentTimeout = 500ms;
constexpr Duration kMinBackfillTimeout = 5s;
// A late download adds the first to a member's score, and a timely one subtracts 1. A store's ordinary tail stays below
// the second.
constexpr int kLatenessIncrement = 3;
constexpr int kMinSlowScore = 4;
constexpr int kMaxLatenessScore = 12;

bool has_urgent_request(const auto& waiters) {
  return std::ranges::any_of(waiters, [](const auto& waiter) { return waiter.request.is_urgent; });
}

}  // namespace

void DownloadScheduler::add_request(const std::string& zone, MemberId member, const DownloadRequest& request,
                                    TimePoint now) {
  const Key key{zone, request.pack};
  lateness_scores_.try_emplace(member);
  if (const auto source = sources_.find(key); source != sources_.end() && !request.needs_store &&
                                              source->second != member && source->second != request.failed_source) {
    return send_reply_(member, {request.pack, source->second});
  }
  const auto entry = transfers_.try_emplace(key).first;
  Transfer& transfer = entry->second;
  if (transfer.downloader == member) return send_reply_(member, {request.pack, 0});
  if (std::ranges::count(transfer.waiters, member, &Waiter::member) == 0) transfer.waiters.push_back({member, request});
  schedule_transfer(entry, now);
  start_queued_downloads(now);
}

void DownloadScheduler::record_report(const std::string& zone, MemberId member, const DownloadReport& report,
                                      TimePoint now) {
  const Key key{zone, report.pack};
  const bool is_downloaded = report.progress == DownloadReport::Progress::kDownloaded;
  const bool is_readable = report.progress == DownloadReport::Progress::kReadable;
  if (is_downloaded && probe_deadlines_.erase({member, report.pack}) > 0) record_lateness(member, false);
  const auto entry = transfers_.find(key);
  const bool is_downloader = entry != transfers_.end() && entry->second.downloader == member;
  if (!is_downloader && is_slow(member)) return;
  if (is_readable) record_source(key, member);
  if (entry == transfers_.end()) return;
  Transfer& transfer = entry->second;
  if (is_downloader) {
    if (is_downloaded && transfer.is_downloading) {
      timer_.record_transfer(transfer.byte_count, now - transfer.grant_time);
      record_lateness(member, false);
      if (!transfer.is_urgent) budget_.record_download(now - transfer.grant_time);
    }
    end_download(transfer);
    if (!is_downloaded) transfer.downloader = 0;
  }
  std::erase_if(transfer.waiters, [&](const Waiter& waiter) {
    if (!is_readable || waiter.request.needs_store) return false;
    send_reply_(waiter.member, {report.pack, member});
    return true;
  });
  schedule_transfer(entry, now);
  start_queued_downloads(now);
}

void DownloadScheduler::remove_member(MemberId member, TimePoint now) {
  lateness_scores_.erase(member);
  std::erase_if(probe_deadlines_, [&](const auto& probe) { return probe.first.first == member; });
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    Transfer& transfer = entry->second;
    std::erase_if(transfer.waiters, [&](const Waiter& waiter) { return waiter.member == member; });
    if (transfer.downloader == member) {
      end_download(transfer);
      transfer.downloader = 0;
    }
    schedule_transfer(entry++, now);
  }
  start_queued_downloads(now);
}

void DownloadScheduler::advance_time(TimePoint now) {
  std::erase_if(probe_deadlines_, [&](const auto& probe) {
    if (now > probe.second) record_lateness(probe.first.first, true);
    return now > probe.second;
  });
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    Transfer& transfer = entry->second;
    if (transfer.downloader != 0 && now - transfer.grant_time > get_timeout(transfer)) abandon_download(transfer, now);
    schedule_transfer(entry++, now);
  }
  start_queued_downloads(now);
}

// If the second downloader of a pack is late too, the store is probably what is slow.
Duration DownloadScheduler::get_timeout(const Transfer& transfer) const {
  // A pack can be a backfill for a downloader that has just loaded the catalog, and new for a waiter.
  const bool is_urgent = transfer.is_urgent || has_urgent_request(transfer.waiters);
  return timer_.get_timeout(transfer.byte_count, is_urgent ? kMinUrgentTimeout : kMinBackfillTimeout) *
         (1 + 3 * transfer.timeout_count);
}

// The member goes on, and is still named as a source if it finishes first.
void DownloadScheduler::abandon_download(Transfer& transfer, TimePoint now) {
  record_rare_branch("slow download reassigned");
  ++transfer.timeout_count;
  record_lateness(std::exchange(transfer.downloader, 0), true);
  if (transfer.is_downloading) {
    timer_.record_transfer(transfer.byte_count, now - transfer.grant_time);
    if (!transfer.is_urgent) budget_.record_download(now - transfer.grant_time);
  }
  end_download(transfer);
}

void DownloadScheduler::record_lateness(MemberId member, bool is_late) {
  int& score = lateness_scores_[member];
  score = std::clamp(score + (is_late ? kLatenessIncrement : -1), 0, kMaxLatenessScore);
}

// If more than one member and than an eighth of them are late, the store is slow, and they must go on sharing.
bool DownloadScheduler::is_slow(MemberId member) const {
  const auto is_late = [](const auto& entry) { return entry.second >= kMinSlowScore; };
  const auto entry = lateness_scores_.find(member);
  return entry != lateness_scores_.end() && is_late(*entry) &&
         std::ranges::count_if(lateness_scores_, is_late) <= std::max<ptrdiff_t>(std::ssize(lateness_scores_) / 8, 1);
}

// Erases a transfer that has ended.
void DownloadScheduler::schedule_transfer(Transfers::iterator entry, TimePoint now) {
  Transfer& transfer = entry->second;
  if (transfer.downloader != 0) return;
  if (transfer.waiters.empty()) {
    transfers_.erase(entry);
  } else if (has_urgent_request(transfer.waiters)) {
    transfer.is_urgent = true;
    grant_download(entry, now);
  } else if (!std::exchange(transfer.is_queued, true)) {
    transfer.is_urgent = false;
    queue_.push_back(entry->first);
  }
}

void DownloadScheduler::start_queued_downloads(TimePoint now) {
  budget_.update_limit(backfill_count_, !queue_.empty() && backfill_count_ >= budget_.get_download_limit(), now);
  for (; !queue_.empty() && backfill_count_ < budget_.get_download_limit(); queue_.pop_front()) {
    const auto entry = transfers_.find(queue_.front());
    if (entry != transfers_.end() && entry->second.is_queued) grant_download(entry, now);
  }
  budget_.update_limit(backfill_count_, !queue_.empty(), now);
}

// Erases the transfer if only slow members wait.
void DownloadScheduler::grant_download(Transfers::iterator entry, TimePoint now) {
  Transfer& transfer = entry->second;
  transfer.byte_count = transfer.waiters.front().request.byte_count;
  const PackId pack = entry->first.second;
  const auto waiter =
      std::ranges::find_if(transfer.waiters, [&](const Waiter& other) { return !is_slow(other.member); });
  if (waiter == transfer.waiters.end()) {
    for (const Waiter& slow_waiter : transfer.waiters) {
      record_rare_branch("slow member downloads for itself");
      probe_deadlines_[{slow_waiter.member, pack}] = now + get_timeout(transfer);
      send_reply_(slow_waiter.member, {pack, 0});
    }
    transfers_.erase(entry);
    return;
  }
  transfer.downloader = waiter->member;
  transfer.waiters.erase(waiter);
  transfer.grant_time = now;
  transfer.is_downloading = true;
  transfer.is_queued = false;
  if (!transfer.is_urgent) ++backfill_count_;
  send_reply_(transfer.downloader, {pack, 0});
}

void DownloadScheduler::end_download(Transfer& transfer) {
  if (std::exchange(transfer.is_downloading, false) && !transfer.is_urgent) --backfill_count_;
}

void DownloadScheduler::record_source(const Key& key, MemberId member) {
  if (sources_.insert_or_assign(key, member).second) source_order_.push_back(key);
  if (source_order_.size() <= kMaxSourceCount) return;
  sources_.erase(source_order_.front());
  source_order_.pop_front();
}

}  // namespace fstore
