#include "bench/scanner.h"

#include <algorithm>
#include <thread>

namespace fstore::bench {
namespace {

using history::Outcome;
using history::Read;

// Uncached tables wait for the store, so this is far above the core count.
constexpr size_t kMaxThreadCount = 64;
constexpr uint32_t kListLimit = 10'000;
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
    }
    read.traffic = history::Traffic::kVerification;
    read.is_latest = true;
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
    if (history::has_position(read.outcome)) return read;
    const bool is_permanent = read.outcome == Outcome::kMalformed || read.outcome == Outcome::kError;
    return make_error(is_permanent ? ErrorCode::kCorrupt : ErrorCode::kUnavailable,
                      "reading the tables with prefix \"{}\" from {} gave {}", context_.options.table_prefix,
                      context_.options.get_node_address(node_), error_text);
  }

  Context& context_;
  const Monitor& monitor_;
  uint32_t id_;
  uint32_t node_ = 0;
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
  std::vector<Status> statuses(std::min(kMaxThreadCount, (tables.size() / 16) + 1));
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  threads.reserve(statuses.size());
  for (Status& status : statuses) {
    threads.emplace_back([&] {
      PrimarySession session(context, monitor);
      for (size_t index = next_index++; index < tables.size(); index = next_index++) {
        status = read_pages(session, {.kind = history::ReadKind::kScan, .table = tables[index], .limit = limit},
                            handle_answer);
        if (!status) next_index = tables.size();
      }
    });
  }
  threads.clear();
  for (const Status& status : statuses) FSTORE_RETURN_IF_ERROR(status);
  return {};
}

}  // namespace fstore::bench
