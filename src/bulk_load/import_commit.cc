#include "bulk_load/import_commit.h"

#include <algorithm>

#include "bulk_load/lease_keeper.h"
#include "client/resp.h"

namespace fstore {
namespace {

constexpr size_t kMaxTransactionBytes = 64 * kMiB - kKiB;

std::string encode_transaction(std::span<const FinishedImport> imports, ExistingTables existing_tables) {
  std::string commands;
  client::append_command(commands, {"MULTI"});
  for (const FinishedImport& import : imports) {
    const std::string id = std::to_string(import.id);
    const std::string contents = encode_object(import.contents);
    std::vector<std::string_view> arguments = {"IMPORT.COMMIT", id, contents};
    if (existing_tables == ExistingTables::kReplace) arguments.emplace_back("REPLACE");
    client::append_command(commands, arguments);
  }
  client::append_command(commands, {"EXEC"});
  return commands;
}

// After a commit found some import closed: either an earlier attempt committed all, or none can be committed together.
Result<ImportCommit> find_earlier_commit(DatabaseClient& database, std::span<const FinishedImport> imports,
                                         const std::string& refusal) {
  Position position = 0;
  for (const FinishedImport& import : imports) {
    const Result<LeaseStatus> status = renew_import(database, import.id);
    FSTORE_RETURN_IF_ERROR(status);
    if (status->state != LeaseState::kCommitted) {
      return make_error(ErrorCode::kPreconditionFailed,
                        "the primary replied {}; an import ends when it is committed or aborted, or its --lease passes",
                        refusal);
    }
    position = status->position;
  }
  return ImportCommit{position, true};
}

}  // namespace

Result<ImportCommit> commit_imports(DatabaseClient& database, std::span<const FinishedImport> imports,
                                    ExistingTables existing_tables) {
  const std::string commands = encode_transaction(imports, existing_tables);
  if (commands.size() > kMaxTransactionBytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the list of tables and packs has {} MiB, and one commit takes 64 MiB; import fewer tables at once",
        commands.size() / kMiB);
  }
  Result<ImportCommit> commit = database.call_primary(commands, imports.size() + 2).and_then([&](const auto& replies) {
    const auto refusal = std::ranges::find_if(replies, [](const auto& reply) { return !reply.error.empty(); });
    const PrimaryReply& reply = refusal != replies.end() ? *refusal : replies.back();
    return decode_lease_reply(reply).and_then([&](const LeaseStatus& status) -> Result<ImportCommit> {
      return status.state == LeaseState::kOpen ? ImportCommit{status.position}
                                               : find_earlier_commit(database, imports, reply.error);
    });
  });
  if (!has_error_code(commit, ErrorCode::kUnavailable)) return commit;
  return make_error(ErrorCode::kUnavailable, "either all tables were imported or none: {}", commit.error().message);
}

}  // namespace fstore
