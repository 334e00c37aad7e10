#include "admin/transfer/importer.h"

#include <spdlog/spdlog.h>

#include <random>

#include "admin/bulk_load/lease_keeper.h"
#include "admin/transfer/input_attributes.h"
#include "admin/transfer/table_uploader.h"
#include "admin/transfer/text.h"
#include "runtime/client/resp.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore::transfer {
namespace {

constexpr size_t kNamesPerRequest = 100'000;

// Named like a pack, so it exists at least for as long as the import is open.
std::string get_token_key(LeaseId import) { return get_pack_key(get_token_pack(import)); }

// Avoids the upload of an import that cannot commit. The commit decides, so a name that the user may not list passes.
Status check_tables_are_new(DatabaseClient& database, std::span<const std::string> names) {
  while (!names.empty()) {
    const auto batch = names.first(std::min(names.size(), kNamesPerRequest));
    names = names.subspan(batch.size());
    std::string commands;
    for (const std::string& name : batch)
      client::append_command(commands, {"TABLE.LIST", "PREFIX", name, "LIMIT", "1"});
    const Result<std::vector<PrimaryReply>> replies = database.call_primary(commands, batch.size());
    FSTORE_RETURN_IF_ERROR(replies);
    for (size_t index = 0; index < batch.size(); ++index) {
      if (std::ranges::count((*replies)[index].strings, batch[index]) == 0) continue;
      return make_error(ErrorCode::kInvalidArgument, "the table {} exists; pass --replace to replace it",
                        quote_for_message(batch[index]));
    }
  }
  return {};
}

struct StoredToken {
  uint64_t token = 0;
  uint64_t checksum = 0;

  static uint64_t compute_checksum(uint64_t token) { return compute_hash(encode_value(token)); }
  [[nodiscard]] bool is_valid() const { return checksum == compute_checksum(token); }
  static void visit_fields(auto& self, auto& archive) { archive(self.token, self.checksum); }
};

class Importer {
 public:
  Importer(DatabaseClient& database, const ImportOptions& options, ImportState& state)
      : database_(database), options_(options), state_(state) {}

  Status import_files(SummaryReporter report_summary) {
    Result<ImportSummary> summary =
        resume_or_begin_import().and_then([&] { return write_tables(); }).and_then([&] { return publish_tables(); });
    if (const std::optional<std::string_view> stream = find_unconfirmed_stream(); summary && stream) {
      return make_error(
          ErrorCode::kPreconditionFailed,
          "nothing is committed, because {} is not a regular file and also ends if its producer fails. "
          "{} rows are staged; if they are complete, pass --commit {}{}. In a script, use --stage and then --commit",
          *stream, summary->row_count, summary->import, replaces_tables() ? " --replace" : "");
    }
    Status status = summary.and_then(report_summary);
    if (status) {
      release_state(*summary);
    } else if (lease_ && state_.is_resumable()) {
      spdlog::info("to continue import {}, repeat the command; to give up, pass --abort {} and delete {}",
                   attempt_.import, attempt_.import, options_.resume_directory);
    } else if (lease_) {
      lease_->release_lease();
    }
    return status;
  }

 private:
  [[nodiscard]] bool replaces_tables() const {
    return options_.existing_tables == ExistingTables::kReplace && !options_.is_staged;
  }

  // Only the caller knows whether the producer of a stream succeeded, so it has to request the commit itself.
  [[nodiscard]] std::optional<std::string_view> find_unconfirmed_stream() const {
    return !options_.is_staged && lease_ ? input_attributes_.find_stream() : std::nullopt;
  }

  [[nodiscard]] tl::unexpected<Error> make_repeated_commit_error(const LeaseStatus& status) const {
    if (status.state == LeaseState::kCommitted) {
      return make_error(ErrorCode::kPreconditionFailed,
                        "import {} is committed at or before position {}; to import again, delete --resume-dir {}",
                        attempt_.import, status.position, options_.resume_directory);
    }
    return make_error(ErrorCode::kPreconditionFailed,
                      "import {} may have been committed before its lease ended; check its tables, and to replace "
                      "them anyway, delete --resume-dir {}",
                      attempt_.import, options_.resume_directory);
  }

  void release_state(const ImportSummary& summary) {
    const std::string description =
        fmt::format("import {} was committed at or before position {}", summary.import, summary.commit.position);
    // Without a receipt, the journal also prevents a second commit.
    const Status status = replaces_tables() ? state_.write_receipt(description) : Status();
    if (!status) return spdlog::warn("{}", status.error().message);
    state_.remove_files();
  }

