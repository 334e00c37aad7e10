#include "cache/disk/block_writer.h"

#include <algorithm>

namespace fstore {
namespace {

constexpr size_t kMaxKeptBytes = kDiskBlockBytes / 4 * 3;
constexpr size_t kMaxKeptPageCount = BlockDirectory::kMaxEntryCount / 4 * 3;
// Bounds the search for a block to reuse.
constexpr size_t kMaxSkippedBlockCount = 4096;

// Calls `visit` with the key hash and location of each entry. The first entry is at `offset`.
void visit_entries(std::span<const BlockDirectory::Entry> entries, size_t block_index, size_t offset, auto visit) {
  for (const BlockDirectory::Entry& entry : entries) {
    visit(entry.key_hash, DiskLocation{block_index, offset, entry.length});
    offset += entry.length;
  }
}

}  // namespace

BlockWriter::BlockWriter(const CacheFiles& files, DiskIndex& index, size_t block_count)
    : files_(files), index_(index), block_count_(block_count), usable_block_count_(block_count) {
  for (size_t block_index = 0; block_index < files.get_initial_block_count(); ++block_index) {
    const BlockDirectory directory = files.read_directory(block_index);
    visit_entries(directory.entries, block_index, 0,
                  [&](uint64_t key_hash, DiskLocation location) { index.insert_page(key_hash, location); });
    if (directory.sequence <= directory_.sequence) continue;
    directory_.sequence = directory.sequence;
    next_block_index_ = block_index + 1;
  }
}

Status BlockWriter::write_pages(std::span<const PagePointer> pages) {
  Status status = append_pages(pages);
  if (!status) is_block_open_ = false;
  release_kept_pages();
  if (has_error_code(status, ErrorCode::kPreconditionFailed)) usable_block_count_ = std::max<size_t>(block_index_, 1);
  return status;
}

Status BlockWriter::append_pages(std::span<const PagePointer> pages) {
  for (const PagePointer& page : pages) {
    const uint64_t key_hash = hash_value(page->get_key());
    if (index_.find_page(key_hash)) continue;
    if (!has_room(page->get_bytes().size())) {
      FSTORE_RETURN_IF_ERROR(flush_block());
      release_kept_pages();
      if (is_block_open_) files_.start_writeback(block_index_);
      open_next_block();
    }
    if (has_room(page->get_bytes().size())) append_page(key_hash, page->get_bytes());
  }
  return flush_block();
}

bool BlockWriter::has_room(size_t length) const {
  return is_block_open_ && directory_.entries.size() < BlockDirectory::kMaxEntryCount &&
         flushed_bytes_ + buffer_.size() + length < kDiskBlockBytes;
}

void BlockWriter::append_page(uint64_t key_hash, std::string_view bytes) {
  directory_.entries.push_back({key_hash, static_cast<uint32_t>(bytes.size())});
  buffer_.append(bytes);
}

Status BlockWriter::flush_block() {
  if (!is_block_open_ || buffer_.empty()) return {};
  FSTORE_RETURN_IF_ERROR(files_.write_pages(block_index_, flushed_bytes_, buffer_));
  FSTORE_RETURN_IF_ERROR(files_.write_directory(block_index_, directory_));
  visit_entries(std::span(directory_.entries).subspan(flushed_entry_count_), block_index_, flushed_bytes_,
                [&](uint64_t key_hash, DiskLocation location) { index_.insert_page(key_hash, location); });
  written_bytes_ += buffer_.size();
  flushed_bytes_ += buffer_.size();
  flushed_entry_count_ = directory_.entries.size();
  buffer_.clear();
  return {};
}

void BlockWriter::open_next_block() {
  std::vector<LivePage> pages;
  for (size_t skipped_count = 0;; ++skipped_count) {
    block_index_ = next_block_index_ < usable_block_count_ ? next_block_index_ : 0;
    next_block_index_ = block_index_ + 1;
    pages = collect_live_pages(block_index_);
    const bool is_last_attempt = skipped_count >= std::min(usable_block_count_, kMaxSkippedBlockCount);
    const bool keeps_unused_pages = index_.get_live_bytes() <= usable_block_count_ * kMaxKeptBytes;
    size_t kept_bytes = 0;
    size_t kept_count = 0;
    for (LivePage& page : pages) {
      if (keeps_unused_pages) page.location.is_used = 1;
      if (is_last_attempt) page.location.is_used = 0;
      if (page.location.is_used == 0) continue;
      kept_bytes += page.location.length;
      ++kept_count;
    }
    if (kept_bytes <= kMaxKeptBytes && kept_count <= kMaxKeptPageCount) break;
  }

  is_block_open_ = true;
  directory_ = {.sequence = directory_.sequence + 1};
  flushed_entry_count_ = 0;
  flushed_bytes_ = 0;
  buffer_.clear();
  for (const LivePage& page : pages) {
    if (page.location.is_used != 0) files_.prefetch_page(page.location);
  }
  std::string bytes;
  for (const LivePage& page : pages) {
    bytes.resize(page.location.length);
    if (page.location.is_used == 0 || !files_.read_page(page.location, bytes)) continue;
    append_page(page.key_hash, bytes);
    if (index_.add_unwritten_page(page.key_hash, CachedPage::create({}, bytes))) {
      kept_key_hashes_.push_back(page.key_hash);
    }
  }
  for (const LivePage& page : pages) index_.erase_page(page.key_hash);
}

void BlockWriter::release_kept_pages() {
  for (const uint64_t key_hash : kept_key_hashes_) index_.remove_unwritten_page(key_hash);
  kept_key_hashes_.clear();
}

std::vector<BlockWriter::LivePage> BlockWriter::collect_live_pages(size_t block_index) {
  std::vector<LivePage> pages;
  visit_entries(files_.read_directory(block_index).entries, block_index, 0,
                [&](uint64_t key_hash, DiskLocation listed) {
                  const std::optional<DiskLocation> location = index_.find_page(key_hash);
                  if (!location || !location->is_at(block_index, listed.offset)) return;
                  index_.set_used_flag(key_hash, false);
                  pages.push_back({key_hash, *location});
                });
  return pages;
}

}  // namespace fstore
