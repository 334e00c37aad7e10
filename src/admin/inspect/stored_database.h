#pragma once

#include <optional>

#include "admin/inspect/log_tail.h"
#include "storage/format/catalog.h"

namespace fstore::inspect {

// The metadata of a database at one root.
struct StoredDatabase {
  Root root;
  Catalog catalog;
  LogTail log;

  // Adds the tables and packs that the log has attached to `catalog`, which then lists every page that a node reads.
  void include_attachments();
};

enum class MetadataScope : uint8_t {
  kNeeded,    // What a starting node reads.
  kRetained,  // Also the older manifests and catalogs that the root retains, the page lists and the hot sets.
};

// Fails with kInvalidArgument if the prefix holds no database.
Task<Result<Root>> read_root(ObjectStore& store);

// Returns nothing if the root or the catalog is damaged; `findings` then names the objects. It starts again from a
// newer root if the garbage collector overtakes it.
Task<Result<std::optional<StoredDatabase>>> read_database(ObjectStore& store, MetadataScope scope, Findings& findings);

// The number of shards of each complete full catalog that `root` retains, by checkpoint id.
Task<Result<std::map<uint64_t, uint32_t>>> list_full_catalogs(ObjectStore& store, const Root& root);

}  // namespace fstore::inspect
