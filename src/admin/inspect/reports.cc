#include "admin/inspect/reports.h"

#include <boost/json/array.hpp>

#include "admin/inspect/stored_database.h"
#include "runtime/metrics/logging.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::inspect {
namespace {

namespace json = boost::json;

struct TableSize {
  explicit TableSize(const TableDescriptor& descriptor)
      : row_count(descriptor.base.row_count), byte_count(descriptor.base.byte_count) {
    for (const Tree& run : descriptor.runs) {
      row_count += run.row_count;
      byte_count += run.byte_count;
    }
  }

  uint64_t row_count;  // Includes the versions and deletions in runs.
  uint64_t byte_count;
};

// The checkpoints of one root whose catalogs can be rebuilt: those from its oldest full catalog on.
struct History {
  Root root;
  std::map<uint64_t, uint32_t> shard_counts;  // Has id 0 while the root retains every checkpoint.
  bool is_outdated = false;                   // Set by confirm_retention().

  [[nodiscard]] uint64_t get_first_id() const { return shard_counts.begin()->first; }
};

// Only the root's catalog has a recorded number of shards. An older one may have lost its end, unless its last listed
// shard is not full.
Task<Status> omit_truncated_catalogs(ObjectStore& store, const Root& root, std::map<uint64_t, uint32_t>& shard_counts) {
  for (auto entry = shard_counts.begin(); entry != shard_counts.end() && entry->first != root.catalog_checkpoint_id;) {
    const std::string key = get_catalog_shard_key(root.get_checkpoint_name(entry->first), entry->second - 1);
    const Result<Manifest> shard = co_await retry_while_corrupt([&] { return read_object<Manifest>(store, {key}); });
    if (!shard && !is_damage(shard.error())) co_return tl::unexpected(shard.error());
    const bool is_last = shard && shard->tables.size() + shard->packs.size() < kCatalogShardEntryCount;
    entry = is_last ? std::next(entry) : shard_counts.erase(entry);
  }
  co_return Status();
}

Task<Result<History>> read_history(ObjectStore& store) {
  Result<Root> root = co_await read_root(store);
  FSTORE_CO_RETURN_IF_ERROR(root);
  Result<std::map<uint64_t, uint32_t>> shard_counts = co_await list_full_catalogs(store, *root);
  FSTORE_CO_RETURN_IF_ERROR(shard_counts);
  FSTORE_CO_RETURN_IF_ERROR(co_await omit_truncated_catalogs(store, *root, *shard_counts));
  // The first checkpoint of a copy has its tables only in its full catalog.
  const bool began_empty = root->origins.empty() || root->origins.back().first_term == 1;
  if (began_empty && root->checkpoint_terms.size() == root->checkpoint.id) shard_counts->emplace(0, 0);
  co_return History{std::move(*root), std::move(*shard_counts)};
}

// Fails if the objects of `checkpoint_id` may have been collected since `history` was read.
Task<Status> confirm_retention(ObjectStore& store, History& history, uint64_t checkpoint_id) {
  const Result<Root> root = co_await read_root(store);
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (checkpoint_id > root->checkpoint.id - root->checkpoint_terms.size()) co_return Status();
  history.is_outdated = true;
  co_return make_error(ErrorCode::kUnavailable, "checkpoint {} was collected while it was read; raise --retention",
                       checkpoint_id);
}

Task<Result<Catalog>> read_catalog_at(ObjectStore& store, History& history, uint64_t id) {
  Root root = history.root;
  if (id < history.get_first_id() || id > root.checkpoint.id) {
    co_return make_error(ErrorCode::kInvalidArgument, "checkpoint {} is not available; checkpoints {} to {} are", id,
                         history.get_first_id(), root.checkpoint.id);
  }
  root.checkpoint_terms.resize(root.checkpoint_terms.size() - (root.checkpoint.id - id));
  root.checkpoint.id = id;
  std::tie(root.catalog_checkpoint_id, root.catalog_shard_count) = *std::prev(history.shard_counts.upper_bound(id));
  Result<Catalog> catalog = co_await retry_while_corrupt([&] { return read_catalog(store, root); });
  // An older catalog's shards were counted in a listing, which may have lacked collected ones.
  if (has_error_code(catalog, ErrorCode::kNotFound) ||
      root.catalog_checkpoint_id != history.root.catalog_checkpoint_id) {
    FSTORE_CO_RETURN_IF_ERROR(
        co_await confirm_retention(store, history, std::max<uint64_t>(root.catalog_checkpoint_id, 1)));
  }
  co_return catalog;
}

void add_findings(const Findings& findings, KeyNamespace key_namespace, json::object& report) {
  const auto qualify_texts = [&](const auto& texts) {
    json::array array;
    for (const std::string& text : texts) array.emplace_back(key_namespace.qualify_keys_in_text(text));
    return array;
  };
  json::array damage;
  for (const auto& [key, object] : findings.damaged_objects) {
    json::array tables;
    for (const std::string& name : object.tables) tables.emplace_back(escape_unprintable(name));
    damage.push_back(json::object{{"object", key_namespace.qualify_key(key)},
                                  {"problems", qualify_texts(object.problems)},
                                  {"tables", std::move(tables)}});
  }
  report["damage"] = std::move(damage);
  report["notes"] = qualify_texts(findings.notes);
}

void add_catalog_totals(const Catalog& catalog, json::object& report) {
  uint64_t row_count = 0;
  for (const auto& [id, table] : catalog.tables) row_count += TableSize(table.descriptor).row_count;
  uint64_t total_bytes = 0;
  uint64_t live_bytes = 0;
  for (const auto& [id, usage] : catalog.packs) {
    total_bytes += usage.total_bytes;
    live_bytes += usage.live_bytes;
  }
  const auto count_leases = [&](Lease::State state) {
    return std::ranges::count(catalog.leases, state, [](const auto& entry) { return entry.second.state; });
  };
  report.insert({{"table_count", catalog.tables.size()},
                 {"stored_row_count", row_count},
                 {"live_bytes", live_bytes},
                 {"pack_count", catalog.packs.size()},
                 {"pack_bytes", total_bytes},
                 {"open_import_count", count_leases(Lease::State::kImporting)},
                 {"open_export_count", count_leases(Lease::State::kExporting)}});
}

json::object describe_change(const CatalogEntry* before, const CatalogEntry* after) {
  FSTORE_CHECK(before != nullptr || after != nullptr);
  const CatalogEntry& table = after != nullptr ? *after : *before;
  const bool is_renamed = before != nullptr && before->name != table.name;
  const TableSize old_size(before != nullptr ? before->descriptor : TableDescriptor());
  const TableSize new_size(after != nullptr ? after->descriptor : TableDescriptor());
  return {{"change", before == nullptr  ? "created"
                     : after == nullptr ? "dropped"
                     : is_renamed       ? "renamed"
                                        : "rewritten"},
          {"id", table.id},
          {"name", escape_unprintable(table.name)},
          {"previous_name", is_renamed ? json::value(escape_unprintable(before->name)) : nullptr},
          {"stored_row_change", static_cast<int64_t>(new_size.row_count - old_size.row_count)},
          {"byte_change", static_cast<int64_t>(new_size.byte_count - old_size.byte_count)}};
}

Task<Result<json::object>> describe_checkpoints(ObjectStore& store, History& history) {
  const Root& root = history.root;
  const uint64_t collected_id = root.checkpoint.id - root.checkpoint_terms.size();
  const Result<std::vector<Manifest>> manifests =
      co_await retry_while_corrupt([&] { return read_manifests(store, root, collected_id); });
  if (has_error_code(manifests, ErrorCode::kNotFound)) {
    FSTORE_CO_RETURN_IF_ERROR(co_await confirm_retention(store, history, collected_id + 1));
  }
  FSTORE_CO_RETURN_IF_ERROR(manifests);
  json::array rows;
  for (const Manifest& manifest : *manifests) {
    const Checkpoint& checkpoint = manifest.checkpoint;
    rows.push_back(json::object{{"id", checkpoint.id},
                                {"term", root.get_checkpoint_name(checkpoint.id).term},
                                {"position", checkpoint.point.position},
                                {"schema_epoch", checkpoint.point.schema_epoch},
                                {"changed_table_count", manifest.tables.size()},
                                {"dropped_table_count", manifest.dropped_tables.size()},
                                {"changed_pack_count", manifest.packs.size()},
                                {"is_available", checkpoint.id >= history.get_first_id()}});
  }
  json::object report;
  report["checkpoints"] = std::move(rows);
  co_return report;
}

Task<Result<json::object>> describe_tables(ObjectStore& store, History& history, std::optional<uint64_t> checkpoint_id,
                                           std::string prefix) {
  const Result<Catalog> catalog =
      co_await read_catalog_at(store, history, checkpoint_id.value_or(history.root.checkpoint.id));
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  std::vector<const CatalogEntry*> tables;
  for (const auto& [id, table] : catalog->tables) {
    if (table.name.starts_with(prefix)) tables.push_back(&table);
  }
  std::ranges::sort(tables, {}, &CatalogEntry::name);
  json::array rows;
  for (const CatalogEntry* table : tables) {
    const TableSize size(table->descriptor);
    rows.push_back(json::object{{"name", escape_unprintable(table->name)},
                                {"id", table->id},
                                {"stored_row_count", size.row_count},
                                {"bytes", size.byte_count},
                                {"run_count", table->descriptor.runs.size()}});
  }
  json::object report{{"checkpoint_id", catalog->checkpoint.id},
                      {"checkpoint_position", catalog->checkpoint.point.position}};
  report["tables"] = std::move(rows);
  co_return report;
}

Task<Result<json::object>> describe_difference(ObjectStore& store, History& history, uint64_t from_id, uint64_t to_id,
                                               std::string prefix) {
  const Result<Catalog> from = co_await read_catalog_at(store, history, from_id);
  FSTORE_CO_RETURN_IF_ERROR(from);
  const Result<Catalog> to = co_await read_catalog_at(store, history, to_id);
  FSTORE_CO_RETURN_IF_ERROR(to);

  // The earlier and the later entry of each table, by its last name and its id.
  std::map<std::pair<std::string_view, TableId>, std::pair<const CatalogEntry*, const CatalogEntry*>> changes;
  for (const auto& [id, table] : from->tables) {
    if (!to->tables.contains(id) && table.name.starts_with(prefix)) changes[{table.name, id}] = {&table, nullptr};
  }
  for (const auto& [id, table] : to->tables) {
    const auto entry = from->tables.find(id);
    const CatalogEntry* before = entry != from->tables.end() ? &entry->second : nullptr;
    if (before != nullptr && before->name == table.name && before->descriptor == table.descriptor) continue;
    if (table.name.starts_with(prefix) || (before != nullptr && before->name.starts_with(prefix))) {
      changes[{table.name, id}] = {before, &table};
    }
  }
  json::array rows;
  for (const auto& [name, entries] : changes) rows.push_back(describe_change(entries.first, entries.second));
  json::object report{{"from_position", from->checkpoint.point.position},
                      {"to_position", to->checkpoint.point.position}};
  report["changes"] = std::move(rows);
  co_return report;
}

// Starts again from a newer root if the garbage collector overtakes `describe`.
Task<Result<json::object>> describe_history(ObjectStore& store,
                                            absl::FunctionRef<Task<Result<json::object>>(History&)> describe) {
  for (int restart_count = 0;; ++restart_count) {
    Result<History> history = co_await read_history(store);
    FSTORE_CO_RETURN_IF_ERROR(history);
    Result<json::object> report = co_await describe(*history);
    if (!history->is_outdated || restart_count == kMaxRestartCount) co_return report;
  }
}

}  // namespace

