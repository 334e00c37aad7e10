// Parses LOG.READ with arbitrary arguments, which are separated by spaces. An accepted request is within the limits.
#include <absl/strings/str_split.h>

#include "server/session/log_read_parser.h"

namespace fstore {

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  // Allocations of the exact sizes, so that AddressSanitizer reports reads past the end of an argument.
  std::vector<std::vector<char>> buffers;
  std::vector<std::string_view> arguments{"LOG.READ"};
  for (const absl::string_view word : absl::StrSplit(absl::string_view(data, size), ' ')) {
    const std::vector<char>& buffer = buffers.emplace_back(word.begin(), word.end());
    arguments.emplace_back(buffer.data(), buffer.size());
  }
  const Result<LogReadRequest> request = parse_log_read_command(arguments);
  if (!request) {
    FSTORE_CHECK(request.error().message.find_first_of("\r\n") == std::string::npos);
    return 0;
  }
  FSTORE_CHECK(request->limit >= 1 && request->limit <= kMaxRowLimit && request->prefix.size() <= kMaxTableNameBytes);
  FSTORE_CHECK(request->timeout >= 0s && request->timeout <= kMaxWaitTimeout);
  return 0;
}

}  // namespace fstore
