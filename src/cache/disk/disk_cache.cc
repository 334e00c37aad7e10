#include "cache/disk/disk_cache.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

namespace fstore {
namespace {

using Lifetime = CachedPage::Lifetime;

// A read that would wait longer is a miss. It is far above the store's latency, because sending a fast disk's backlog
// to the store costs more CPU than it saves.
constexpr Duration kMaxWaitTime = 400ms;
constexpr Duration kMaxBackgroundWaitTime = 2s;
constexpr size_t kMaxRequestsPerThread = 16384;
constexpr int kMeanRequestCount = 32;
// Indexed by Urgency, so that a scan cannot keep hot pages off the disk.
constexpr std::array<size_t, 3> kMaxOfferedBytes = {12 * kMiB, 24 * kMiB, 32 * kMiB};
// A write starts at this size or after this time.
constexpr size_t kWriteBytes = kMiB;
constexpr Duration kWriteDelay = 100ms;
constexpr Duration kOpenRetryInterval = 200ms;
constexpr Duration kPauseAfterError = 1s;
constexpr Duration kGrowthRetryInterval = 1min;  // After the file system was full.
constexpr Duration kWarningInterval = 1min;

PagePointer copy_unwritten_page(const CachedPage& page, const PageReference& reference, Lifetime lifetime) {
  return verify_page(page.get_bytes(), reference) ? CachedPage::create(reference.key, page.get_bytes(), lifetime)
                                                  : nullptr;
}

}  // namespace

DiskCache::DiskCache(DiskCacheOptions options)
    : options_(std::move(options)),
      block_count_(
          std::min(options_.capacity_bytes / (kDiskBlockBytes + BlockDirectory::kSlotBytes), kMaxDiskBlockCount)) {
  FSTORE_CHECK(block_count_ > 0 && options_.write_bytes_per_second > 0);
  for (ReadThread& thread : client_read_threads_) thread.loop.start_thread("disk-read");
  for (ReadThread& thread : background_read_threads_) thread.loop.start_thread("disk-background");
  writer_thread_ = std::jthread([this](const std::stop_token& stop) { run_writer(stop); });
}

DiskCache::~DiskCache() {
  for (ReadThread& thread : client_read_threads_) thread.loop.stop();
  for (ReadThread& thread : background_read_threads_) thread.loop.stop();
}

Duration DiskCache::ReadThread::estimate_wait_time(TimePoint now) const {
  const Duration running_time = now - std::min(now, request_start_time.load());
  return running_time + static_cast<int64_t>(request_count.load()) * std::max(mean_request_time.load(), Duration(1));
}

bool DiskCache::contains_page(const PageKey& key) const {
  return static_cast<bool>(index_.try_find_page(hash_value(key), /*marks_used=*/false));
}

PagePointer DiskCache::try_read_page(const PageReference& reference) {
  const DiskLookup lookup = index_.try_find_page(hash_value(reference.key), /*marks_used=*/true);
  PagePointer page;
  if (lookup.unwritten_page) page = copy_unwritten_page(*lookup.unwritten_page, reference, Lifetime::kTransient);
  // A failure is left to read_pages(), which reports it.
  if (lookup.location) {
    page = CachedPage::create(
        reference.key, reference.get_plain_length(), Lifetime::kTransient, [&](std::span<char> bytes) {
          return files_->try_read_page(*lookup.location, bytes) && verify_page({bytes.data(), bytes.size()}, reference);
        });
  }
  if (page) ++hit_count_;
  return page;
}

Future<std::vector<PagePointer>> DiskCache::read_pages(std::vector<PageReference> references, Priority priority) {
  std::span<ReadThread> threads = client_read_threads_;
  if (priority == Priority::kBackground) threads = background_read_threads_;
  const TimePoint now = BootClock::now();
  ReadThread& thread =
      *std::ranges::min_element(threads, {}, [&](const ReadThread& other) { return other.estimate_wait_time(now); });
  const Duration max_wait_time = priority == Priority::kBackground ? kMaxBackgroundWaitTime : kMaxWaitTime;
  if (!is_open_ || thread.request_count >= kMaxRequestsPerThread || thread.estimate_wait_time(now) > max_wait_time) {
    return make_ready_future(std::vector<PagePointer>(references.size()));
  }
  ++thread.request_count;
  Promise<std::vector<PagePointer>> promise;
  thread.loop.post([this, &thread, references = std::move(references), promise]() mutable {
    thread.request_start_time = BootClock::now();
    std::vector<PagePointer> pages = read_pages_blocking(references);
    const Duration request_time = BootClock::now() - thread.request_start_time.exchange(kNoDeadline);
    const Duration mean_time = thread.mean_request_time;
    thread.mean_request_time = mean_time + (request_time - mean_time) / kMeanRequestCount;
    --thread.request_count;
    promise.set_value(std::move(pages));
  });
  return promise.get_future();
}

std::vector<PagePointer> DiskCache::read_pages_blocking(std::span<const PageReference> references) {
  // The device works on all pages of the request at once.
  for (size_t index = 1; index < references.size(); ++index) {
    if (const auto location = index_.find_page(hash_value(references[index].key))) files_->prefetch_page(*location);
  }
  std::vector<PagePointer> pages;
  for (const PageReference& reference : references) {
    if (pages.emplace_back(read_page_blocking(reference))) ++hit_count_;
  }
  return pages;
}

PagePointer DiskCache::read_page_blocking(const PageReference& reference) {
  const uint64_t key_hash = hash_value(reference.key);
  DiskLookup lookup = index_.try_find_page(key_hash, /*marks_used=*/true);
  while (const std::optional<DiskLocation> location = lookup.location) {
    Status status;
    PagePointer page =
        CachedPage::create(reference.key, location->length, Lifetime::kCached, [&](std::span<char> bytes) {
          status = files_->read_page(*location, bytes);
          if (status) status = verify_page({bytes.data(), bytes.size()}, reference);
          return status.has_value();
        });
    if (page) return page;
    // It is no error if the writer reused the block during the read.
    lookup = index_.try_find_page(key_hash, /*marks_used=*/true);
    if (lookup.location && lookup.location->is_at(location->block_index, location->offset)) {
      index_.erase_page(key_hash);
      report_error(status.error());
      return nullptr;
    }
  }
  return lookup.unwritten_page ? copy_unwritten_page(*lookup.unwritten_page, reference, Lifetime::kCached) : nullptr;
}

bool DiskCache::offer_page(const PagePointer& page, Urgency urgency) {
  const uint64_t key_hash = hash_value(page->get_key());
  const size_t length = page->get_bytes().size();
  if (!is_open_ || length >= kDiskBlockBytes || index_.try_find_page(key_hash, urgency == Urgency::kHigh)) return true;
  const std::lock_guard lock(mutex_);
  if (offered_bytes_ + length > kMaxOfferedBytes[static_cast<size_t>(urgency)]) return false;
  if (!index_.add_unwritten_page(key_hash, page)) return true;
  offered_pages_.push_back(page);
  offered_bytes_ += length;
  if (offered_bytes_ >= kWriteBytes) offered_.notify_one();
  return true;
}

SecondaryCacheStatistics DiskCache::get_statistics() const {
  return {.capacity_bytes = is_open_ ? block_count_ * kDiskBlockBytes : 0,
          .used_bytes = index_.get_live_bytes(),
          .hit_count = hit_count_,
          .written_bytes = written_bytes_,
          .error_count = error_count_};
}

void DiskCache::run_writer(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "disk-write");
  // Exceeding RLIMIT_FSIZE must fail the write, not end the process.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGXFSZ);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  for (; !stop.stop_requested(); pause_writer(kOpenRetryInterval, stop)) {
    Result<CacheFiles> files = CacheFiles::open_files(options_.directory, block_count_);
    if (!files) {
      report_error(files.error());
      is_loading_ = false;
      continue;
    }
    const TimePoint start_time = BootClock::now();
    files_ = std::make_unique<CacheFiles>(std::move(*files));
    is_open_ = true;
    BlockWriter writer(*files_, index_, block_count_);
    is_loading_ = false;
    spdlog::info("disk cache {}: indexed {} MiB in {} ms", options_.directory.string(), index_.get_live_bytes() / kMiB,
                 to_milliseconds(BootClock::now() - start_time));
    return write_offered_pages(writer, stop);
  }
}

