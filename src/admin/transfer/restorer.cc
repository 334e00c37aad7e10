#include "admin/transfer/restorer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/bulk_load/acknowledged_log.h"
#include "admin/bulk_load/pack_uploader.h"
#include "admin/bulk_load/parallel.h"
#include "admin/bulk_load/progress_log.h"
#include "admin/bulk_load/tree_builder.h"
#include "admin/transfer/slice_queue.h"
#include "admin/transfer/tenant_check.h"
#include "admin/transfer/text.h"
#include "admission/tenant_prefix.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::transfer {
namespace {

constexpr size_t kUploadBytesPerThread = 2 * PackUploader::kPackBytes + kMiB;

// Threads write the leaves of their slices independently, and link them into the trees in order.
class TableCopier {
 public:
  // `names` are the new names of the source's tables.
  TableCopier(const TableSource& source, const LeaseKeeper& import, std::span<const std::string> names)
      : source_(source),
        import_(import),
        pack_ids_{get_first_import_pack(import.get_id()), get_first_import_pack(import.get_id()) + UINT32_MAX},
        slices_(source),
        progress_("restoring", source.count_page_bytes()) {
    for (const std::string& name : names) contents_.tables.push_back({get_table_id(contents_.tables.size()), name});
  }

  Result<ImportContents> copy_tables(size_t thread_count) {
    FSTORE_RETURN_IF_ERROR(
        source_.explain_error(run_in_parallel(thread_count, [&](const auto&) { return copy_slices(); })));
    FSTORE_RETURN_IF_ERROR(flush_packs(link_uploader_));
    const MutexLock lock(mutex_);
    return std::move(contents_);
  }

 private:
  struct CopiedRange {
    size_t table_index;
    TreeFragment fragment;
    bool ends_table;
  };

  [[nodiscard]] TableId get_table_id(size_t index) const { return get_first_import_table(import_.get_id()) + index; }

  Status copy_slices() {
    PackUploader uploader(source_.get_database(), pack_ids_, kUploadBytesPerThread);
    TreeBuilder builder(uploader);
    std::vector<CopiedRange> ranges;
    const auto copy_range = [&](const TableRange& range, std::span<const Row> rows) {
      const auto table_index = static_cast<size_t>(range.table - source_.get_tables().data());
      uploader.set_table(get_table_id(table_index));
      for (const Row& row : rows) builder.add_row(row);
      ranges.push_back({table_index, builder.finish_fragment(), !range.keys.upper});
      progress_.add_bytes(ranges.back().fragment.byte_count);
    };
    FSTORE_RETURN_IF_ERROR(slices_.process_slices(
        [&](const Slice& slice) {
          return read_slice(source_, slice, copy_range).and_then([&] { return uploader.get_status(); });
        },
        [&] { return link_ranges(std::exchange(ranges, {})); }));
    return flush_packs(uploader);
  }

  Status link_ranges(std::vector<CopiedRange> ranges) {
    const MutexLock lock(mutex_);
    for (CopiedRange& range : ranges) {
      link_uploader_.set_table(get_table_id(range.table_index));
      link_builder_.add_fragment(std::move(range.fragment));
      if (range.ends_table) contents_.tables[range.table_index].base = link_builder_.finish_tree();
    }
    return link_uploader_.get_status().and_then([&] { return import_.check_lease(); });
  }

  Status flush_packs(PackUploader& uploader) {
    const Result<std::vector<PackUsage>> packs = uploader.flush_packs();
    FSTORE_RETURN_IF_ERROR(packs);
    const MutexLock lock(mutex_);
    std::ranges::copy(*packs, std::back_inserter(contents_.packs));
    contents_.saved_bytes += uploader.get_saved_bytes();
    return {};
  }

  const TableSource& source_;
  const LeaseKeeper& import_;
  PackIdRange pack_ids_;
  SliceQueue slices_;
  ProgressLog progress_;
  PackUploader link_uploader_{source_.get_database(), pack_ids_, kUploadBytesPerThread};
  TreeBuilder link_builder_{link_uploader_};
  Mutex mutex_;
  ImportContents contents_ ABSL_GUARDED_BY(mutex_);
};

Task<Result<PastTables>> read_tables(ObjectStore& store, Root root, HistoryTarget target, std::string prefix,
                                     RetryLimit retry_limit) {
  Root base = root;
  if (target.is_past()) {
    const Result<KeptCheckpoint> kept = find_kept_checkpoint(root, target);
    FSTORE_CO_RETURN_IF_ERROR(kept);
    base = root.rewind_to(*kept);
  }
  Result<Catalog> catalog = co_await read_catalog(store, base);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  co_return co_await replay_tables(store, root, std::move(*catalog), target, std::move(prefix), {}, retry_limit);
}

std::vector<std::string> get_names(std::span<const CatalogEntry> tables) {
  std::vector<std::string> names;
  std::ranges::transform(tables, std::back_inserter(names), &CatalogEntry::name);
  return names;
}

class Restorer {
 public:
  Restorer(DatabaseClient& database, const RestoreOptions& options)
      : database_(database), options_(options), prefix_(options.new_prefix.value_or(options.source.prefix)) {}

