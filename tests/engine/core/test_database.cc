#include "engine/core/test_database.h"

#include "support/test_import.h"

namespace fstore {

TestDatabase::TestDatabase(size_t cache_bytes) : pages(cache_bytes) {
  primary_.restart_from_checkpoint({});
  follower.restart_from_checkpoint({});
  follower.certify_freshness({.servable = {pages.executor.get_time(), 0}});
}

void TestDatabase::add_operation(OperationType type, TableId table, const std::string& key, const std::string& value) {
  record_.push_back({type, table, record_strings_.emplace_back(key), record_strings_.emplace_back(value)});
}

void TestDatabase::create_table(const std::string& name) {
  add_operation(OperationType::kCreateTable, next_table_id_, name, "");
  model_[name] = {next_table_id_++};
}

void TestDatabase::import_table(const std::string& name, const RowModel& rows) {
  TestImport import(pages.bucket, static_cast<LeaseId>(next_table_id_ / kImportTableCount + 1), primary_fetcher_);
  const ImportedTable& table = import.write_table(name, rows);
  add_operation(OperationType::kAttachPacks, kNoTable, "", encode_value(import.get_contents().packs));
  add_operation(OperationType::kAttachTable, table.id, name, encode_value(table.base));
  model_[name] = {table.id, rows, table.base};
  next_table_id_ = table.id + 1;
}

void TestDatabase::drop_table(const std::string& name) {
  add_operation(OperationType::kDropTable, model_.at(name).id, name, "");
  model_.erase(name);
}

void TestDatabase::rename_table(const std::string& name, const std::string& new_name) {
  add_operation(OperationType::kRenameTable, model_.at(name).id, name, new_name);
  model_[new_name] = model_.extract(name).mapped();
}

void TestDatabase::truncate_table(const std::string& name) {
  drop_table(name);
  create_table(name);
}

void TestDatabase::write_row(const std::string& table, const std::string& key,
                             const std::optional<std::string>& value) {
  TableModel& model = model_.at(table);
  add_operation(value ? OperationType::kPutRow : OperationType::kDeleteRow, model.id, key, value.value_or(""));
  model.rows.erase(key);
  if (value) model.rows[key] = *value;
}

void TestDatabase::finish_record() {
  if (!record_.empty()) builder_.add_record(std::exchange(record_, {}));
  record_strings_.clear();
}

void TestDatabase::commit_segment(bool ends_with_cut) {
  finish_record();
  const LogPoint point = primary_.get_snapshot()->point;
  segments_.push_back(
      decode_segment(builder_.finish_segment({1, point.next_slot, point.position, ends_with_cut})).value());
  history_.push_back(model_);
  ASSERT_TRUE(primary_.apply_segment(segments_.back()));
}

void TestDatabase::write_checkpoint(const CheckpointWorkers& workers) {
  commit_segment(true);
  const auto snapshot = primary_.get_snapshot();
  Catalog catalog = get_catalog();
  CheckpointBuilder builder({pages.store, errors_, roots_, primary_fetcher_, primary_, workers}, {.page_bytes = 128},
                            catalog, packs_, snapshot->get_frozen_memtables(0, UINT64_MAX), {});
  manifests_.push_back(pages.scheduler.run_task(pages.executor, builder.build_checkpoint()).manifest);
  pages.scheduler.run_task(pages.executor, packs_.flush_packs());
  ASSERT_TRUE(primary_.commit_adoption(AdoptionPlan::prepare(*snapshot, catalog)));
  catalogs_.push_back(std::move(catalog));
}

Catalog TestDatabase::get_changes(uint64_t checkpoint_id) const {
  Catalog changes;
  for (const Manifest& manifest : std::span(manifests_).subspan(checkpoint_id)) {
    changes.apply_manifest(decode_object<Manifest>(encode_object(manifest)).value());
  }
  return changes;
}

void TestDatabase::apply_log(size_t segment_count) {
  for (size_t index = follower.get_snapshot()->point.next_slot.sequence;
       index < std::min(segment_count, segments_.size()); ++index) {
    ASSERT_TRUE(follower.apply_segment(segments_[index]));
  }
}

AdoptionPlan TestDatabase::prepare_adoption() const {
  const auto snapshot = follower.get_snapshot();
  return AdoptionPlan::prepare(*snapshot, get_changes(snapshot->checkpoint.id));
}

void TestDatabase::catch_up() {
  apply_log();
  ASSERT_TRUE(follower.commit_adoption(prepare_adoption()));
}

std::optional<std::string> TestDatabase::read_row(const Snapshot& snapshot, const std::string& table,
                                                  const std::string& key) {
  return read_table(pages, snapshot, snapshot.names.find_table(table).value(), key);
}

void TestDatabase::check_snapshot(const Snapshot& snapshot) {
  const DatabaseModel& model = history_.at(snapshot.point.next_slot.sequence);
  std::vector<std::string> names;
  snapshot.names.visit_names({}, SIZE_MAX, [&](std::string_view name) { names.emplace_back(name); });
  std::vector<std::string> expected_names;
  for (const auto& [name, table] : model) expected_names.push_back(name);
  ASSERT_EQ(names, expected_names);

  for (const auto& [name, table] : model) {
    SCOPED_TRACE("table " + name);
    ASSERT_EQ(snapshot.names.find_table(name), table.id);
    for (const ScanRequest& request : {ScanRequest(), generate_scan(random_)}) {
      ASSERT_EQ(scan_table(pages, snapshot, table.id, request), scan_model(table.rows, request));
    }
    for (int probe = 0; probe < 4; ++probe) {
      const std::string key = generate_key(random_, 3);
      ASSERT_EQ(read_row(snapshot, name, key), read_model(table.rows, key));
    }
  }
  check_handles(snapshot, model);
}

void TestDatabase::check_handles(const Snapshot& snapshot, const DatabaseModel& model) const {
  const Catalog& catalog = catalogs_.at(snapshot.checkpoint.id);
  size_t live_handle_count = 0;
  for (const auto& [name, table] : model) {
    const TableHandle* handle = snapshot.handles.find(table.id);
    const auto entry = catalog.tables.find(table.id);
    live_handle_count += handle != nullptr ? 1 : 0;
    EXPECT_TRUE((handle != nullptr ? handle->descriptor : TableDescriptor()) ==
                (entry != catalog.tables.end() ? entry->second.descriptor : TableDescriptor{table.imported_base}))
        << "the handle of table " << name << " is not that of checkpoint " << snapshot.checkpoint.id;
  }
  EXPECT_EQ(snapshot.handles.size(), live_handle_count) << "a handle of a dropped table remains";
}

}  // namespace fstore
