#include "cluster/checkpoint/staged_pages.h"

#include <algorithm>
#include <limits>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// In a provisional reference, whose offset is the page's index.
constexpr PackId kStagedPack = std::numeric_limits<PackId>::max();

}  // namespace

PageReference StagedPages::write_page(std::string_view bytes, PageLifetime lifetime) {
  Page page{.lifetime = lifetime, .is_leaf = PageView(bytes.data()).is_leaf()};
  if (page.is_leaf) {
    FSTORE_CHECK(is_valid_page(bytes));
    const StoredPage stored = compresses_pages_ ? encode_page(bytes, compression_buffer_) : StoredPage{bytes};
    page.reference = {.key = {.checksum = compute_hash(bytes)}, .saved_bytes = stored.saved_bytes};
    page.bytes = stored.bytes;
    if (stored.saved_bytes > 0) record_rare_branch("page compressed");
    if (stored.saved_bytes > 0 && cache_ != nullptr) page.plain_bytes = bytes;
  } else {
    page.bytes = bytes;
  }
  byte_count_ += page.bytes.size();
  pages_.push_back(std::move(page));
  return {{}, kStagedPack, static_cast<uint32_t>(pages_.size() - 1), static_cast<uint32_t>(bytes.size())};
}

void StagedPages::finish_pages() {
  uint64_t page_id = next_page_id_->fetch_add(static_cast<uint64_t>(std::ranges::count_if(pages_, &Page::is_leaf)));
  for (Page& page : pages_) {
    if (!page.is_leaf) continue;
    page.reference.key.id = page_id++;
    if (cache_ == nullptr) continue;
    const std::string plain_bytes = std::move(page.plain_bytes);
    cache_->insert_page(CachedPage::create(page.reference.key, plain_bytes.empty() ? page.bytes : plain_bytes),
                        page.lifetime == PageLifetime::kShort ? admission_ : PageCache::Admission::kProbation);
  }
}

void StagedPages::install_pages(PackSink& sink) {
  for (const PageReference& reference : released_pages_) sink.release_page(moves_.find_current_page(reference));
  for (Page& page : pages_) {
    std::string bytes = std::move(page.bytes);
    if (page.is_leaf) {
      page.reference = sink.append_page(page.reference.key, {bytes, page.reference.saved_bytes}, page.lifetime);
      continue;
    }
    const PageView view(bytes.data());
    for (size_t index = 0; index < view.get_entry_count(); ++index) {
      replace_child(bytes, index, resolve_reference(view.get_child(index)));
    }
    page.reference = sink.write_page(bytes, page.lifetime);
  }
}

PageReference StagedPages::resolve_reference(const PageReference& reference) const {
  return reference.pack == kStagedPack ? pages_.at(reference.offset).reference : moves_.find_current_page(reference);
}

}  // namespace fstore