  Result<RestoreSummary> run() {
    FSTORE_RETURN_IF_ERROR(check_request());
    const Result<std::unique_ptr<TableSource>> source = TableSource::open(database_, options_.source);
    FSTORE_RETURN_IF_ERROR(source);
    FSTORE_RETURN_IF_ERROR(prepare_names((*source)->get_position(), get_names((*source)->get_tables())));

    const Duration lease_duration = options_.source.lease_duration;
    const Result<LeaseGrant> grant = begin_lease(database_, LeaseKind::kImport, lease_duration);
    FSTORE_RETURN_IF_ERROR(grant);
    LeaseKeeper import(database_, LeaseKind::kImport, grant->id, lease_duration);
    const Status status =
        TableCopier(**source, import, names_)
            .copy_tables(options_.source.thread_count)
            .and_then([&](ImportContents&& contents) { return commit_tables({grant->id, std::move(contents)}); });
    if (!status) import.release_lease();
    return status.map([&] { return summary_; });
  }

  Result<RestorePlan> make_plan() {
    FSTORE_RETURN_IF_ERROR(check_request());
    FSTORE_RETURN_IF_ERROR(check_target_time(options_.source.target));
    const Result<PastTables> source = list_tables(options_.source.target, options_.source.prefix);
    FSTORE_RETURN_IF_ERROR(source);
    FSTORE_RETURN_IF_ERROR(prepare_names(source->position, get_names(source->tables)));
    RestorePlan plan{source->position};
    for (const std::string& name : names_) plan.changes[name] = TableChange::kCreate;
    if (!is_replacing()) return plan;
    const Result<PastTables> current = list_tables({}, prefix_);
    FSTORE_RETURN_IF_ERROR(current);
    for (const CatalogEntry& table : current->tables) {
      plan.changes[table.name] =
          std::ranges::binary_search(names_, table.name) ? TableChange::kReplace : TableChange::kDrop;
    }
    return plan;
  }

 private:
  [[nodiscard]] bool is_replacing() const { return options_.existing_tables == ExistingTables::kReplace; }

  Status check_request() {
    const std::string& source_prefix = options_.source.prefix;
    if (is_replacing() && prefix_ != source_prefix && source_prefix.starts_with(prefix_)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--replace would drop the tables of --prefix {} too, since --rename-prefix {} covers them",
                        quote_for_message(source_prefix), quote_for_message(prefix_));
    }
    return database_.retry_request([&] { return database_.check_rights_once({"IMPORT.BEGIN"}); });
  }

  Status prepare_names(Position source_position, std::span<const std::string> source_names) {
    summary_.source_position = source_position;
    FSTORE_RETURN_IF_ERROR(derive_names(source_names));
    const Result<TenantRule> rule = fetch_tenant_rule(database_);
    FSTORE_RETURN_IF_ERROR(rule);
    if (options_.allows_multiple_tenants || (options_.is_whole_database && !options_.new_prefix)) {
      sends_multitenant_ = true;
    } else {
      FSTORE_RETURN_IF_ERROR(check_destination_tenants(*rule));
      FSTORE_RETURN_IF_ERROR(check_source_tenants(*rule, source_names));
    }
    return is_replacing() ? Status() : check_names_are_free();
  }

  Status check_destination_tenants(const TenantRule& rule) {
    if (contains_tenant_name(prefix_, rule) || (!is_replacing() && !options_.new_prefix)) return {};
    const Result<PastTables> current = list_tables({}, prefix_);
    FSTORE_RETURN_IF_ERROR(current);
    std::vector<std::string> matched_names = get_names(current->tables);
    if (!is_replacing() && (matched_names.empty() || are_in_named_tenant(names_, prefix_, rule))) return {};
    std::ranges::copy(names_, std::back_inserter(matched_names));
    return make_multiple_tenants_error(options_.new_prefix ? "--rename-prefix" : "--prefix", prefix_, rule,
                                       matched_names);
  }

