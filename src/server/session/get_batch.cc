#include "server/session/get_batch.h"

#include <utility>

#include "server/session/commands.h"

namespace fstore {
namespace {

// Bounds the bytes that are parsed ahead, which would otherwise be quadratic for a large request in many fragments.
constexpr size_t kMaxRequestWindowBytes = 8 * kKiB;

// True for an array of up to nine arguments. Those of an inline request would not outlive the next call of the parser.
bool starts_with_get(std::string_view input) {
  constexpr std::string_view kBeforeName = "\r\n$7\r\n";
  constexpr std::string_view kName = "ROW.GET";
  if (input.size() < 2 + kBeforeName.size() + kName.size() || input.front() != '*') return false;
  const std::string_view name(input.data() + 2 + kBeforeName.size(), kName.size());
  return std::string_view(input.data() + 2, kBeforeName.size()) == kBeforeName &&
         (name == kName || is_keyword(name, kName));
}

}  // namespace

GetBatch::GetBatch(SessionWorker& worker)
    : worker_(worker), section_(worker.reader), enclosing_batch_(std::exchange(worker.get_batch, this)) {}

void GetBatch::add_requests(std::string_view input, const Permissions& permissions) {
  std::vector<std::string_view>& arguments = worker_.arguments;
  RequestParser parser;
  while (rows_.get_row_count() < kMaxBatchSize && starts_with_get(input)) {
    const ParseResult parsed = parser.parse_request(input.substr(0, kMaxRequestWindowBytes), arguments);
    if (parsed.outcome != ParseResult::Outcome::kRequest || arguments.size() < 3 || !permissions.can_read(arguments[1]))
      return;
    request_addresses_.push_back(input.data());
    rows_.add_row(arguments[1], arguments[2]);
    input.remove_prefix(parsed.byte_count);
  }
}

void GetBatch::look_up_rows(const Snapshot& snapshot) {
  if (rows_.get_row_count() == 0) return;
  PageLoader loader(worker_.fetcher, PageLoader::Mode::kReader);
  rows_.look_up_rows(snapshot, worker_.tables, loader);
  snapshot_ = &snapshot;
}

void GetBatch::select_request(std::string_view input, const Snapshot* snapshot, const Permissions& permissions) {
  selection_ = {};
  if (snapshot == nullptr) return;
  std::optional<Selection> selection = take_request(input.data(), snapshot);
  if (!selection && enclosing_batch_ != nullptr) selection = enclosing_batch_->take_request(input.data(), snapshot);
  if (!selection && starts_with_get(input)) {
    request_addresses_.clear();
    rows_.clear();
    next_index_ = 0;
    add_requests(input, permissions);
    look_up_rows(*snapshot);
    selection = take_request(input.data(), snapshot);
  }
  if (selection) selection_ = *selection;
}

std::optional<GetBatch::Selection> GetBatch::take_request(const char* address, const Snapshot* snapshot) {
  if (snapshot != snapshot_) return std::nullopt;
  for (size_t index = next_index_; index < request_addresses_.size(); ++index) {
    if (request_addresses_[index] != address) continue;
    next_index_ = index + 1;
    const ValueLookup* row = rows_.get_result(index);
    return Selection{snapshot, rows_.get_key(index).data(), row != nullptr && !row->is_missing_page ? row : nullptr};
  }
  return std::nullopt;
}

}  // namespace fstore
