#pragma once

#include "admin/transfer/file.h"
#include "engine/table/page_sink.h"

namespace fstore::transfer {

// Pages in a local file. Their references name packs of term 0, which no store has.
class PageFile final : public PageSink {
 public:
  PageFile() = default;
  explicit PageFile(File file) : file_(std::move(file)) {}

  static bool has_page(const PageReference& page) { return get_pack_term(page.pack) == 0; }

  PageReference write_page(std::string_view bytes, PageLifetime lifetime) override;
  void release_page(const PageReference& /*reference*/) override { FSTORE_CHECK(false); }
  // The first failure of a write. After it, pages are discarded.
  [[nodiscard]] const Status& get_status() const { return status_; }
  // Returns the verified page. Thread-safe.
  [[nodiscard]] Result<SharedBytes> read_page(const PageReference& page) const;

 private:
  File file_;
  uint64_t byte_count_ = 0;
  Status status_;
};

}  // namespace fstore::transfer
