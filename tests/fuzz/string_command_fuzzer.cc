// Parses words as a string command, and matches its pattern against the last word.
#include <absl/strings/str_split.h>

#include "engine/reads/glob_pattern.h"
#include "server/session/request.h"
#include "server/session/transaction_builder.h"

namespace fstore {

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  // Each has an allocation of its own, so that AddressSanitizer reports a read past its end.
  std::vector<std::vector<char>> words;
  for (const auto word : absl::StrSplit(absl::string_view(data, size), ' '))
    words.emplace_back(word.begin(), word.end());
  std::vector<std::string_view> arguments;
  arguments.reserve(words.size());
  for (const std::vector<char>& word : words) arguments.emplace_back(word.data(), word.size());
  if (arguments.empty()) return 0;

  const std::string_view key = arguments.back();
  for (const std::string_view pattern : arguments) {
    size_t step_count = SIZE_MAX;
    const std::optional<bool> is_match = PatternMatch().continue_match(pattern, key, step_count);
    FSTORE_CHECK(is_match == false || key.starts_with(get_literal_prefix(pattern)));
    PatternMatch interrupted_match;
    std::optional<bool> interrupted_result;
    while (!interrupted_result) {
      step_count = 1;
      interrupted_result = interrupted_match.continue_match(pattern, key, step_count);
    }
    FSTORE_CHECK(interrupted_result == is_match);
  }

  const Request request(arguments, {});
  if (!request.is_string_command() || !request.command->can_be_queued()) return 0;
  TransactionBuilder builder;
  if (!builder.add_string_command(*request.command, request.arguments, "table", /*is_in_multi=*/true)) return 0;
  const Transaction transaction = builder.take_transaction();
  FSTORE_CHECK(transaction.size() <= TransactionBuilder::count_mutations(*request.command, request.arguments));
  // The reply takes exactly the reports that the primary would return.
  WriteResult result;
  result.row_reports.resize(std::ranges::count_if(transaction, &Mutation::reads_row));
  FSTORE_CHECK(builder.get_reply_format().string_replies.front().report_count == result.row_reports.size());
  std::string reply;
  write_commit_reply(result, builder.get_reply_format(), reply);
  FSTORE_CHECK(reply.ends_with("\r\n"));
  return 0;
}

}  // namespace fstore
