#include "server/session/session_fixture.h"

#include <absl/strings/str_join.h>

#include "runtime/client/resp.h"

namespace fstore {
namespace {

// Removes one value, with its elements, from the front of `reply`.
std::string take_value_text(client::Reply& reply) {
  const client::ReplyValue value = reply.front();
  reply = reply.subspan(1);
  if (value.type == client::ReplyType::kNil) return "nil";
  if (value.type == client::ReplyType::kInteger) return std::to_string(value.integer);
  if (value.type == client::ReplyType::kError) return "-" + std::string(value.text);
  if (value.type != client::ReplyType::kArray) return std::string(value.text);
  std::vector<std::string> elements(static_cast<size_t>(value.integer));
  for (std::string& element : elements) element = take_value_text(reply);
  return "[" + absl::StrJoin(elements, " ") + "]";
}

}  // namespace

SessionTest::SessionTest() {
  database.create_table("t");
  database.write_row("t", "a", "1");
  database.write_row("t", "b", "2");
  put_row("c", "3");
  database.pages.scheduler.run_for(1ms);
  certify_freshness();
  open_session();
}

void SessionTest::open_session(SessionOptions options) {
  session.reset();
  worker.reset();
  context.emplace(node, options);
  worker.emplace(*context, database.pages.executor);
  session.emplace(*worker, [] {});
}

void SessionTest::send_bytes(std::string_view bytes) {
  session->receive_bytes(std::string(bytes));  // A temporary, as the receive buffer is reused.
  database.pages.scheduler.run_for(0s);
}

SessionTest::Replies SessionTest::execute_commands(const std::vector<std::string>& commands) {
  send_bytes(absl::StrJoin(commands, "\r\n") + "\r\n");
  return take_replies();
}

std::string SessionTest::execute_command(const std::string& command) {
  return absl::StrJoin(execute_commands({command}), " ");
}

SessionTest::Replies SessionTest::run_for(Duration duration) {
  database.pages.scheduler.run_for(duration);
  return take_replies();
}

std::string SessionTest::take_output() {
  std::string output;
  while (true) {
    database.pages.scheduler.run_for(0s);
    // Partial sends, as on a socket.
    const std::string_view bytes = session->get_output().substr(0, 50'000);
    if (bytes.empty()) return output;
    output.append(bytes);
    session->consume_output(bytes.size());
  }
}

SessionTest::Replies SessionTest::take_replies() {
  const std::string output = take_output();
  Replies replies;
  client::ReplyParser parser;
  for (std::string_view rest = output; !rest.empty();) {
    const size_t byte_count = parser.parse_reply(rest).value();
    FSTORE_CHECK(byte_count > 0);
    client::Reply reply = parser.get_reply();
    replies.push_back(take_value_text(reply));
    rest.remove_prefix(byte_count);
  }
  return replies;
}

void SessionTest::put_row(const std::string& key, const std::string& value) {
  database.write_row("t", key, value);
  database.commit_segment();
  database.apply_log();
}

void SessionTest::certify_freshness(std::optional<TimePoint> time) {
  const PositionBound bound{time.value_or(get_time()), database.follower.get_snapshot()->point.position};
  database.follower.certify_freshness({bound, bound});
}

void SessionTest::create_cold_rows(int row_count) {
  for (int index = 0; index < row_count; ++index) {
    database.write_row("t", fmt::format("k{:04}", index), fmt::format("v{}", index));
  }
  database.write_checkpoint();
  database.catch_up();
  certify_freshness();
}

}  // namespace fstore
