#include "admin/transfer/table_uploader.h"

#include <spdlog/spdlog.h>

#include "admin/bulk_load/pack_uploader.h"
#include "admin/bulk_load/parallel.h"
#include "admin/bulk_load/progress_log.h"
#include "admin/transfer/text.h"

namespace fstore::transfer {
namespace {

constexpr size_t kMinRangeBytes = 8 * kMiB;
constexpr size_t kMaxRangeCount = 128;
constexpr size_t kRangesPerThread = 4;
constexpr size_t kPreferredRangeBytes = 256 * kMiB;
constexpr size_t kStatusCheckIntervalBytes = kMiB;

// A range ends with a wait for its last packs, so ranges are large. They are the unit of resumption, and of balance.
size_t choose_range_count(uint64_t total_bytes, size_t thread_count) {
  const size_t count = std::max(total_bytes / kPreferredRangeBytes, kRangesPerThread * thread_count);
  return std::min({count, total_bytes / kMinRangeBytes, kMaxRangeCount});
}

struct UploadContext {
  const ImportOptions& options;
  DatabaseClient& database;
  ImportState& state;
  TableId first_table;
  PackIdRange pack_ids;
  ContinuationCheck check_continuation;
  ProgressLog progress;
};

// Writes the rows of one range.
class RangeWriter {
 public:
  RangeWriter(UploadContext& context, const RowRange& range)
      : context_(context),
        range_(range),
        uploader_(context.database, context.pack_ids, context.options.get_memory_per_thread() * 3 / 8) {}

  Status add_row(RowView row) {
    const RowKey key = row.get_key();
    unreported_bytes_ += row.get_bytes().size();
    if (unreported_bytes_ >= kStatusCheckIntervalBytes) {
      context_.progress.add_bytes(std::exchange(unreported_bytes_, 0));
      FSTORE_RETURN_IF_ERROR(uploader_.get_status().and_then(context_.check_continuation));
    }
    if (result_.tables.empty() || result_.tables.back().index != key.table_index) {
      finish_table();
      result_.tables.push_back({key.table_index});
      uploader_.set_table(context_.first_table + key.table_index);
    } else if (key.key == last_key_) {
      return skip_duplicate(row);
    }
    last_key_ = key.key;
    last_origin_ = row.get_header().origin;
    builder_.add_row(row.get_row());
    return {};
  }

  Result<UploadResult> finish_range() {
    finish_table();
    return uploader_.flush_packs().map([&](std::vector<PackUsage> packs) {
      result_.packs = std::move(packs);
      result_.saved_bytes = uploader_.get_saved_bytes();
      return std::move(result_);
    });
  }

 private:
  Status skip_duplicate(RowView row) {
    ++result_.duplicate_count;
    if (context_.options.duplicate_policy != DuplicatePolicy::kRefuse) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: the key {} of table {} is already on {}; to keep one, pass --on-duplicate first or last{}",
                      describe_origin(context_.options.input, row.get_header().origin), quote_for_message(last_key_),
                      quote_for_message(context_.state.get_table_names()[row.get_key().table_index]),
                      describe_origin(context_.options.input, last_origin_),
                      context_.options.input.mapping.has_named_columns() ? "; to keep all, pass --generate-keys" : "");
  }

  void finish_table() {
    if (result_.tables.empty()) return;
    UploadResult::Table& table = result_.tables.back();
    const auto is_in_table = [&](const std::optional<std::string>& bound) {
      return bound && RowView(bound->data()).get_key().table_index == table.index;
    };
    if (is_in_table(range_.lower) || is_in_table(range_.upper)) {
      table.fragment = builder_.finish_fragment();
    } else {
      const Tree tree = builder_.finish_tree();
      table.fragment = {{{"", tree.root}}, tree.row_count, tree.byte_count};  // No page will need its first key.
    }
  }

