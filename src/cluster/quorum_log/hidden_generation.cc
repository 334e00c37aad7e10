#include "cluster/quorum_log/hidden_generation.h"

#include <algorithm>

#include "cluster/quorum_log/generation_appender.h"

namespace fstore {
namespace {

// For a log node that is silent. The backup of the root is evidence of the generation too.
constexpr Duration kDescribeTimeout = 1s;
constexpr Duration kReadTimeout = 15s;

struct LogNodeReport {
  std::string address;
  bool is_complete = false;
  std::vector<quorum::GenerationId> later_ids;
  std::optional<LogGeneration> continuation;  // Without members.
};

struct SearchProgress {
  size_t finished_count = 0;
  size_t answered_count = 0;
  Signal changed;
};

Task<Result<Segment>> read_batch(quorum::MemberLink& link, quorum::GenerationId id, quorum::BatchIndex index) {
  Result<quorum::StateReply> reply =
      co_await link.send_request(quorum::Read{id, index}, get_current_time() + kReadTimeout);
  FSTORE_CO_RETURN_IF_ERROR(reply);
  if (reply->batches.empty()) co_return make_error(ErrorCode::kCorrupt, "batch {} is unreadable", index);
  co_return decode_segment(share_bytes(std::move(reply->batches.front())));
}

// Seals the generation on one log node. The result is that of find_hidden_generation() for this log node's batches.
Task<Result<std::optional<LogGeneration>>> find_continuation(quorum::MemberLink& link, quorum::GenerationId id,
                                                             const GenerationSearch& search) {
  const LogEnd& end = search.end;
  const Result<quorum::StateReply> reply =
      co_await link.send_request(quorum::Seal{id}, get_current_time() + kDescribeTimeout);
  FSTORE_CO_RETURN_IF_ERROR(reply);
  const quorum::GenerationState& state = reply->state;
  if (state.status == quorum::GenerationStatus::kUnknown || state.first_index >= state.end_index)
    co_return std::nullopt;

  const Result<Segment> last = co_await read_batch(link, id, state.end_index - 1);
  FSTORE_CO_RETURN_IF_ERROR(last);
  if ((search.skips_overlap && !is_generation_published(last->header)) ||
      last->header.slot.sequence < end.free_slot.sequence || last->get_end_position() < end.position) {
    co_return std::nullopt;
  }
  // If the whole store was rolled back, it lacks the segments before this batch.
  const Result<Segment> first = co_await read_batch(link, id, state.first_index);
  FSTORE_CO_RETURN_IF_ERROR(first);
  const uint64_t first_sequence = first->header.slot.sequence;
  if (first_sequence > end.free_slot.sequence || first->header.get_gap_start() > end.position) co_return std::nullopt;
  co_return LogGeneration{.term = id.term, .nonce = id.nonce, .first_sequence = first_sequence};
}

bool is_later(const std::optional<LogGeneration>& first, const std::optional<LogGeneration>& second) {
  return first && (!second || std::pair(first->term, first->nonce) > std::pair(second->term, second->nonce));
}

Task<> query_log_node(quorum::MemberLink& link, const GenerationSearch& search, LogNodeReport& report,
                      SearchProgress& progress) {
  const Result<quorum::Description> description =
      co_await link.send_request(quorum::Describe(), get_current_time() + kDescribeTimeout);
  if (description) {
    bool is_complete = true;
    for (const quorum::GenerationState& state : description->generations) {
      const quorum::GenerationId id = state.id;
      if (id.database_id != search.database_id || id != id.bind_to_member(report.address) || !search.is_later(id))
        continue;
      report.later_ids.push_back(id);
      const Result<std::optional<LogGeneration>> continuation = co_await find_continuation(link, id, search);
      is_complete &= continuation.has_value();
      if (continuation && is_later(*continuation, report.continuation)) report.continuation = *continuation;
    }
    report.is_complete = is_complete;
    progress.answered_count += is_complete ? 1 : 0;
  }
  ++progress.finished_count;
  progress.changed.notify_all();
}

// A member that has lost its disk cannot be told from another log node, so the result always has three.
std::vector<std::string> choose_members(std::vector<LogNodeReport> reports, const LogGeneration& generation) {
  std::ranges::sort(reports, {}, [&](const LogNodeReport& report) {
    const bool has_generation = std::ranges::any_of(report.later_ids, [&](quorum::GenerationId id) {
      return id.term == generation.term && id.nonce == generation.nonce;
    });
    return std::tuple(!has_generation, report.is_complete, report.address);
  });
  std::vector<std::string> members;
  for (const LogNodeReport& report : reports) {
    if (members.size() < quorum::kMemberCount) members.push_back(report.address);
  }
  return members;
}

}  // namespace

Task<std::optional<LogGeneration>> find_hidden_generation(quorum::MemberLinks& links, GenerationSearch search) {
  if (search.addresses.size() < quorum::kQuorumSize) co_return std::nullopt;
  std::vector<LogNodeReport> reports;
  reports.reserve(search.addresses.size());
  SearchProgress progress;
  TaskGroup tasks;
  for (const std::string& address : search.addresses) {
    tasks.spawn(
        query_log_node(links.get_link(address), search, reports.emplace_back(LogNodeReport{address}), progress));
  }
  while (progress.finished_count < reports.size() && progress.answered_count + 1 < reports.size()) {
    co_await progress.changed.wait();
  }
  std::optional<LogGeneration> generation;
  for (const LogNodeReport& report : reports) {
    if (is_later(report.continuation, generation)) generation = report.continuation;
  }
  if (generation) generation->members = choose_members(reports, *generation);
  co_return generation;
}

}  // namespace fstore