Task<Result<json::object>> report_summary(ObjectStore& store) {
  Findings findings;
  const Result<std::optional<StoredDatabase>> database =
      co_await read_database(store, MetadataScope::kNeeded, findings);
  FSTORE_CO_RETURN_IF_ERROR(database);
  json::object report;
  if (*database) {
    const auto& [root, catalog, log] = **database;
    uint64_t object_count = 0;
    uint64_t object_bytes = 0;
    const auto count_object = [&](const ObjectSummary& object) {
      ++object_count;
      object_bytes += object.size;
      return true;
    };
    std::vector<std::string> prefixes{""};
    if (has_long_log(root)) {
      prefixes = {"checkpoints/", "packs/"};
      findings.notes.push_back(fmt::format("the object totals leave out the {} log segments of the history",
                                           root.get_log_floor() - root.get_oldest_log_slot().sequence));
    }
    if (root.has_open_generation(store.get_location())) {
      findings.notes.push_back(fmt::format(
          "writes commit on log nodes, which may hold acknowledged writes after position {}", log.end_position));
    }
    for (const std::string& prefix : prefixes)
      FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {prefix}, count_object));
    report = {{"database_id", fmt::format("{:016x}", root.get_public_id(store.get_location()))},
              {"key_namespace", root.key_namespace.id != 0 ? std::to_string(root.key_namespace.id) : "none"},
              {"format_version", fmt::underlying(root.stored_format)},
              {"term", root.term},
              {"primary_address", escape_unprintable(root.primary_address)},
              {"checkpoint_id", root.checkpoint.id},
              {"checkpoint_position", root.checkpoint.point.position},
              {"log_end_position", log.end_position},
              {"log_segment_count", log.segment_count},
              {"log_bytes", log.byte_count}};
    if (!root.origins.empty()) {
      report.insert({{"copied_database_id", fmt::format("{:016x}", root.origins.back().database_id)},
                     {"copied_position", root.origins.back().source_position}});
    }
    add_catalog_totals(catalog, report);
    report.insert({{"object_count", object_count}, {"object_bytes", object_bytes}});
  }
  add_findings(findings, store.get_key_namespace(), report);
  co_return report;
}

