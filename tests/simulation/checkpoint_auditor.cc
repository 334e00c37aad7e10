#include "simulation/checkpoint_auditor.h"

#include "storage/format/page_compression.h"

namespace fstore::simulation {

Result<std::set<std::string>> CheckpointAuditor::audit_root(const Root& root) {
  key_namespace_ = root.key_namespace;
  decompressed_pages_.clear();
  std::set<std::string> keys;
  FSTORE_RETURN_IF_ERROR(read_catalog(root, keys));
  if (catalog_.checkpoint != root.checkpoint) {
    return make_error(ErrorCode::kCorrupt, "the manifests end at checkpoint {}", catalog_.checkpoint.id);
  }
  for (uint64_t id = root.checkpoint.id; root.retains_checkpoint(id); --id) {
    keys.insert(get_manifest_key(root.get_checkpoint_name(id)));
    keys.insert(get_page_list_key(root.get_checkpoint_name(id)));
  }
  for (const auto& [pack, usage] : catalog_.packs) keys.insert(get_pack_key(pack));
  for (const std::string& key : keys) FSTORE_RETURN_IF_ERROR(bucket_.get_object({key_namespace_.qualify_key(key)}));
  FSTORE_RETURN_IF_ERROR(
      audit_tables(root.origins.empty() ? root.checkpoint.point.position : root.origins.back().source_position));

  PackBytes traced_bytes;
  std::vector<Row> dropped_rows;
  for (const Subtree& subtree : catalog_.unreleased_subtrees) {
    FSTORE_RETURN_IF_ERROR(trace_subtree(subtree, traced_bytes, dropped_rows));
  }
  for (const auto& [table, trace] : traces_) {
    for (const auto& [pack, byte_count] : trace.pack_bytes) traced_bytes[pack] += byte_count;
  }
  PackBytes counted_bytes;
  for (const auto& [pack, usage] : catalog_.packs) counted_bytes[pack] = usage.live_bytes;
  if (counted_bytes != traced_bytes) return make_error(ErrorCode::kCorrupt, "live bytes differ from a trace");
  return keys;
}

Status CheckpointAuditor::read_catalog(const Root& root, std::set<std::string>& keys) {
  std::vector<std::string> chain;
  chain.reserve(root.catalog_shard_count + root.checkpoint_terms.size());
  for (uint32_t index = 0; index < root.catalog_shard_count; ++index) {
    chain.push_back(get_catalog_shard_key(root.get_checkpoint_name(root.catalog_checkpoint_id), index));
  }
  for (uint64_t id = root.catalog_checkpoint_id + 1; id <= root.checkpoint.id; ++id) {
    chain.push_back(get_manifest_key(root.get_checkpoint_name(id)));
  }
  keys.insert(chain.begin(), chain.end());
  catalog_ = {};
  for (const std::string& key : chain) {
    Result<Manifest> manifest =
        bucket_.get_object({key_namespace_.qualify_key(key)}).and_then([](const StoredObject& object) {
          return decode_object<Manifest>(*object.body);
        });
    FSTORE_RETURN_IF_ERROR(manifest);
    catalog_.apply_manifest(std::move(*manifest));
  }
  return {};
}

Status CheckpointAuditor::audit_tables(Position position) {
  if (position > model_.get_position()) return make_error(ErrorCode::kCorrupt, "it is ahead of the committed log");
  if (const size_t expected_count = model_.list_tables(position).size(); catalog_.tables.size() != expected_count) {
    return make_error(ErrorCode::kCorrupt, "it has {} tables, expected {}", catalog_.tables.size(), expected_count);
  }
  if (catalog_.log_time_ms != model_.get_log_time_ms(position)) {
    return make_error(ErrorCode::kCorrupt, "its log time is {}, expected {}", catalog_.log_time_ms,
                      model_.get_log_time_ms(position));
  }
  std::erase_if(traces_, [&](const auto& trace) { return !catalog_.tables.contains(trace.first); });
  for (const auto& [table, entry] : catalog_.tables) {
    if (model_.find_table(entry.name, position) != table) {
      return make_error(ErrorCode::kCorrupt, "table {} should not have id {}", entry.name, table);
    }
    TableTrace& known = traces_[table];
    if (known.descriptor == entry.descriptor && !model_.is_table_written(table, known.position, position)) continue;
    Result<TableTrace> trace = trace_table(entry, position);
    FSTORE_RETURN_IF_ERROR(trace);
    known = std::move(*trace);
  }
  return {};
}

Result<CheckpointAuditor::TableTrace> CheckpointAuditor::trace_table(const CatalogEntry& entry, Position position) {
  TableTrace trace{entry.descriptor, position};
  const Result<DatabaseModel::Rows> visible_rows = trace_rows(entry.descriptor, trace.pack_bytes);
  FSTORE_RETURN_IF_ERROR(visible_rows);
  if (*visible_rows != model_.list_stored_rows(entry.id, position)) {
    return make_error(ErrorCode::kCorrupt, "the rows of table {} differ from position {}", entry.name, position);
  }
  return trace;
}

Result<DatabaseModel::Rows> CheckpointAuditor::read_rows(const TableDescriptor& descriptor) {
  PackBytes pack_bytes;
  return trace_rows(descriptor, pack_bytes);
}

Result<DatabaseModel::Rows> CheckpointAuditor::trace_rows(const TableDescriptor& descriptor, PackBytes& pack_bytes) {
  std::vector<Tree> trees = descriptor.runs;
  if (!descriptor.base.is_empty()) trees.push_back(descriptor.base);
  std::vector<Row> rows;
  for (const Tree& tree : trees) FSTORE_RETURN_IF_ERROR(trace_subtree(tree.root, pack_bytes, rows));

  std::map<std::string_view, Row> newest_rows;
  for (const Row& row : rows) newest_rows.emplace(row.key, row);
  DatabaseModel::Rows visible_rows;
  for (const auto& [key, row] : newest_rows) {
    if (!row.is_deleted) visible_rows.emplace_back(key, row.value);
  }
  return visible_rows;
}

Status CheckpointAuditor::trace_subtree(const Subtree& subtree, PackBytes& pack_bytes, std::vector<Row>& rows) {
  const PageReference& reference = subtree.page;
  const Result<StoredObject> pack = bucket_.get_object({key_namespace_.qualify_key(get_pack_key(reference.pack))});
  FSTORE_RETURN_IF_ERROR(pack);
  const std::string_view stored_bytes = std::string_view(*pack->body).substr(reference.offset, reference.length);
  const Result<std::string_view> bytes = open_page(stored_bytes, reference, decompressed_pages_.emplace_back());
  FSTORE_RETURN_IF_ERROR(bytes);
  pack_bytes[reference.pack] += reference.length;
  const PageView page(bytes->data());
  if (subtree.min_deadline_ms != page.find_min_deadline_ms()) {
    return make_error(ErrorCode::kCorrupt, "the reference to a page has another earliest deadline than the page");
  }
  if (page.is_leaf()) page.append_rows(rows);
  for (size_t index = 0; !page.is_leaf() && index < page.get_entry_count(); ++index) {
    FSTORE_RETURN_IF_ERROR(trace_subtree(get_child_subtree(page, index), pack_bytes, rows));
  }
  return {};
}

}  // namespace fstore::simulation
