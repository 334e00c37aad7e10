#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "cache/memory/page_cache.h"
#include "engine/table/table_relocation.h"
#include "storage/format/manifest.h"
#include "storage/format/page_compression.h"

namespace fstore {

// The next page id of a term. Workers may use it after the checkpointer has ended.
using PageIdCounter = std::shared_ptr<std::atomic<uint64_t>>;

// Receives the pages of a checkpoint.
class PackSink : public RelocationSink {
 public:
  // For a leaf that has its key and its stored form.
  virtual PageReference append_page(const PageKey& key, const StoredPage& page, PageLifetime lifetime) = 0;
};

// The effects of changing a table, built on a worker and held in memory until a checkpoint installs them.
//
// Only checkpoints write packs, so discarding these pages leaves nothing in the store. The leaves, which are nearly all
// the bytes, are already checksummed and compressed. An interior page holds the locations of its children, so it is
// completed by the installation.
class StagedPages final : public PageSink {
 public:
  StagedPages(PageIdCounter next_page_id, bool compresses_pages)
      : next_page_id_(std::move(next_page_id)), compresses_pages_(compresses_pages) {}

  // Called before the first page. Leaves are cached with `admission`, or with kProbation if they are long-lived.
  void enable_caching(PageCache& cache, PageCache::Admission admission) {
    cache_ = &cache;
    admission_ = admission;
  }
  // The reference is provisional.
  PageReference write_page(std::string_view bytes, PageLifetime lifetime) override;
  void release_page(const PageReference& reference) override { released_pages_.push_back(reference); }
  // Called on the worker after the last page. It numbers the leaves consecutively, which keeps compact indexes small.
  void finish_pages();
  // The memory that the pages take.
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

  // Called before the installation, if the trees that the pages were built from have been relocated since.
  void set_moves(PageMoves moves) { moves_ = std::move(moves); }
  // Called once, by the checkpoint.
  void install_pages(PackSink& sink);
  // Afterwards, replaces a provisional root of `tree`.
  void resolve_root(Tree& tree) const { tree.root.page = resolve_reference(tree.root.page); }

 private:
  struct Page {
    PageReference reference;  // A leaf has its key and saved_bytes. The rest is set by the installation.
    PageLifetime lifetime;
    bool is_leaf;
    std::string bytes;        // A leaf's are as stored.
    std::string plain_bytes;  // Of a compressed leaf, until it is cached.
  };

  [[nodiscard]] PageReference resolve_reference(const PageReference& reference) const;

  PageIdCounter next_page_id_;
  bool compresses_pages_;
  PageCache* cache_ = nullptr;
  PageCache::Admission admission_ = PageCache::Admission::kNone;
  std::vector<Page> pages_;  // Children precede their parents.
  std::vector<PageReference> released_pages_;
  PageMoves moves_;
  size_t byte_count_ = 0;
  std::string compression_buffer_;
};

}  // namespace fstore
