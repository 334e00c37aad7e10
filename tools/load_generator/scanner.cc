#include "tools/load_generator/scanner.h"

#include <algorithm>
#include <thread>

#include "admin/bulk_load/parallel.h"

namespace fstore::bench {
namespace {

using history::Outcome;
using history::Read;

// Uncached tables wait for the store, so this is far above the core count.
constexpr size_t kMaxThreadCount = 64;
constexpr uint32_t kListLimit = 10'000;
constexpr size_t kMaxMultiGetKeyCount = 100;
constexpr size_t kScanReplySize = 2 * kMiB;
constexpr Duration kRetryDelay = 50ms;

class PrimarySession {
 public:
  PrimarySession(Context& context, const Monitor& monitor)
      : context_(context), monitor_(monitor), id_(context.next_session_id++) {}

  Result<Read> fetch_answer(const Read& request) {
    const TimePoint deadline = BootClock::now() + context_.options.setup_timeout;
    while (true) {
      Result<Read> answer = attempt_read(request);
      if (!has_error_code(answer, ErrorCode::kUnavailable) || BootClock::now() >= deadline) return answer;
      client_.reset();
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

 private:
  Result<Read> attempt_read(Read read) {
    if (!client_) {
      node_ = monitor_.find_primary().value_or(node_);
      auto client = client::BlockingClient::connect(context_.options.get_node_address(node_),
                                                    context_.options.write_timeout, context_.options.connector);
      FSTORE_RETURN_IF_ERROR(client);
      client_.emplace(std::move(*client));
      has_answer_ = false;
    }
    read.traffic = history::Traffic::kVerification;
    read.is_latest = !has_answer_;  // Later reads of a connection cannot go backward.
    read.node = node_;
    read.session = id_;
    read.intended_time = read.send_time = BootClock::now();
    std::string command;
    std::string error_text = "a malformed reply, or a table or key that this benchmark did not write";
    context_.protocol->append_read(command, read);
    FSTORE_RETURN_IF_ERROR(client_->execute_commands(command, 1, [&](client::Reply reply) {
      context_.protocol->decode_read_reply(reply, read);
      if (reply[0].type == client::ReplyType::kError) error_text = reply[0].text;
    }));
    read.receive_time = BootClock::now();
    has_answer_ = history::has_position(read.outcome);
    if (has_answer_) return read;
    const bool is_permanent = read.outcome == Outcome::kMalformed || read.outcome == Outcome::kError;
    return make_error(is_permanent ? ErrorCode::kCorrupt : ErrorCode::kUnavailable,
                      "reading the tables with prefix \"{}\" from {} returned {}", context_.options.table_prefix,
                      context_.options.get_node_address(node_), error_text);
  }

  Context& context_;
  const Monitor& monitor_;
  uint32_t id_;
  uint32_t node_ = 0;
  bool has_answer_ = false;
  std::optional<client::BlockingClient> client_;
};

// Repeats `request` from the end of each answer until the range is exhausted.
Status read_pages(PrimarySession& session, Read request, AnswerHandler handle_answer) {
  for (bool has_more = true; has_more;) {
    Result<Read> answer = session.fetch_answer(request);
    FSTORE_RETURN_IF_ERROR(answer);
    has_more = answer->rows.size() == request.limit;
    if (has_more && request.kind == history::ReadKind::kScan) request.from_key = answer->rows.back().key + 1;
    if (has_more && request.kind == history::ReadKind::kListTables) request.table = answer->rows.back().table + 1;
    handle_answer(std::move(*answer));
  }
  return {};
}

// Calls `send_request` with each index below `request_count`, on several threads.
Status send_requests(Context& context, const Monitor& monitor, size_t request_count,
                     absl::FunctionRef<Status(PrimarySession&, size_t)> send_request) {
  std::atomic<size_t> next_index = 0;
  return run_in_parallel(std::min(kMaxThreadCount, (request_count / 16) + 1), [&](const auto& has_failed) -> Status {
    PrimarySession session(context, monitor);
    for (size_t index = next_index++; index < request_count && !has_failed; index = next_index++) {
      FSTORE_RETURN_IF_ERROR(send_request(session, index));
    }
    return {};
  });
}

}  // namespace

Result<std::vector<TableNumber>> list_tables(Context& context, const Monitor& monitor, AnswerHandler handle_answer) {
  std::vector<TableNumber> tables;
  PrimarySession session(context, monitor);
  FSTORE_RETURN_IF_ERROR(
      read_pages(session, {.kind = history::ReadKind::kListTables, .limit = kListLimit}, [&](Read&& answer) {
        for (const history::Row& row : answer.rows) tables.push_back(row.table);
        handle_answer(std::move(answer));
      }));
  return tables;
}

Status scan_tables(Context& context, const Monitor& monitor, const std::vector<TableNumber>& tables,
                   AnswerHandler handle_answer) {
  const auto limit =
      static_cast<uint32_t>(std::clamp<size_t>(kScanReplySize / context.options.max_value_size, 1, 2000));
  return send_requests(context, monitor, tables.size(), [&](PrimarySession& session, size_t index) {
    const KeyNumber from_key = context.dataset.get_first_scanned_key(tables[index]);
    return read_pages(session,
                      {.kind = history::ReadKind::kScan, .table = tables[index], .limit = limit, .from_key = from_key},
                      handle_answer);
  });
}

Status get_rows(Context& context, const Monitor& monitor, std::span<const history::Row> rows,
                AnswerHandler handle_answer) {
  const size_t limit = std::clamp<size_t>(kScanReplySize / context.options.max_value_size, 1, kMaxMultiGetKeyCount);
  return send_requests(context, monitor, (rows.size() + limit - 1) / limit, [&](PrimarySession& session, size_t index) {
    const auto batch = rows.subspan(index * limit, std::min(limit, rows.size() - (index * limit)));
    return session.fetch_answer({.kind = history::ReadKind::kMultiGet, .rows = {batch.begin(), batch.end()}})
        .map(handle_answer);
  });
}

}  // namespace fstore::bench