  [[nodiscard]] Status check_source_tenants(const TenantRule& rule, std::span<const std::string> source_names) const {
    const std::string& prefix = options_.source.prefix;
    if (options_.is_whole_database) {
      // Only a --rename-prefix with a tenant's name merges the tenants of the source.
      if (!contains_tenant_name(prefix_, rule) || source_names.empty()) return {};
      const auto get_tenant_name = [&](const std::string& name) { return rule.get_tenant_name(name); };
      if (std::ranges::adjacent_find(source_names, std::not_equal_to(), get_tenant_name) == source_names.end())
        return {};
    } else if (contains_tenant_name(prefix, rule) ||
               (!is_replacing() && are_in_named_tenant(source_names, prefix, rule))) {
      return {};
    }
    return make_multiple_tenants_error("--prefix", prefix, rule, source_names);
  }

  Status derive_names(std::span<const std::string> source_names) {
    if (source_names.size() > kImportTableCount) {
      return make_error(ErrorCode::kInvalidArgument, "--prefix selects {} tables, and one restore takes {}",
                        source_names.size(), kImportTableCount);
    }
    for (const std::string& source_name : source_names) {
      const std::string& name = names_.emplace_back(prefix_ + source_name.substr(options_.source.prefix.size()));
      if (!name.empty() && name.size() <= kMaxTableNameBytes) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "--rename-prefix gives table {} a name of {} bytes; expected 1 to {}",
                        quote_for_message(source_name), name.size(), kMaxTableNameBytes);
    }
    return names_.empty() ? check_empty_source() : Status();
  }

  // Without tables, a restore can only drop those that its prefix has now, as when it undoes another. With
  // --rename-prefix, a mistyped --prefix would drop them too.
  Status check_empty_source() {
    if (is_replacing() && prefix_ == options_.source.prefix) {
      const Result<PastTables> current = list_tables({}, prefix_);
      FSTORE_RETURN_IF_ERROR(current);
      if (!current->tables.empty()) {
        spdlog::warn("no table's name starts with {} at position {}, so --replace drops the {} that do now",
                     quote_for_message(prefix_), summary_.source_position, current->tables.size());
        return {};
      }
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "no table's name starts with {} at position {}; fstore history --prefix lists when one did",
                      quote_for_message(options_.source.prefix), summary_.source_position);
  }

  Result<PastTables> list_tables(const HistoryTarget& target, const std::string& prefix) {
    FSTORE_RETURN_IF_ERROR(wait_until_log_is_stored(database_));
    return database_.retry_request([&] {
      Result<PastTables> tables = database_.read_root().and_then([&](const Root& root) {
        return database_.run_task(
            read_tables(database_.get_store(), root, target, prefix, database_.get_retry_limit()));
      });
      if (has_error_code(tables, ErrorCode::kNotFound)) tables.error().code = ErrorCode::kUnavailable;  // Collected.
      return tables;
    });
  }

  // The commit would fail too, but only after the copy.
  Status check_names_are_free() {
    const Result<PastTables> current = list_tables({}, prefix_);
    FSTORE_RETURN_IF_ERROR(current);
    for (const CatalogEntry& table : current->tables) {
      if (!std::ranges::binary_search(names_, table.name)) continue;
      return make_error(ErrorCode::kInvalidArgument, "table {} exists; pass --replace or --rename-prefix",
                        quote_for_message(table.name));
    }
    return {};
  }

  Status commit_tables(const FinishedImport& import) {
    FSTORE_RETURN_IF_ERROR(database_.check_interrupt());
    const Result<ImportCommit> commit =
        commit_imports(database_, {&import, 1}, options_.existing_tables, ReplacedPrefix{prefix_, sends_multitenant_});
    FSTORE_RETURN_IF_ERROR(commit);
    summary_.import = {import.id, *commit};
    summary_.import.add_contents(import.contents);
    return {};
  }

  DatabaseClient& database_;
  const RestoreOptions& options_;
  std::string prefix_;              // Of the restored tables.
  std::vector<std::string> names_;  // The same; sorted.
  bool sends_multitenant_ = false;
  RestoreSummary summary_;
};

}  // namespace

Result<RestoreSummary> restore_tables(DatabaseClient& database, const RestoreOptions& options) {
  return Restorer(database, options).run();
}

Result<RestorePlan> plan_restore(DatabaseClient& database, const RestoreOptions& options) {
  return Restorer(database, options).make_plan();
}

}  // namespace fstore::transfer
