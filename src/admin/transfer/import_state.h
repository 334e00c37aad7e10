#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "admin/bulk_load/tree_builder.h"
#include "admin/transfer/sorted_run.h"
#include "runtime/base/mutex.h"
#include "storage/format/import.h"

namespace fstore::transfer {

// The result of sorting one chunk of the input, or of merging runs.
struct SortResult {
  std::vector<SortedRun> runs;
  std::vector<uint32_t> declared_tables;  // They exist even without rows.

  static void visit_fields(auto& self, auto& archive) { archive(self.runs, self.declared_tables); }
};

// One range of the sorted rows, whose pages are durable in the store.
struct UploadResult {
  struct Table {
    uint32_t index = 0;
    TreeFragment fragment;

    static void visit_fields(auto& self, auto& archive) { archive(self.index, self.fragment); }
  };

  std::vector<Table> tables;
  std::vector<PackUsage> packs;
  uint64_t duplicate_count = 0;
  uint64_t saved_bytes = 0;  // By compression.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.tables, self.packs, self.duplicate_count, self.saved_bytes);
  }
};

// The import on the primary that the work belongs to.
struct ImportAttempt {
  uint64_t database_id = 0;
  LeaseId import = 0;
  uint32_t index = 0;  // Each process that works on an import has its own pack ids.
  uint64_t lease_ms = 0;
  // Once set, `contents` may have been committed or staged.
  uint64_t finished_fingerprint = 0;
  ImportContents contents;
  // A copy of the database has the same id, and may give `import` to another importer. So a resumable import stores
  // this random number beside its packs. Journals of version 0.1.0 have neither it nor the URL.
  uint64_t token = 0;
  std::string store_url;
  bool is_token_stored = false;  // Until then, the import has uploaded nothing else.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.database_id, self.import, self.index, self.lease_ms, self.finished_fingerprint, self.contents);
    if constexpr (requires { archive.is_at_end(); }) {
      if (archive.is_at_end()) return;
    }
    archive(self.token, self.store_url, self.is_token_stored);
  }
};

// The local data of an import: its run file, its table names and, if it is resumable, a journal of finished steps.
// A step is identified by a fingerprint of its inputs, so a changed input never reuses a result. Thread-safe.
class ImportState {
 public:
  // The run file has no name, so it disappears with the process.
  static Result<std::unique_ptr<ImportState>> create_temporary(const std::string& directory);
  // Continues from the files that an earlier process left in `directory`, and locks them.
  static Result<std::unique_ptr<ImportState>> open_resumable(const std::string& directory);

  [[nodiscard]] RunFile& get_run_file() { return run_file_; }
  Result<uint32_t> assign_table_index(std::string_view name);
  // Requires that no thread assigns an index while the result is in use.
  [[nodiscard]] std::span<const std::string> get_table_names() const {
    const MutexLock lock(names_mutex_);
    return table_names_;
  }

  // Returns the result of the step that an earlier process finished, or else runs `compute` and records its result.
  template <typename T>
  Result<T> run_step(uint64_t fingerprint, absl::FunctionRef<Result<T>()> compute) {
    if (const auto entry = results_.find(fingerprint); entry != results_.end()) {
      if (std::optional<T> result = decode_value<T>(entry->second)) return std::move(*result);
    }
    Result<T> result = compute();
    if (result && is_resumable()) FSTORE_RETURN_IF_ERROR(append_entry(fingerprint, encode_value(*result)));
    return result;
  }
  [[nodiscard]] bool has_earlier_result(uint64_t fingerprint) const { return results_.contains(fingerprint); }

  // The last one that an earlier process saved.
  [[nodiscard]] std::optional<ImportAttempt> find_earlier_attempt() const;
  Status save_attempt(const ImportAttempt& attempt);

  [[nodiscard]] bool is_resumable() const { return !directory_.empty(); }
  // Makes every later use of the directory fail with `description`. The caller of a process that dies after its commit
  // cannot tell that repeating the command would replace the tables again, along with the writes made since.
  [[nodiscard]] Status write_receipt(std::string_view description) const;
  // Deletes the other files of a resumable import.
  void remove_files() const;

 private:
  ImportState() = default;

  Status replay_journal(File journal);
  Status append_entry(uint64_t fingerprint, std::string result);

  std::string directory_;
  RunFile run_file_;
  absl::flat_hash_map<uint64_t, std::string> results_;  // Of earlier processes; constant after opening.

  mutable Mutex names_mutex_;
  absl::flat_hash_map<std::string, uint32_t> table_indexes_ ABSL_GUARDED_BY(names_mutex_);
  std::vector<std::string> table_names_ ABSL_GUARDED_BY(names_mutex_);

  Mutex journal_mutex_;
  File journal_ ABSL_GUARDED_BY(journal_mutex_);
  uint64_t journal_size_ ABSL_GUARDED_BY(journal_mutex_) = 0;
  size_t journaled_name_count_ ABSL_GUARDED_BY(journal_mutex_) = 0;
};

// Combines the inputs of a step. The first is a name for the kind of step.
template <typename... Inputs>
uint64_t compute_fingerprint(std::string_view step, const Inputs&... inputs) {
  std::string bytes;
  Encoder{bytes}(step, inputs...);
  return compute_hash(bytes);
}

}  // namespace fstore::transfer
