#include "server/row_batch.h"

#include <array>

#include "server/commands.h"

namespace fstore {

void RowBatch::look_up_rows(const Snapshot& snapshot, PageLoader& loader) {
  std::array<std::optional<TableId>, kMaxBatchSize> tables;
  snapshot.names.find_tables({table_names_.data(), table_names_.size()}, tables.data());
  for (size_t index = 0; index < queries_.size(); ++index) queries_[index].table = tables[index].value_or(kNoTable);
  get_row_values(snapshot, {queries_.data(), queries_.size()}, loader);
}

size_t preload_pipelined_gets(std::string_view input, const Snapshot& snapshot, PageFetcher& fetcher,
                              std::vector<std::string_view>& scratch_arguments) {
  constexpr size_t kWindowBytes = 8 * kKiB;
  input = input.substr(0, kWindowBytes);
  RequestParser parser;
  RowBatch batch;
  size_t byte_count = 0;
  // The arguments of an inline request would not outlive the next call of the parser.
  while (batch.get_row_count() < kMaxBatchSize && input.substr(byte_count).starts_with('*')) {
    const ParseResult parsed = parser.parse_request(input.substr(byte_count), scratch_arguments);
    if (parsed.outcome != ParseResult::Outcome::kRequest || scratch_arguments.size() < 3 ||
        !is_keyword(scratch_arguments[0], "ROW.GET"))
      break;
    batch.add_row(scratch_arguments[1], scratch_arguments[2]);
    byte_count += parsed.byte_count;
  }
  if (batch.get_row_count() > 1) {
    PageLoader loader(fetcher, PageLoader::Mode::kReader);
    batch.look_up_rows(snapshot, loader);
  }
  return byte_count;
}

}  // namespace fstore
