#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "admin/bulk_load/database_client.h"
#include "engine/table/page_sink.h"
#include "storage/format/pack_builder.h"

namespace fstore {

// Pack ids that no other process uses. The threads of one importer share them.
struct PackIdRange {
  std::atomic<PackId> next;
  PackId end;
};

// Collects one thread's pages in packs and uploads them while that thread goes on.
class PackUploader final : public PageSink {
 public:
  static constexpr size_t kPackBytes = kMaxPackBytes;

  // write_page() blocks while the packs in flight would exceed `max_upload_bytes`; one is always allowed.
  PackUploader(DatabaseClient& database, PackIdRange& pack_ids, size_t max_upload_bytes);

  // The table of the following pages.
  void set_table(TableId table) { table_ = table; }
  PageReference write_page(std::string_view bytes, PageLifetime lifetime) override;
  void release_page(const PageReference& /*reference*/) override { FSTORE_CHECK(false); }

  // The first failure of an upload. After it, pages are discarded.
  [[nodiscard]] const Status& get_status() const { return status_; }
  // By compressing all pages so far.
  [[nodiscard]] uint64_t get_saved_bytes() const { return saved_bytes_; }
  // Returns the packs written since the last call, once they are durable. All their pages count as live.
  Result<std::vector<PackUsage>> flush_packs();

 private:
  struct Upload {
    PutRequest request;
    Future<Result<std::string>> etag;
  };

  void start_upload(std::optional<PackBuilder>& pack);
  void finish_oldest_upload();

  DatabaseClient& database_;
  PackIdRange& pack_ids_;
  size_t max_upload_bytes_;
  uint64_t next_page_id_;
  TableId table_ = kNoTable;
  std::array<std::optional<PackBuilder>, 2> open_packs_;  // Indexed by lifetime.
  std::deque<Upload> uploads_;
  size_t upload_bytes_ = 0;
  std::vector<PackUsage> packs_;
  uint64_t saved_bytes_ = 0;
  std::string compression_buffer_;
  Status status_;
};

}  // namespace fstore
