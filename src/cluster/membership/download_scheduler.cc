#include "cluster/membership/download_scheduler.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr size_t kMaxSourceCount = 65536;
// A pack goes to the next member once its downloader has taken this multiple of the typical time, and the minimum.
constexpr int kTimeoutFactor = 4;
constexpr Duration kMinUrgentTimeout = 1s;
constexpr Duration kMinBackfillTimeout = 5s;
constexpr int kSmoothingDivisor = 8;

}  // namespace

void DownloadScheduler::add_request(const std::string& zone, MemberId member, const DownloadRequest& request,
                                    TimePoint now) {
  const Key key{zone, request.pack};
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
  const bool is_stored = report.progress == DownloadReport::Progress::kStored;
  if (is_stored) record_source(key, member);
  const auto entry = transfers_.find(key);
  if (entry == transfers_.end()) return;
  Transfer& transfer = entry->second;
  if (transfer.downloader == member) {
    const bool is_downloaded = report.progress == DownloadReport::Progress::kDownloaded;
    if (is_downloaded && transfer.is_downloading) {
      typical_download_time_ += (now - transfer.grant_time - typical_download_time_) / kSmoothingDivisor;
      if (!transfer.is_urgent) budget_.record_download(now - transfer.grant_time);
    }
    end_download(transfer);
    if (!is_downloaded) transfer.downloader = 0;
  }
  std::erase_if(transfer.waiters, [&](const Waiter& waiter) {
    if (!is_stored || waiter.request.needs_store) return false;
    send_reply_(waiter.member, {report.pack, member});
    return true;
  });
  schedule_transfer(entry, now);
  start_queued_downloads(now);
}

void DownloadScheduler::remove_member(MemberId member, TimePoint now) {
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
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    Transfer& transfer = entry->second;
    const Duration timeout =
        std::max(kTimeoutFactor * typical_download_time_, transfer.is_urgent ? kMinUrgentTimeout : kMinBackfillTimeout);
    if (transfer.downloader != 0 && now - transfer.grant_time > timeout) {
      record_rare_branch("slow download reassigned");
      // If the store is what is slow, the next downloader gets more time.
      typical_download_time_ += timeout / kSmoothingDivisor;
      if (transfer.is_downloading && !transfer.is_urgent) budget_.record_download(now - transfer.grant_time);
      end_download(transfer);
      transfer.downloader = 0;
    }
    schedule_transfer(entry++, now);
  }
  start_queued_downloads(now);
}

// Erases a transfer that has ended.
void DownloadScheduler::schedule_transfer(Transfers::iterator entry, TimePoint now) {
  Transfer& transfer = entry->second;
  if (transfer.downloader != 0) return;
  if (transfer.waiters.empty()) {
    transfers_.erase(entry);
  } else if (std::ranges::any_of(transfer.waiters, [](const Waiter& waiter) { return waiter.request.is_urgent; })) {
    transfer.is_urgent = true;
    grant_download(transfer, now);
  } else if (!std::exchange(transfer.is_queued, true)) {
    transfer.is_urgent = false;
    queue_.push_back(entry->first);
  }
}

void DownloadScheduler::start_queued_downloads(TimePoint now) {
  budget_.update_limit(backfill_count_, !queue_.empty() && backfill_count_ >= budget_.get_download_limit(), now);
  for (; !queue_.empty() && backfill_count_ < budget_.get_download_limit(); queue_.pop_front()) {
    const auto entry = transfers_.find(queue_.front());
    if (entry != transfers_.end() && entry->second.is_queued) grant_download(entry->second, now);
  }
  budget_.update_limit(backfill_count_, !queue_.empty(), now);
}

void DownloadScheduler::grant_download(Transfer& transfer, TimePoint now) {
  const Waiter waiter = transfer.waiters.front();
  transfer.waiters.pop_front();
  transfer.downloader = waiter.member;
  transfer.grant_time = now;
  transfer.is_downloading = true;
  transfer.is_queued = false;
  if (!transfer.is_urgent) ++backfill_count_;
  send_reply_(waiter.member, {waiter.request.pack, 0});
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