  Status resume_or_begin_import() {
    std::optional<ImportAttempt> earlier = state_.find_earlier_attempt();
    if (!earlier || earlier->database_id != database_.get_database_id()) return begin_import();
    const Result<std::optional<uint64_t>> token = read_token(earlier->import);
    FSTORE_RETURN_IF_ERROR(token);
    Result<LeaseStatus> status = renew_import(database_, earlier->import);
    FSTORE_RETURN_IF_ERROR(status);
    if (earlier->token != 0 && *token != earlier->token) {
      // The earlier process ended during the token's PUT, which may still be applied.
      if (!*token && !earlier->is_token_stored && earlier->store_url == database_.get_store_url()) {
        FSTORE_RETURN_IF_ERROR(end_lease(database_, LeaseKind::kImport, earlier->import));
        return begin_import();
      }
      if (*token || status->state == LeaseState::kOpen) {
        if (!*token && earlier->finished_fingerprint != 0 && replaces_tables() &&
            earlier->store_url == database_.get_store_url()) {
          return make_error(ErrorCode::kPreconditionFailed,
                            "import {} may still commit, but the store does not return its token {}; repeat the "
                            "command, or pass --abort {} and delete --resume-dir {}",
                            earlier->import, get_token_key(earlier->import), earlier->import,
                            options_.resume_directory);
        }
        spdlog::warn("import {} was begun in another copy of this database, so its uploads are repeated",
                     earlier->import);
        return begin_import();
      }
      // The token has been collected, so the import that was committed here may be another one.
      if (earlier->finished_fingerprint == 0 || earlier->store_url != database_.get_store_url()) {
        status->state = LeaseState::kClosed;
      }
    }
    attempt_ = std::move(*earlier);
    attempt_.is_token_stored = true;
    resumed_status_ = *status;
    if (status->state == LeaseState::kCommitted) return {};
    if (status->state == LeaseState::kClosed && attempt_.finished_fingerprint != 0 && replaces_tables()) {
      return make_repeated_commit_error(*status);
    }
    if (status->state == LeaseState::kClosed || ++attempt_.index == kMaxImportAttemptCount) {
      spdlog::warn("import {} has ended, so its uploads are repeated", attempt_.import);
      return begin_import();
    }
    spdlog::info("resuming import {}", attempt_.import);
    return start_attempt();
  }

  Result<std::optional<uint64_t>> read_token(LeaseId import) {
    const std::string key = get_token_key(import);
    return database_.retry_request([&]() -> Result<std::optional<uint64_t>> {
      const Result<StoredObject> object =
          database_.run_task(get_object_or_confirm_absence(database_.get_store(), {key}));
      if (has_error_code(object, ErrorCode::kNotFound)) return std::nullopt;
      FSTORE_RETURN_IF_ERROR(object);
      if (const std::optional<StoredToken> stored = decode_value<StoredToken>(*object->body)) return stored->token;
      return make_error(ErrorCode::kUnavailable, "{}, the token of import {}, fails its checksum", key, import);
    });
  }

  Status write_token() {
    const StoredToken stored{attempt_.token, StoredToken::compute_checksum(attempt_.token)};
    FSTORE_RETURN_IF_ERROR(database_.create_object(get_token_key(attempt_.import), share_bytes(encode_value(stored))));
    attempt_.is_token_stored = true;
    return state_.save_attempt(attempt_);
  }

  // The commit of an earlier process may be in flight, so only a successful abort proves that it never takes effect.
  Status abort_finished_import() {
    Result<LeaseStatus> status = resumed_status_;
    if (lease_) status = end_lease(database_, LeaseKind::kImport, attempt_.import);
    FSTORE_RETURN_IF_ERROR(status);
    lease_.reset();
    if (status->state == LeaseState::kOpen || (status->state == LeaseState::kClosed && !replaces_tables())) return {};
    return make_repeated_commit_error(*status);
  }

  Status begin_import() {
    const Result<LeaseGrant> grant = begin_lease(database_, LeaseKind::kImport, options_.lease_duration);
    FSTORE_RETURN_IF_ERROR(grant);
    attempt_ = {database_.get_database_id(), grant->id, 0,
                static_cast<uint64_t>(to_milliseconds(options_.lease_duration))};
    if (state_.is_resumable()) {
      std::random_device entropy;
      attempt_.token = make_random_id(std::uniform_int_distribution<uint64_t>()(entropy));
      attempt_.store_url = database_.get_store_url();
    }
    // Saved before any upload: no later process would end an import that the journal does not name.
    FSTORE_RETURN_IF_ERROR(start_attempt());
    if (state_.is_resumable()) FSTORE_RETURN_IF_ERROR(write_token());
    spdlog::info("began import {}", attempt_.import);
    return {};
  }

