#include "storage/format/import.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

namespace fstore {

Status validate_import_contents(const ImportContents& contents, LeaseId import) {
  boost::unordered_flat_map<PackId, uint32_t> pack_sizes;
  uint64_t live_bytes = 0;
  for (const PackUsage& usage : contents.packs) {
    if (!is_import_pack(usage.pack) || get_pack_import(usage.pack) != import ||
        !pack_sizes.emplace(usage.pack, usage.total_bytes).second) {
      return make_error(ErrorCode::kInvalidArgument, "pack {} is repeated or not of import {}", usage.pack, import);
    }
    if (usage.live_bytes == 0 || usage.live_bytes > usage.total_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "pack {} has {} live bytes of {}", usage.pack, usage.live_bytes,
                        usage.total_bytes);
    }
    live_bytes += usage.live_bytes;
  }

  boost::unordered_flat_set<TableId> ids;
  boost::unordered_flat_set<std::string_view> names;
  uint64_t page_bytes = 0;
  for (const ImportedTable& table : contents.tables) {
    if (table.id / kImportTableCount != import || !ids.insert(table.id).second) {
      return make_error(ErrorCode::kInvalidArgument, "table id {} is repeated or not of import {}", table.id, import);
    }
    if (!names.insert(table.name).second) {
      return make_error(ErrorCode::kInvalidArgument, "table id {} repeats the name of another table", table.id);
    }
    if (table.base.is_empty()) continue;
    const PageReference& root = table.base.root.page;
    const auto pack = pack_sizes.find(root.pack);
    if (pack == pack_sizes.end() || uint64_t{root.offset} + root.length > pack->second) {
      return make_error(ErrorCode::kInvalidArgument, "the root of table id {} is outside the listed packs", table.id);
    }
    page_bytes += table.base.byte_count;
  }
  if (page_bytes < live_bytes || page_bytes - live_bytes != contents.saved_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the tables have {} bytes of pages, but the packs {} live bytes, and compression saved {}",
                      page_bytes, live_bytes, contents.saved_bytes);
  }
  return {};
}

}  // namespace fstore