void DiskCache::write_offered_pages(BlockWriter& writer, const std::stop_token& stop) {
  using Seconds = std::chrono::duration<double>;
  const auto rate = static_cast<double>(options_.write_bytes_per_second);
  const auto max_budget_bytes = static_cast<double>(options_.capacity_bytes);
  double budget_bytes = max_budget_bytes;
  TimePoint budget_time = BootClock::now();
  TimePoint error_time = kDistantPast;
  while (!stop.stop_requested()) {
    std::vector<PagePointer> pages = take_offered_pages(stop);
    const Status status = writer.write_pages(pages);
    for (const PagePointer& page : std::exchange(pages, {})) index_.remove_unwritten_page(hash_value(page->get_key()));
    const TimePoint now = BootClock::now();
    const uint64_t new_bytes = writer.get_written_bytes() - written_bytes_.exchange(writer.get_written_bytes());
    budget_bytes += rate * Seconds(now - std::exchange(budget_time, now)).count();
    budget_bytes = std::min(budget_bytes, max_budget_bytes) - static_cast<double>(new_bytes);
    if (budget_bytes < 0) pause_writer(std::chrono::ceil<Duration>(Seconds(-budget_bytes / rate)), stop);
    if (!status) {
      report_error(status.error());
      error_time = now;
      pause_writer(kPauseAfterError, stop);
    } else if (now - error_time > kGrowthRetryInterval) {
      writer.restore_block_count();
    }
  }
}

std::vector<PagePointer> DiskCache::take_offered_pages(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  offered_.wait_for(lock, stop, kWriteDelay, [&] { return offered_bytes_ >= kWriteBytes; });
  offered_bytes_ = 0;
  return std::exchange(offered_pages_, {});
}

void DiskCache::pause_writer(Duration duration, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  offered_.wait_for(lock, stop, duration, [] { return false; });
}

void DiskCache::report_error(const Error& error) {
  ++error_count_;
  const TimePoint now = BootClock::now();
  if (now - last_warning_time_.load() < kWarningInterval) return;
  last_warning_time_ = now;
  spdlog::warn("disk cache {}: {}; the store is used instead", options_.directory.string(), error.message);
}

}  // namespace fstore
