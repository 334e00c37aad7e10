// Parses a RESP request stream at once and in fragments. Both must give the same requests and errors.
#include <algorithm>

#include "runtime/base/result.h"
#include "server/resp/request_parser.h"

namespace fstore {
namespace {

using Outcome = ParseResult::Outcome;
using Events = std::vector<std::pair<Outcome, std::vector<std::string>>>;

Events parse_stream(std::string_view stream, size_t fragment_bytes) {
  RequestParser parser;
  Events events;
  std::vector<std::string_view> arguments;
  for (size_t received = 0, consumed = 0; received < stream.size();) {
    received = std::min(stream.size(), received + fragment_bytes);
    while (consumed < received) {
      // A new allocation of the exact size, so that AddressSanitizer reports stale views and reads past the end.
      const std::vector<char> buffer(stream.begin() + consumed, stream.begin() + received);
      const ParseResult result = parser.parse_request({buffer.data(), buffer.size()}, arguments);
      if (result.outcome == Outcome::kIncomplete) break;
      if (result.outcome != Outcome::kSkipped) events.push_back({result.outcome, {}});
      if (result.outcome == Outcome::kMalformed) return events;
      if (result.outcome == Outcome::kRequest) {
        FSTORE_CHECK(!arguments.empty() && result.byte_count > 0);
        events.back().second.assign(arguments.begin(), arguments.end());
      }
      FSTORE_CHECK(result.byte_count <= buffer.size());
      consumed += result.byte_count;
    }
  }
  return events;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view stream(data + 1, size - 1);
  FSTORE_CHECK(parse_stream(stream, stream.size()) == parse_stream(stream, 1 + static_cast<uint8_t>(*data) % 16));
  return 0;
}

}  // namespace fstore
