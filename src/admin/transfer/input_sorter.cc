#include "admin/transfer/input_sorter.h"

#include <deque>

#include "admin/bulk_load/parallel.h"
#include "admin/bulk_load/progress_log.h"
#include "admin/transfer/sort_buffer.h"
#include "runtime/base/mutex.h"

namespace fstore::transfer {
namespace {

// It changes whenever the parsers give other records for the same text, so that an older journal's are not used.
constexpr std::string_view kSortStepName = "sort 2";

// One thread's view of the table names, which avoids the lock.
class TableIndexCache {
 public:
  explicit TableIndexCache(ImportState& state) : state_(state) {}

  Result<uint32_t> find_index(std::string_view name) {
    if (const auto entry = indexes_.find({name.data(), name.size()}); entry != indexes_.end()) return entry->second;
    if (indexes_.size() == kMaxSize) indexes_.clear();
    return state_.assign_table_index(name).map([&](uint32_t index) { return indexes_[std::string(name)] = index; });
  }

 private:
  static constexpr size_t kMaxSize = 50'000;

  ImportState& state_;
  absl::flat_hash_map<std::string, uint32_t> indexes_;
};

class ChunkSorter {
 public:
  ChunkSorter(const ImportOptions& options, ImportState& state, InputReader& reader, uint64_t total_bytes)
      : options_(options), state_(state), progress_("reading", total_bytes), reader_(reader) {}

  // Runs on each thread. A failure goes to `results_`, so that the earliest one is reported.
  Status sort_chunks(ContinuationCheck check_continuation) {
    std::string buffer;
    SortBuffer rows(state_.get_run_file(), get_row_order(options_), options_.get_memory_per_thread() / 2);
    TableIndexCache tables(state_);
    while (true) {
      FSTORE_RETURN_IF_ERROR(check_continuation());
      MutexLock lock(mutex_);
      if (has_failed_) return {};
      const Result<std::optional<InputChunk>> chunk = reader_.read_chunk(buffer);
      if (chunk && !*chunk) return {};
      Result<SortResult>& result = results_.emplace_back();
      if (!chunk) has_failed_ = true;
      lock.unlock();
      result = chunk.and_then([&](const auto& text) { return sort_chunk(*text, rows, tables); });
      if (!result) has_failed_ = true;
    }
  }

  Result<SortResult> combine_results() {
    const MutexLock lock(mutex_);
    SortResult all;
    for (Result<SortResult>& result : results_) {
      FSTORE_RETURN_IF_ERROR(result);
      std::ranges::move(result->runs, std::back_inserter(all.runs));
      std::ranges::copy(result->declared_tables, std::back_inserter(all.declared_tables));
    }
    return all;
  }

 private:
  Result<SortResult> sort_chunk(const InputChunk& chunk, SortBuffer& rows, TableIndexCache& tables) {
    const FieldMapping& mapping = options_.input.mapping;
    const uint64_t fingerprint = compute_fingerprint(
        kSortStepName, compute_hash(chunk.text), chunk.origin.get_order(), chunk.header_hash,
        mapping.table.value_or(""), mapping.key_columns, mapping.key_separator, get_generated_key_form(options_.input),
        options_.input.format.value_or(FileFormat::kCsv), mapping.keeps_header_case, options_.duplicate_policy);
    // The parser compares the rows of different chunks, so it must also see those that are sorted already.
    if (state_.has_earlier_result(fingerprint)) {
      FSTORE_RETURN_IF_ERROR(parse_chunk(options_.input, chunk, [](const Record&, Origin) { return Status(); }));
    }
    Result<SortResult> result = state_.run_step<SortResult>(fingerprint, [&]() -> Result<SortResult> {
      std::vector<uint32_t> declared_tables;
      FSTORE_RETURN_IF_ERROR(parse_chunk(options_.input, chunk, [&](const Record& record, Origin origin) {
        return tables.find_index(record.table).and_then([&](uint32_t index) {
          if (record.has_row) return rows.add_row(index, {record.key, record.value, false, record.deadline_ms}, origin);
          declared_tables.push_back(index);
          return Status();
        });
      }));
      return rows.flush_runs().map([&](auto runs) { return SortResult{std::move(runs), std::move(declared_tables)}; });
    });
    progress_.add_bytes(chunk.text.size());
    return result;
  }

  const ImportOptions& options_;
  ImportState& state_;
  ProgressLog progress_;
  std::atomic<bool> has_failed_ = false;

  Mutex mutex_;
  InputReader& reader_ ABSL_GUARDED_BY(mutex_);
  std::deque<Result<SortResult>> results_
      ABSL_GUARDED_BY(mutex_);  // In chunk order. A thread fills its element without the lock.
};

// Merges neighboring runs, so that at most `max_run_count` remain or, if that takes several passes, as few as possible.
Result<std::vector<SortedRun>> merge_run_groups(const ImportOptions& options, ImportState& state,
                                                std::span<const SortedRun> runs, size_t max_run_count,
                                                ContinuationCheck check_continuation) {
  const size_t group_size = std::min((runs.size() + max_run_count - 1) / max_run_count, max_run_count);
  std::vector<SortedRun> merged_runs((runs.size() + group_size - 1) / group_size);
  ProgressLog progress("merging", count_run_bytes(runs));
  FSTORE_RETURN_IF_ERROR(
      run_for_each_index(options.get_thread_count(), merged_runs.size(), [&](size_t index, const auto&) {
        const auto group = runs.subspan(index * group_size, std::min(group_size, runs.size() - (index * group_size)));
        const auto merge_group = [&] {
          RunWriter writer(state.get_run_file(), count_run_bytes(group));
          const auto append_row = [&](RowView row) {
            return check_continuation().and_then([&] { return writer.append_row(row); });
          };
          return merge_runs(state.get_run_file(), group, {}, get_row_order(options), get_merge_buffer_bytes(options),
                            append_row)
              .and_then([&] { return writer.finish_run(); });
        };
        return state.run_step<SortedRun>(compute_fingerprint("merge", group), merge_group).map([&](SortedRun run) {
          progress.add_bytes(run.get_byte_count());
          merged_runs[index] = std::move(run);
        });
      }));
  return merged_runs;
}

}  // namespace

Result<SortResult> sort_input(const ImportOptions& options, InputAttributes& attributes, ImportState& state,
                              const std::atomic<bool>& is_interrupted, ContinuationCheck check_continuation) {
  InputReader reader(options.input, attributes, options.get_memory_per_thread() / 4, options.get_thread_count(),
                     is_interrupted);
  const Result<uint64_t> total_bytes = measure_files(options.input);
  FSTORE_RETURN_IF_ERROR(total_bytes);
  ChunkSorter sorter(options, state, reader, *total_bytes);
  FSTORE_RETURN_IF_ERROR(
      run_in_parallel(options.get_thread_count(), [&](const auto&) { return sorter.sort_chunks(check_continuation); }));
  Result<SortResult> result = sorter.combine_results();
  const size_t max_run_count = get_merge_buffer_bytes(options) / kMinRunBufferBytes;
  while (result && result->runs.size() > max_run_count) {
    Result<std::vector<SortedRun>> runs =
        merge_run_groups(options, state, result->runs, max_run_count, check_continuation);
    FSTORE_RETURN_IF_ERROR(runs);
    result->runs = std::move(*runs);
  }
  return result;
}

}  // namespace fstore::transfer
