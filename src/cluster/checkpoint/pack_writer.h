#pragma once

#include <array>

#include "cluster/checkpoint/staged_pages.h"
#include "runtime/base/task_group.h"
#include "storage/format/pack_builder.h"
#include "storage/metadata/error_reporter.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Pages that tend to become garbage together. See journal/write-amplification.md.
enum class PackGroup : uint8_t {
  kShortLived,   // A table's newer runs, which last for seconds.
  kMediumLived,  // Its oldest runs, relocated runs, and the interior pages of its base.
  kLongLived,    // The leaves of its base.
};

// Appends pages to packs, one open pack per group, and uploads each pack when it is full.
class PackWriter {
 public:
  PackWriter(ObjectStore& store, ErrorReporter& errors, PackId first_pack, size_t pack_bytes,
             uint64_t first_page_id = 1)
      : store_(store),
        errors_(errors),
        next_pack_(first_pack),
        pack_bytes_(pack_bytes),
        next_page_id_(std::make_shared<std::atomic<uint64_t>>(first_page_id)) {
    FSTORE_CHECK(pack_bytes <= kMaxPackBytes);
  }

  // Applies to the following calls of create_staged_pages() and encode_page().
  void set_page_compression(bool is_enabled) { compresses_pages_ = is_enabled; }
  [[nodiscard]] StagedPages create_staged_pages() const { return {next_page_id_, compresses_pages_}; }
  uint64_t allocate_page_id() { return (*next_page_id_)++; }
  // The result is valid until the next call, at most as long as `plain_bytes` is.
  StoredPage encode_page(std::string_view plain_bytes) {
    return compresses_pages_ ? fstore::encode_page(plain_bytes, compression_buffer_) : StoredPage{plain_bytes};
  }
  PageReference append_page(TableId table, const PageKey& key, const StoredPage& page, PackGroup group);
  // Bounds the memory held by uploads.
  Task<> wait_for_capacity();
  // Resumes when every appended page is durable.
  Task<> flush_packs();
  // Forgets the open packs and stops retrying uploads. Their ids are not reused.
  void discard_packs();
  [[nodiscard]] size_t get_pack_bytes() const { return pack_bytes_; }
  [[nodiscard]] PackId get_next_pack() const { return next_pack_; }

 private:
  void upload_pack(PackBuilder& pack);

  ObjectStore& store_;
  ErrorReporter& errors_;
  PackId next_pack_;
  size_t pack_bytes_;
  PageIdCounter next_page_id_;
  bool compresses_pages_ = false;
  std::string compression_buffer_;
  std::array<PackBuilder, 3> open_packs_;  // Indexed by group.
  TaskGroup uploads_;
};

}  // namespace fstore
