#pragma once

#include <gtest/gtest.h>

#include "cache/disk/disk_cache.h"
#include "cache/fetch/page_fetcher.h"
#include "storage/format/object_keys.h"
#include "support/memory_disk.h"
#include "support/memory_object_store.h"
#include "support/scheduler.h"
#include "support/test_pages.h"

namespace fstore {

// A disk cache between a fetcher and a bucket of packs, in virtual time. Pages are never served from memory.
class DiskFixture : public testing::Test {
 protected:
  // A pack of this many pages takes one block.
  static constexpr size_t kPagesPerBlock = 8;

  struct Process {
    explicit Process(DiskFixture& fixture)
        : executor(fixture.scheduler_.create_executor()),
          cache(fixture.options_, executor, fixture.disk_, fixture.fill_store_, errors, fixture.supplier_.get()),
          fetcher(executor, executor, fixture.read_store_, memory, {&cache.get_source()}) {}

    VirtualExecutor& executor;
    ErrorReporter errors;
    Reclaimer reclaimer;
    PageCache memory{kKiB, reclaimer};  // Smaller than a page.
    DiskCache cache;
    PageFetcher fetcher;
    TaskGroup reads;
  };

  DiskFixture() { spdlog::set_level(spdlog::level::err); }
  void TearDown() override { stop_process(); }

  PageFetcher& get_fetcher() { return process_->fetcher; }

  // The capacity whose data file has `block_count` blocks.
  static size_t get_capacity_bytes(size_t block_count) { return block_count * (kDiskBlockBytes + 64) + 64; }

  // Uploads a pack of distinct pages.
  PackUsage upload_pack(PackId pack, size_t block_count = 1) {
    std::string bytes;
    std::vector<PageReference>& references = pages_[pack] = {};
    while (references.size() < block_count * kPagesPerBlock || bytes.size() <= (block_count - 1) * kDiskBlockBytes) {
      const PagePointer page = make_page(++page_count_);
      references.push_back(make_reference(*page, pack, bytes.size()));
      bytes += page->get_bytes();
    }
    const auto byte_count = static_cast<uint32_t>(bytes.size());
    FSTORE_CHECK(round_up(byte_count, kDiskBlockBytes) == block_count * kDiskBlockBytes);
    FSTORE_CHECK(bucket_.put_object({get_pack_key(pack), std::make_shared<const std::string>(std::move(bytes))}));
    return {pack, byte_count, byte_count};
  }

  // Adds packs with the next ids, from 1, to the catalog that start_process() loads.
  void add_packs(size_t pack_count, size_t block_count = 1) {
    for (size_t index = 0; index < pack_count; ++index)
      catalog_.push_back(upload_pack(catalog_.size() + 1, block_count));
  }

  void start_process(uint64_t database_id = 1) {
    stop_process();
    process_ = std::make_unique<Process>(*this);
    get_cache().start(database_id);
    replace_catalog();
  }

  void replace_catalog() {
    const Executor::Scope scope(process_->executor);
    get_cache().replace_catalog(catalog_);
    finish_adoption();
  }

  void finish_adoption() {
    const Executor::Scope scope(process_->executor);
    get_cache().finish_adoption();
  }

  void start_and_fill(uint64_t database_id = 1) {
    start_process(database_id);
    ASSERT_TRUE(scheduler_.run_until([&] { return get_cache().is_filled(); }));
  }

  void stop_process() {
    if (!process_) return;
    const Executor::Scope scope(process_->executor);
    process_->executor.kill();
    process_.reset();
    disk_.close_files();
  }

  Future<Status> start_checkpoint(uint64_t base_checkpoint_id, std::vector<PackUsage> changes) {
    const Executor::Scope scope(process_->executor);
    return process_->reads.spawn(get_cache().add_checkpoints(base_checkpoint_id, std::move(changes)));
  }

  Status add_checkpoint(std::vector<PackUsage> changes) {
    Status status = scheduler_.wait_for_future(start_checkpoint(checkpoint_id_++, std::move(changes)));
    if (status) finish_adoption();
    return status;
  }

  // The result is true if every page arrived, and is the one that its reference names.
  Future<bool> start_read(std::vector<PageReference> references) {
    const Executor::Scope scope(process_->executor);
    return process_->reads.spawn(fetch_and_compare(std::move(references)));
  }

  // Returns the number of store requests that the read took.
  uint64_t read_pages(std::vector<PageReference> references) {
    const uint64_t request_count = get_store_read_count();
    EXPECT_TRUE(scheduler_.wait_for_future(start_read(std::move(references))));
    return get_store_read_count() - request_count;
  }

  uint64_t read_pack(PackId pack) { return read_pages(pages_.at(pack)); }

  uint64_t read_catalog_packs() {
    uint64_t request_count = 0;
    for (const PackUsage& usage : catalog_) request_count += read_pack(usage.pack);
    return request_count;
  }

  [[nodiscard]] bool wait_for_coverage(Duration timeout = Scheduler::kDefaultTimeout) {
    return scheduler_.run_until([&] { return get_statistics().get_coverage_percent() == 100; }, timeout);
  }

  DiskCache& get_cache() { return process_->cache; }
  DiskCacheStatistics get_statistics() { return get_cache().get_statistics(); }
  bool has_pack(PackId pack) { return get_cache().get_source().has_page(pages_.at(pack).front()); }
  std::string get_recent_error() { return process_->errors.get_recent_error(process_->executor.get_time()); }
  uint64_t get_download_count() { return fill_store_.get_request_count(StoreOperation::kGet); }
  uint64_t get_store_read_count() { return read_store_.get_request_count(StoreOperation::kGet); }

  Scheduler scheduler_;
  VirtualExecutor& environment_executor_ = scheduler_.create_executor();
  MemoryBucket bucket_{environment_executor_};
  MemoryObjectStore fill_store_{bucket_, 20ms};
  MemoryObjectStore read_store_{bucket_, 20ms};
  MemoryDisk disk_{environment_executor_};
  DiskCacheOptions options_;
  std::unique_ptr<PackSupplier> supplier_;  // Optional.
  std::vector<PackUsage> catalog_;
  std::map<PackId, std::vector<PageReference>> pages_;

 private:
  Task<bool> fetch_and_compare(std::vector<PageReference> references) {
    std::vector<PageRead> reads;
    reads.reserve(references.size());
    reads.reserve(references.size());
    for (const PageReference& reference : references) reads.push_back({reference});
    const FetchOptions options{.request = {Priority::kRead, get_current_time() + 5s},
                               .admission = PageCache::Admission::kNone};
    if (!co_await process_->fetcher.read_pages(reads, options)) co_return false;
    co_return std::ranges::all_of(reads, [](const PageRead& read) {
      return make_page(std::stoull(std::string(read.page->get_view().get_key(0))))->get_key() == read.reference.key;
    });
  }

  uint64_t page_count_ = 0;
  uint64_t checkpoint_id_ = 0;
  std::unique_ptr<Process> process_;
};

}  // namespace fstore