Task<Result<json::object>> report_checkpoints(ObjectStore& store) {
  co_return co_await describe_history(store, [&](History& history) { return describe_checkpoints(store, history); });
}

Task<Result<json::object>> report_tables(ObjectStore& store, std::optional<uint64_t> checkpoint_id,
                                         std::string prefix) {
  co_return co_await describe_history(
      store, [&](History& history) { return describe_tables(store, history, checkpoint_id, prefix); });
}

Task<Result<json::object>> report_difference(ObjectStore& store, uint64_t from_id, uint64_t to_id, std::string prefix) {
  co_return co_await describe_history(
      store, [&](History& history) { return describe_difference(store, history, from_id, to_id, prefix); });
}

Task<Result<json::object>> report_verification(ObjectStore& store, VerifyOptions options) {
  const Result<Verification> result = co_await verify_database(store, options);
  FSTORE_CO_RETURN_IF_ERROR(result);
  json::object report{{"checkpoint_id", result->checkpoint.id},
                      {"log_end_position", result->log_end_position},
                      {"checked_object_count", result->findings.object_count},
                      {"checked_page_count", result->page_count},
                      {"checked_bytes", result->findings.byte_count},
                      {"kept_checkpoint_count", result->kept_checkpoint_count},
                      {"collected_pack_count", result->collected_pack_count},
                      {"damaged_object_count", result->findings.damaged_objects.size()}};
  add_findings(result->findings, store.get_key_namespace(), report);
  co_return report;
}

}  // namespace fstore::inspect