  UploadContext& context_;
  const RowRange& range_;
  PackUploader uploader_;
  TreeBuilder builder_{uploader_};
  UploadResult result_;
  std::string last_key_;
  Origin last_origin_;
  size_t unreported_bytes_ = 0;
};

Result<ImportContents> link_fragments(UploadContext& context, std::vector<UploadResult> results,
                                      std::span<const uint32_t> declared_tables) {
  absl::btree_map<uint32_t, std::vector<TreeFragment>> tables;
  for (const uint32_t index : declared_tables) tables[index];
  ImportContents contents;
  uint64_t duplicate_count = 0;
  for (UploadResult& result : results) {
    for (auto& [index, fragment] : std::exchange(result.tables, {})) tables[index].push_back(std::move(fragment));
    std::ranges::copy(result.packs, std::back_inserter(contents.packs));
    contents.saved_bytes += result.saved_bytes;
    duplicate_count += result.duplicate_count;
  }
  if (duplicate_count > 0) spdlog::warn("skipped {} rows with duplicate keys", duplicate_count);

  PackUploader uploader(context.database, context.pack_ids, 0);
  TreeBuilder builder(uploader);
  for (auto& [index, fragments] : tables) {
    uploader.set_table(context.first_table + index);
    for (TreeFragment& fragment : fragments) builder.add_fragment(std::move(fragment));
    contents.tables.push_back(
        {context.first_table + index, context.state.get_table_names()[index], builder.finish_tree()});
  }
  return uploader.flush_packs().map([&](const std::vector<PackUsage>& packs) {
    std::ranges::copy(packs, std::back_inserter(contents.packs));
    contents.saved_bytes += uploader.get_saved_bytes();
    return std::move(contents);
  });
}

}  // namespace

Result<ImportContents> upload_tables(const ImportOptions& options, DatabaseClient& database, ImportState& state,
                                     const ImportAttempt& attempt, const SortResult& input,
                                     ContinuationCheck check_continuation) {
  const uint64_t total_bytes = count_run_bytes(input.runs);
  const Result<std::vector<RowRange>> ranges =
      partition_runs(state.get_run_file(), input.runs, choose_range_count(total_bytes, options.get_thread_count()));
  FSTORE_RETURN_IF_ERROR(ranges);
  const PackId first_pack = get_first_import_pack(attempt.import) + (PackId{attempt.index} * kPacksPerAttempt);
  UploadContext context{options,
                        database,
                        state,
                        get_first_import_table(attempt.import),
                        {first_pack, first_pack + kPacksPerAttempt},
                        check_continuation,
                        {"uploading", total_bytes}};
  const uint64_t plan =
      compute_fingerprint("plan", attempt.database_id ^ attempt.token, attempt.import, input.runs, ranges->size());
  std::vector<UploadResult> results(ranges->size());
  size_t resumed_count = 0;
  for (size_t index = 0; index < ranges->size(); ++index) {
    resumed_count += state.has_earlier_result(compute_fingerprint("upload", plan, index)) ? 1 : 0;
  }
  if (resumed_count > 0) spdlog::info("{} of {} ranges are already in the store", resumed_count, ranges->size());
  context.progress.skip_bytes(total_bytes / ranges->size() * resumed_count);

  const auto upload_range = [&](size_t index, const std::atomic<bool>& has_failed) {
    const auto write_range = [&] {
      RangeWriter writer(context, (*ranges)[index]);
      const auto add_row = [&](RowView row) {
        return has_failed ? make_error(ErrorCode::kUnavailable, "another range failed") : writer.add_row(row);
      };
      return merge_runs(state.get_run_file(), input.runs, (*ranges)[index], get_row_order(options),
                        get_merge_buffer_bytes(options), add_row)
          .and_then([&] { return writer.finish_range(); });
    };
    return state.run_step<UploadResult>(compute_fingerprint("upload", plan, index), write_range)
        .map([&](UploadResult result) { results[index] = std::move(result); });
  };
  FSTORE_RETURN_IF_ERROR(run_for_each_index(options.get_thread_count(), ranges->size(), upload_range));
  return link_fragments(context, std::move(results), input.declared_tables);
}

}  // namespace fstore::transfer