  Status start_attempt() {
    lease_.emplace(database_, LeaseKind::kImport, attempt_.import, std::chrono::milliseconds(attempt_.lease_ms));
    return state_.save_attempt(attempt_);
  }

  Status write_tables() {
    const auto check_continuation = [&] { return lease_ ? lease_->check_lease() : database_.check_interrupt(); };
    const std::optional<std::string>& table = options_.input.mapping.table;
    if (table && attempt_.finished_fingerprint == 0) FSTORE_RETURN_IF_ERROR(check_names({&*table, 1}));
    Result<SortResult> input =
        sort_input(options_, input_attributes_, state_, database_.get_interrupt_flag(), check_continuation);
    FSTORE_RETURN_IF_ERROR(input);
    if (table) {
      FSTORE_RETURN_IF_ERROR(
          state_.assign_table_index(*table).map([&](uint32_t index) { input->declared_tables = {index}; }));
    }
    if (input->runs.empty() && input->declared_tables.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "the input has no records");
    }

    const uint64_t fingerprint = compute_fingerprint("import", *input);
    if (attempt_.finished_fingerprint == fingerprint) return {};
    // The fingerprint also depends on --threads and --memory-limit, so this may be the input that was committed.
    if (attempt_.finished_fingerprint != 0) {
      FSTORE_RETURN_IF_ERROR(abort_finished_import().and_then([&] { return begin_import(); }));
    }
    // An earlier process may have seen names that the input no longer has.
    if (!table && !state_.find_earlier_attempt()) FSTORE_RETURN_IF_ERROR(check_names(state_.get_table_names()));
    Result<ImportContents> contents = upload_tables(options_, database_, state_, attempt_, *input, check_continuation);
    FSTORE_RETURN_IF_ERROR(contents);
    attempt_.contents = std::move(*contents);
    attempt_.finished_fingerprint = fingerprint;
    return state_.save_attempt(attempt_);
  }

  Status check_names(std::span<const std::string> names) {
    const bool is_needed = options_.existing_tables == ExistingTables::kRefuse && !options_.is_staged;
    return is_needed ? check_tables_are_new(database_, names) : Status();
  }

  Result<ImportSummary> publish_tables() {
    // An interrupt may also have ended the program that writes to stdin, and so cut the input short.
    FSTORE_RETURN_IF_ERROR(database_.check_interrupt());
    if (lease_) FSTORE_RETURN_IF_ERROR(input_attributes_.check_files_are_unmodified());
    const FinishedImport import{attempt_.import, std::move(attempt_.contents)};
    ImportSummary summary{import.id};
    summary.add_contents(import.contents);
    if (options_.is_staged || find_unconfirmed_stream())
      return stage_import(database_, import).map([&] { return summary; });
    return commit_imports(database_, {&import, 1}, options_.existing_tables).map([&](const ImportCommit& commit) {
      summary.commit = commit;
      return summary;
    });
  }

  DatabaseClient& database_;
  const ImportOptions& options_;
  ImportState& state_;
  InputAttributes input_attributes_{options_.input.paths};
  ImportAttempt attempt_;
  LeaseStatus resumed_status_;
  std::optional<LeaseKeeper> lease_;  // Absent if an earlier process committed the import.
};

}  // namespace

Status import_files(DatabaseClient& database, const ImportOptions& options, SummaryReporter report_summary) {
  const std::optional<std::string>& table = options.input.mapping.table;
  if (table && (table->empty() || table->size() > kMaxTableNameBytes)) {
    return make_error(ErrorCode::kInvalidArgument, "--table must have 1 to {} bytes", kMaxTableNameBytes);
  }
  const FieldMapping& mapping = options.input.mapping;
  if (mapping.key_separator.empty()) return make_error(ErrorCode::kInvalidArgument, "--key-separator is empty");
  for (size_t index = 0; index < mapping.key_columns.size(); ++index) {
    if (mapping.find_key_column(mapping.key_columns[index]) == index) continue;
    return make_error(ErrorCode::kInvalidArgument, "--key-column {:?} is repeated", mapping.key_columns[index]);
  }
  FSTORE_RETURN_IF_ERROR(measure_files(options.input));
  const auto state = options.resume_directory.empty() ? ImportState::create_temporary(options.temporary_directory)
                                                      : ImportState::open_resumable(options.resume_directory);
  FSTORE_RETURN_IF_ERROR(state);
  return Importer(database, options, **state).import_files(report_summary);
}

}  // namespace fstore::transfer
