#include "engine/prewarm/hot_page_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cache/memory/page_encoding.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr uint64_t kCapacityStepBytes = 16 * kMiB;
constexpr size_t kMemoryDivisor = 4;
constexpr uint64_t kDiskDivisor = 32;
constexpr size_t kReadsPerExecutor = 4;
constexpr Duration kChunkTimeout = 100ms;
constexpr Duration kDeletionCheckInterval = 1s;
constexpr size_t kChunksPerYield = 64;
// More than a chunk or a page needs besides the pages' bytes.
constexpr size_t kOverheadBytes = 48;

struct SavedPage {
  PageKey key;
  bool is_encoded = false;
  std::string_view bytes;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.key.id, self.key.checksum, self.is_encoded, self.bytes);
  }
};

// On the disk, its length precedes it.
struct Chunk {
  static constexpr ObjectType kType = ObjectType::kHotPages;
  uint64_t encoding_version = kPageEncodingVersion;
  uint64_t sequence = 0;
  std::vector<SavedPage> pages;

  static void visit_fields(auto& self, auto& archive) { archive(self.encoding_version, self.sequence, self.pages); }
};

struct ChunkRead final : DiskRead {
  explicit ChunkRead(size_t byte_count) : memory(allocate_aligned_buffer(DiskDevice::kMaxAlignment, byte_count)) {
    buffer = {memory.get(), byte_count};
  }
  void finish_read(int64_t result) override {
    bytes = {memory.get(), static_cast<size_t>(std::max<int64_t>(result, 0))};
    finished.notify_all();
  }

  AlignedBuffer memory;
  std::string_view bytes;
  Signal finished;
};

}  // namespace

uint64_t HotPageOptions::choose_capacity(size_t memory_bytes, uint64_t disk_cache_bytes) {
  const uint64_t byte_count = std::min(memory_bytes / kMemoryDivisor, disk_cache_bytes / kDiskDivisor);
  return byte_count / kCapacityStepBytes * kCapacityStepBytes;
}

HotPageFile::HotPageFile(DiskDevice& device, const HotPageOptions& options, PageCache& cache, Executor& helper)
    : device_(device),
      chunk_bytes_(options.chunk_bytes),
      cache_(cache),
      helper_(helper),
      chunk_pages_(options.capacity_bytes / chunk_bytes_) {
  FSTORE_CHECK(!chunk_pages_.empty());
}

Task<Status> HotPageFile::load_pages() {
  const TimePoint start_time = get_current_time();
  const Result<DiskDevice::Contents> contents = co_await device_.open_files(chunk_pages_.size() * chunk_bytes_, 0);
  FSTORE_CO_RETURN_IF_ERROR(contents);
  file_bytes_ = contents->data_bytes / chunk_bytes_ * chunk_bytes_;
  if (file_bytes_ == 0) co_return Status();

  loaded_end_sequences_.resize(file_bytes_ / chunk_bytes_);
  load_deadline_ = get_current_time() + kChunkTimeout;
  const Promise<Status> helped;
  helper_.post([this, helped] { helper_tasks_.spawn(load_chunks_concurrently(helped)); });
  co_await load_chunks_concurrently({});
  std::ignore = co_await helped.get_future();
  next_sequence_ = std::ranges::max(loaded_end_sequences_);
  load_deadline_ = kDistantPast;
  for (size_t index = 0; index < loaded_end_sequences_.size(); ++index) {
    if (index % kChunksPerYield == 0) co_await yield_to_executor();
    page_hashes_.insert(chunk_pages_[index].begin(), chunk_pages_[index].end());
  }
  spdlog::info("loaded {} hot pages from the disk in {} ms", page_hashes_.size(),
               to_milliseconds(get_current_time() - start_time));
  co_return Status();
}

Task<> HotPageFile::load_chunks_concurrently(Promise<Status> promise) {
  TaskGroup loaders;
  while (loaders.get_task_count() < kReadsPerExecutor && next_loaded_index_ < loaded_end_sequences_.size()) {
    loaders.spawn(load_chunks());
  }
  co_await loaders.join();
  promise.set_value({});
}

