// An importer for tests. It writes one pack per table directly into a bucket.
#pragma once

#include "engine/table/tree_writer.h"
#include "storage/format/import.h"
#include "storage/format/pack_builder.h"
#include "support/page_environment.h"
#include "support/row_model.h"

namespace fstore {

class TestImport final : private PageSink {
 public:
  TestImport(MemoryBucket& bucket, LeaseId import, PageFetcher& fetcher, size_t page_bytes = 128,
             bool compresses_pages = false)
      : bucket_(bucket),
        import_(import),
        fetcher_(fetcher),
        page_bytes_(page_bytes),
        compresses_pages_(compresses_pages) {}

  const ImportedTable& write_table(const std::string& name, const RowModel& model) {
    std::vector<Row> rows;
    for (const auto& [key, value] : model) rows.push_back({key, value});
    ImportedTable& table =
        contents_.tables.emplace_back(get_first_import_table(import_) + contents_.tables.size(), name);
    if (rows.empty()) return table;
    PageLoader loader(fetcher_, PageLoader::Mode::kBackground);
    pack_ = PackBuilder(get_first_import_pack(import_) + contents_.packs.size());
    table.base =
        merge_into_tree({}, TreeKind::kBase, rows, {.page_bytes = static_cast<uint32_t>(page_bytes_)}, loader, *this);
    const auto byte_count = static_cast<uint32_t>(pack_.get_byte_count());
    const PackId pack = contents_.packs.emplace_back(pack_.get_id(), byte_count, byte_count).pack;
    FSTORE_CHECK(bucket_.put_object({get_pack_key(pack), std::move(pack_).finish_pack()}));
    return table;
  }

  [[nodiscard]] LeaseId get_id() const { return import_; }
  ImportContents& get_contents() { return contents_; }

 private:
  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    std::string buffer;
    const StoredPage page = compresses_pages_ ? encode_page(bytes, buffer) : StoredPage{bytes};
    contents_.saved_bytes += page.saved_bytes;
    const PageKey key{get_first_import_pack(import_) + page_count_++, compute_hash(bytes)};
    return pack_.append_page(contents_.tables.back().id, key, page);
  }
  void release_page(const PageReference& /*reference*/) override {}

  MemoryBucket& bucket_;
  LeaseId import_;
  PageFetcher& fetcher_;
  size_t page_bytes_;
  bool compresses_pages_;
  ImportContents contents_;
  uint64_t page_count_ = 0;
  PackBuilder pack_;
};

}  // namespace fstore
