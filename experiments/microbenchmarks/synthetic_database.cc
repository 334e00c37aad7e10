// Writes the root, the full catalog and the disk cache of a large database, to measure its index. Only pack 1 has
// content: a leaf that every table shares. The rest of the data file is sparse.
#include <CLI/CLI.hpp>
#include <fstream>

#include "cache/disk/file_device.h"
#include "cache/disk/pack_file.h"
#include "storage/format/root.h"
#include "support/memory_disk.h"
#include "support/scheduler.h"
#include "support/test_pages.h"

namespace fstore {
namespace {

constexpr uint32_t kPackBytes = 6'200 * kKiB;
constexpr size_t kShardEntryCount = 16'384;

// Keeps the records and the size of the data file, and discards the packs.
class RecordingDevice final : public DiskDevice {
 public:
  Future<Result<Contents>> open_files(uint64_t /*max_data_bytes*/, uint64_t /*max_index_bytes*/) override {
    return make_ready_future<Result<Contents>>(Contents{.read_alignment = kMaxAlignment});
  }
  Future<Status> grow_data(uint64_t /*old_byte_count*/, uint64_t new_byte_count) override {
    data_bytes = new_byte_count;
    return make_ready_future(Status());
  }
  Future<Status> write_data(uint64_t /*offset*/, std::string_view /*bytes*/, SharedBytes /*owner*/) override {
    return make_ready_future(Status());
  }
  Future<Status> write_index(uint64_t offset, std::string bytes) override {
    index.write_bytes(offset, bytes);
    return make_ready_future(Status());
  }
  Future<Status> sync_data() override { return make_ready_future(Status()); }
  [[nodiscard]] size_t get_max_read_depth() const override { return 0; }
  void start_read(DiskRead& /*read*/) override {}

  uint64_t data_bytes = 0;
  SparseFile index;
};

void write_file(const std::filesystem::path& path, std::string_view bytes) {
  std::filesystem::create_directories(path.parent_path());
  FSTORE_CHECK(std::ofstream(path, std::ios::binary).write(bytes.data(), std::ssize(bytes)).flush());
}

Task<> write_records(DiskDevice& device, uint64_t database_id, uint32_t pack_count) {
  PackIndex index;
  DiskHealth health;
  PackFile file(device, index, health, 2 * uint64_t{pack_count} * kPackBytes);
  Signal attempted;
  co_await file.open_files(database_id, attempted);
  const SharedBytes bytes = share_bytes(std::string(kPackBytes, '\0'));
  for (uint32_t serial = 1; serial <= pack_count; ++serial) {
    const std::optional<PackFile::Allocation> allocation = co_await file.allocate_pack(kPackBytes);
    FSTORE_CHECK(allocation);
    FSTORE_CHECK(co_await file.write_pack(make_pack_id(1, serial), *allocation, bytes));
  }
}

void write_database(const std::filesystem::path& directory, uint32_t pack_count, uint32_t table_count) {
  Root root{.database_id = 1, .version = 1, .term = 1, .catalog_checkpoint_id = 1, .checkpoint_terms = {1}};
  root.checkpoint = {1, {.position = 1, .next_slot = {1, 1}, .schema_epoch = 1, .next_table_id = table_count + 1}};
  const PagePointer page = make_page(1);
  std::vector<Manifest> shards((table_count + pack_count) / kShardEntryCount + 1, {root.checkpoint});
  for (uint32_t index = 0; index < table_count; ++index) {
    const Tree base{{make_reference(*page, make_pack_id(1, 1))}, page->get_bytes().size(), 1};
    shards[index / kShardEntryCount].tables.push_back({index + 1, fmt::format("table{}", index), {base}});
  }
  for (uint32_t index = 0; index < pack_count; ++index) {
    shards[(table_count + index) / kShardEntryCount].packs.push_back(
        {make_pack_id(1, index + 1), kPackBytes, kPackBytes});
  }
  for (const Manifest& shard : shards) {
    write_file(directory / "objects" / get_catalog_shard_key({1, 1}, root.catalog_shard_count++), encode_object(shard));
  }
  write_file(directory / "objects" / kRootKey, encode_object(root));

  Scheduler scheduler;
  RecordingDevice device;
  scheduler.run_task(scheduler.create_executor(), write_records(device, root.database_id, pack_count));
  write_file(directory / "cache" / FileDevice::kIndexFileName, device.index.read_bytes(0, SIZE_MAX));
  write_file(directory / "cache" / FileDevice::kDataFileName, page->get_bytes());
  std::filesystem::resize_file(directory / "cache" / FileDevice::kDataFileName, device.data_bytes);
}

}  // namespace
}  // namespace fstore

// NOLINTNEXTLINE(bugprone-exception-escape): an exception is a failure of the run.
int main(int argument_count, char** arguments) {
  std::string directory;
  uint32_t pack_count = 1000;
  uint32_t table_count = 100;
  CLI::App application("Writes the metadata and the disk cache of a synthetic database.");
  application.add_option("directory", directory)->required();
  application.add_option("--packs", pack_count);
  application.add_option("--tables", table_count);
  CLI11_PARSE(application, argument_count, arguments);
  fstore::write_database(directory, pack_count, table_count);
}
