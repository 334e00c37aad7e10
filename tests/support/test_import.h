// An importer for tests. It writes one pack per table directly into a bucket.
#pragma once

#include "engine/table/tree_writer.h"
#include "storage/format/import.h"
#include "storage/format/pack.h"
#include "support/page_environment.h"
#include "support/row_model.h"

namespace fstore {

class TestImport final : private PageSink {
 public:
  TestImport(MemoryBucket& bucket, LeaseId import, PageFetcher& fetcher, size_t page_bytes = 128)
      : bucket_(bucket), import_(import), fetcher_(fetcher), page_bytes_(page_bytes) {}

  const ImportedTable& write_table(const std::string& name, const RowModel& model) {
    std::vector<Row> rows;
    for (const auto& [key, value] : model) rows.push_back({key, value});
    ImportedTable& table =
        contents_.tables.emplace_back(get_first_import_table(import_) + contents_.tables.size(), name);
    if (rows.empty()) return table;
    PageLoader loader(fetcher_, PageLoader::Mode::kBackground);
    table.base = merge_into_base({}, rows, page_bytes_, loader, *this);
    const auto byte_count = static_cast<uint32_t>(pack_bytes_.size());
    pack_bytes_.append(encode_object(std::exchange(directory_, {})));
    FSTORE_CHECK(bucket_.put_object({get_pack_key(get_open_pack()), share_bytes(std::exchange(pack_bytes_, {}))}));
    contents_.packs.push_back({get_open_pack(), byte_count, byte_count});
    return table;
  }

  [[nodiscard]] LeaseId get_id() const { return import_; }
  ImportContents& get_contents() { return contents_; }

 private:
  [[nodiscard]] PackId get_open_pack() const { return get_first_import_pack(import_) + contents_.packs.size(); }

  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    const PageReference reference{{get_first_import_pack(import_) + page_count_++, compute_hash(bytes)},
                                  get_open_pack(),
                                  static_cast<uint32_t>(pack_bytes_.size()),
                                  static_cast<uint32_t>(bytes.size())};
    pack_bytes_.append(bytes);
    directory_.entries.push_back({contents_.tables.back().id, reference.key, reference.length});
    return reference;
  }
  void release_page(const PageReference& /*reference*/) override {}

  MemoryBucket& bucket_;
  LeaseId import_;
  PageFetcher& fetcher_;
  size_t page_bytes_;
  ImportContents contents_;
  uint64_t page_count_ = 0;
  std::string pack_bytes_;
  PackDirectory directory_;
};

}  // namespace fstore
