#include "admin/transfer/import_state.h"

#include <sys/file.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace fstore::transfer {
namespace {

constexpr std::string_view kJournalName = "/fstore-import.journal";
constexpr std::string_view kRunFileName = "/fstore-import.runs";
constexpr std::string_view kReceiptName = "/fstore-import.done";
constexpr std::string_view kJournalSignature = "fstore import journal 1\n";
constexpr uint64_t kAttemptFingerprint = 0;

// Precedes each entry. A process may die while it appends the last one.
struct EntryHeader {
  uint64_t size = 0;
  uint64_t checksum = 0;
};

struct JournalEntry {
  std::vector<std::string> new_table_names;
  uint64_t run_file_size = 0;  // Covers the runs of this and all earlier entries.
  uint64_t fingerprint = 0;
  std::string result;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.new_table_names, self.run_file_size, self.fingerprint, self.result);
  }
};

std::optional<JournalEntry> take_entry(std::string_view& journal) {
  if (journal.size() < sizeof(EntryHeader)) return std::nullopt;
  const auto header = load_fixed<EntryHeader>(journal.data());
  const std::string_view payload = journal.substr(sizeof header, header.size);
  if (payload.size() < header.size || compute_hash(payload) != header.checksum) return std::nullopt;
  journal.remove_prefix(sizeof header + payload.size());
  return decode_value<JournalEntry>(payload);
}

Status check_receipt_is_absent(const std::string& directory) {
  const std::string path = directory + std::string(kReceiptName);
  if (access(path.c_str(), F_OK) != 0) return {};
  std::string description;
  std::getline(std::ifstream(path), description);
  return make_error(ErrorCode::kInvalidArgument,
                    "--resume-dir {} has a finished import: {}; to replace the tables again, delete the directory",
                    directory, description);
}

}  // namespace

Result<std::unique_ptr<ImportState>> ImportState::create_temporary(const std::string& directory) {
  std::unique_ptr<ImportState> state(new ImportState);
  Result<File> file = File::create_temporary(directory);
  FSTORE_RETURN_IF_ERROR(file);
  state->run_file_.file = std::move(*file);
  return state;
}

Result<std::unique_ptr<ImportState>> ImportState::open_resumable(const std::string& directory) {
  std::unique_ptr<ImportState> state(new ImportState);
  state->directory_ = directory;
  std::error_code ignored;  // Opening the files reports the cause.
  std::filesystem::create_directories(directory, ignored);
  Result<File> journal = File::open_file(directory + std::string(kJournalName), O_RDWR | O_CREAT);
  FSTORE_RETURN_IF_ERROR(journal);
  if (flock(journal->get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "another import is using --resume-dir {}", directory);
  }
  FSTORE_RETURN_IF_ERROR(check_receipt_is_absent(directory));
  // Without its runs, a journal is useless.
  const int flags = journal->get_size() > kJournalSignature.size() ? O_RDWR : O_RDWR | O_CREAT;
  Result<File> runs = File::open_file(directory + std::string(kRunFileName), flags);
  FSTORE_RETURN_IF_ERROR(runs);
  state->run_file_.file = std::move(*runs);
  FSTORE_RETURN_IF_ERROR(state->replay_journal(std::move(*journal)));
  FSTORE_RETURN_IF_ERROR(File::open_file(directory, O_RDONLY | O_DIRECTORY).and_then(&File::sync_data));
  return state;
}

Status ImportState::replay_journal(File journal) {
  const MutexLock lock(journal_mutex_);
  journal_ = std::move(journal);
  if (journal_.get_size() == 0) FSTORE_RETURN_IF_ERROR(journal_.write_at(0, kJournalSignature));
  std::string bytes(journal_.get_size(), '\0');
  FSTORE_RETURN_IF_ERROR(journal_.read_at(0, bytes));
  if (!bytes.starts_with(kJournalSignature)) {
    return make_error(ErrorCode::kUnsupported, "{} is not an import journal of this version", journal_.get_name());
  }
  std::string_view rest = std::string_view(bytes).substr(kJournalSignature.size());
  while (std::optional<JournalEntry> entry = take_entry(rest)) {
    for (const std::string& name : entry->new_table_names) FSTORE_RETURN_IF_ERROR(assign_table_index(name));
    run_file_.size = entry->run_file_size;
    results_[entry->fingerprint] = std::move(entry->result);
  }
  journaled_name_count_ = get_table_names().size();
  journal_size_ = bytes.size() - rest.size();
  return journal_.truncate_to(journal_size_);
}

Result<uint32_t> ImportState::assign_table_index(std::string_view name) {
  const MutexLock lock(names_mutex_);
  if (const auto entry = table_indexes_.find({name.data(), name.size()}); entry != table_indexes_.end()) {
    return entry->second;
  }
  if (table_names_.size() == kImportTableCount) {
    return make_error(ErrorCode::kInvalidArgument, "one import takes at most {} tables", kImportTableCount);
  }
  const auto index = static_cast<uint32_t>(table_names_.size());
  table_indexes_.emplace(table_names_.emplace_back(name), index);
  return index;
}

std::optional<ImportAttempt> ImportState::find_earlier_attempt() const {
  const auto entry = results_.find(kAttemptFingerprint);
  if (entry == results_.end()) return std::nullopt;
  // The journal records no version. Each version of the contents adds fields at the end, so only one decodes.
  for (uint8_t version = 1; version <= ImportContents::kNewestVersion; ++version) {
    if (std::optional<ImportAttempt> attempt = decode_value<ImportAttempt>(entry->second, version)) return attempt;
  }
  return std::nullopt;
}

Status ImportState::save_attempt(const ImportAttempt& attempt) {
  return is_resumable() ? append_entry(kAttemptFingerprint, encode_value(attempt, attempt.contents.get_version()))
                        : Status();
}

Status ImportState::append_entry(uint64_t fingerprint, std::string result) {
  FSTORE_RETURN_IF_ERROR(run_file_.file.sync_data());
  const MutexLock lock(journal_mutex_);
  JournalEntry entry{{}, run_file_.size, fingerprint, std::move(result)};
  {
    const MutexLock names_lock(names_mutex_);
    entry.new_table_names.assign(table_names_.begin() + static_cast<ptrdiff_t>(journaled_name_count_),
                                 table_names_.end());
  }
  const std::string payload = encode_value(entry);
  std::string bytes;
  append_fixed(bytes, EntryHeader{payload.size(), compute_hash(payload)});
  FSTORE_RETURN_IF_ERROR(journal_.write_at(journal_size_, bytes.append(payload)));
  journal_size_ += bytes.size();
  journaled_name_count_ += entry.new_table_names.size();
  return journal_.sync_data();
}

Status ImportState::write_receipt(std::string_view description) const {
  if (!is_resumable()) return {};
  const std::string path = directory_ + std::string(kReceiptName);
  const std::string partial_path = path + ".partial";
  Result<File> receipt = File::open_file(partial_path, O_RDWR | O_CREAT | O_TRUNC);
  FSTORE_RETURN_IF_ERROR(receipt);
  FSTORE_RETURN_IF_ERROR(receipt->write_at(0, description));
  FSTORE_RETURN_IF_ERROR(receipt->sync_data());
  if (std::rename(partial_path.c_str(), path.c_str()) != 0) return receipt->make_errno_error("rename");
  return File::open_file(directory_, O_RDONLY | O_DIRECTORY).and_then(&File::sync_data);
}

void ImportState::remove_files() const {
  if (!is_resumable()) return;
  for (const std::string_view name : {kJournalName, kRunFileName}) unlink((directory_ + std::string(name)).c_str());
}

}  // namespace fstore::transfer