Task<> HotPageFile::load_chunks() {
  ChunkRead read(chunk_bytes_);
  for (size_t index = next_loaded_index_++; index < loaded_end_sequences_.size(); index = next_loaded_index_++) {
    read.offset = index * chunk_bytes_;
    device_.start_read(read);
    co_await read.finished.wait();
    restore_chunk(index, read.bytes);
    load_deadline_ = get_current_time() + kChunkTimeout;
  }
}

void HotPageFile::restore_chunk(size_t index, std::string_view bytes) {
  std::string_view object;
  Decoder{bytes}(object);
  const Result<Chunk> chunk = decode_object<Chunk>(object);
  if (!chunk || chunk->encoding_version != kPageEncodingVersion) return;
  record_rare_branch("hot pages loaded");
  loaded_end_sequences_[index] = chunk->sequence + 1;
  for (const SavedPage& page : chunk->pages) {
    cache_.restore_page(
        CachedPage::create(page.key, page.bytes, CachedPage::Lifetime::kCached, {.is_encoded = page.is_encoded}));
    chunk_pages_[index].push_back(hash_value(page.key));
  }
}

Task<Status> HotPageFile::append_page(PagePointer page) {
  if (page->get_bytes().size() > kMaxSharedLeafBytes) co_return Status();
  if (PagePointer encoded = page->is_encoded() ? nullptr : encode_cached_page(*page)) page = std::move(encoded);
  const size_t byte_count = page->get_bytes().size() + kOverheadBytes;
  if (kOverheadBytes + byte_count > chunk_bytes_) co_return Status();
  if (kOverheadBytes + pending_bytes_ + byte_count > chunk_bytes_) {
    pending_bytes_ = 0;
    FSTORE_CO_RETURN_IF_ERROR(co_await write_chunk(std::exchange(pending_pages_, {})));
  }
  pending_bytes_ += byte_count;
  page_hashes_.insert(hash_value(page->get_key()));
  pending_pages_.push_back(std::move(page));
  co_return Status();
}

Task<Status> HotPageFile::write_chunk(std::vector<PagePointer> pages) {
  Chunk chunk{.sequence = next_sequence_};
  const size_t index = chunk.sequence % chunk_pages_.size();
  for (const size_t hash : std::exchange(chunk_pages_[index], {})) page_hashes_.erase(hash);
  for (const PagePointer& page : pages) {
    chunk.pages.push_back({page->get_key(), page->is_encoded(), page->get_bytes()});
    chunk_pages_[index].push_back(hash_value(page->get_key()));
  }
  const SharedBytes bytes = share_bytes(encode_value(encode_object(chunk)));
  pages.clear();
  if (const uint64_t end_offset = (index + 1) * chunk_bytes_; end_offset > file_bytes_) {
    FSTORE_CO_RETURN_IF_ERROR(co_await device_.grow_data(file_bytes_, end_offset));
    file_bytes_ = end_offset;
  }
  ++next_sequence_;
  co_return co_await device_.write_data(index * chunk_bytes_, *bytes, bytes);
}

Task<> HotPageFile::recreate_deleted_file() {
  if (get_current_time() < next_deletion_check_time_) co_return;
  next_deletion_check_time_ = get_current_time() + kDeletionCheckInterval;
  // After an error, the deleted file stays in use until the next check.
  const Result<bool> is_recreated = co_await device_.recreate_deleted_files();
  if (is_recreated.value_or(false)) clear_pages();
}

void HotPageFile::clear_pages() {
  pending_pages_.clear();
  pending_bytes_ = next_sequence_ = 0;
  page_hashes_.clear();
  std::ranges::fill(chunk_pages_, std::vector<size_t>());
}

Task<Status> HotPageFile::erase_pages() {
  clear_pages();
  const SharedBytes zeros = share_bytes(std::string(chunk_bytes_, '\0'));
  for (uint64_t offset = 0; offset < file_bytes_; offset += chunk_bytes_) {
    FSTORE_CO_RETURN_IF_ERROR(co_await device_.write_data(offset, *zeros, zeros));
  }
  co_return co_await device_.sync_data();
}

}  // namespace fstore
