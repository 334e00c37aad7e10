#include "server/session/link_session.h"

#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;
using testing::StartsWith;

class LinkSessionTest : public SessionTest {
 public:
  ~LinkSessionTest() override {
    link.reset();
    session.reset();
  }

  void open_link() {
    ASSERT_EQ(execute_command(fmt::format("LINK {} 0 1000000", node.status.node_id)), "OK");
    ASSERT_EQ(session->get_state(), SessionState::kLinking);
    link.emplace(*worker, session->get_link_request(), [this] { receive_frames(); });
  }
  void open_link_with_users() {
    set_users({"router", "shop"});
    open_session({.authenticator = &authenticator});
    ASSERT_EQ(execute_command("AUTH router password"), "OK");
    open_link();
  }
  // Only the user `shop` has a right.
  void set_users(const std::vector<std::string>& names) {
    std::vector<UserEntry> users;
    for (const std::string& name : names) {
      const std::vector<std::string> rights = {name == "shop" ? "read=t*" : "monitor"};
      users.push_back({name, hash, rights, parse_rights(rights).value()});
    }
    authenticator.replace_users(users);
  }

  // In fragments of `fragment_bytes`.
  void send_frames(const std::vector<Frame>& frames, size_t fragment_bytes = kReceiveBytes) {
    std::string bytes;
    for (const Frame& frame : frames) append_frame(bytes, frame);
    for (size_t offset = 0; offset < bytes.size(); offset += fragment_bytes) {
      link->receive_bytes(bytes.substr(offset, fragment_bytes));
    }
    run_for(1ms);
  }
  static Frame make_open(StreamId id, LoginHandle handle = kAnonymousHandle) {
    return {FrameType::kOpen, id, uint64_t{handle} << 1};
  }
  static Frame make_data(StreamId id, std::string_view bytes) { return {FrameType::kData, id, 0, bytes}; }

  void receive_frames() {
    send_count += link->get_output().empty() ? 0 : 1;
    reader.set_input(link->get_output());
    while (const std::optional<Frame> frame = reader.read_frame()) {
      if (frame->type == FrameType::kData) replies[frame->id] += frame->bytes;
      if (frame->type > FrameType::kWindow) notices.emplace_back(frame->type, frame->id, frame->number);
    }
    link->consume_output(link->get_output().size());
  }

  using Notice = std::tuple<FrameType, uint32_t, uint64_t>;

  PasswordHash hash = PasswordHash::create("password", std::nullopt);
  Authenticator authenticator{{&database.pages.executor}};
  std::optional<LinkSession> link;
  FrameReader reader;
  std::map<StreamId, std::string> replies;
  std::vector<Notice> notices;
  size_t send_count = 0;
};

TEST_F(LinkSessionTest, RequiresTheNodeId) {
  EXPECT_THAT(execute_command("LINK 12345 0 0"), StartsWith("-ERR this node does not have the id"));
  EXPECT_EQ(session->get_state(), SessionState::kOpen);
}

TEST_F(LinkSessionTest, RepliesOfOneTurnAreSentTogetherAndPassAWaitingRead) {
  open_link();
  std::vector<Frame> frames = {make_open(1), make_data(1, "ROW.GET t a AFTER 2\r\n")};
  for (StreamId id = 2; id < 12; ++id)
    frames.insert(frames.end(), {make_open(id), make_data(id, "ROW.GET t b AFTER 0\r\n")});
  send_frames(frames);
  EXPECT_EQ(send_count, 1);
  EXPECT_EQ(replies[1], "");
  for (StreamId id = 2; id < 12; ++id) EXPECT_THAT(replies[id], EndsWith("$1\r\n2\r\n"));
  put_row("a", "new");
  run_for(1ms);
  EXPECT_THAT(replies[1], EndsWith("$3\r\nnew\r\n"));
}

TEST_F(LinkSessionTest, AcceptsFragmentedFrames) {
  open_link();
  send_frames({make_open(1), make_data(1, "PI"), make_data(1, "NG\r\nPING\r\n"), {FrameType::kPing}}, 3);
  EXPECT_EQ(replies[1], "+PONG\r\n+PONG\r\n");
  EXPECT_THAT(notices, ElementsAre(Notice(FrameType::kPing, 0, 0)));
}

TEST_F(LinkSessionTest, LargeReplyStopsAtItsWindowAndDelaysNoOther) {
  put_row("large", std::string(200'000, 'x'));
  open_link();
  send_frames({make_open(1), make_data(1, "ROW.GET t large AFTER 0\r\n"), make_open(2), make_data(2, "PING\r\n")});
  EXPECT_EQ(replies[1].size(), kInitialWindowBytes);
  EXPECT_EQ(replies[2], "+PONG\r\n");
  send_frames({{FrameType::kWindow, 1, kMiB}});
  EXPECT_THAT(replies[1], EndsWith(std::string(200'000, 'x') + "\r\n"));
}

TEST_F(LinkSessionTest, ClosedStreamCancelsItsRead) {
  open_link();
  const size_t session_count = context->session_count;
  send_frames(
      {make_open(1), make_data(1, "ROW.GET t a AFTER 2\r\n"), {FrameType::kClose, 1}, make_data(1, "PING\r\n")});
  EXPECT_EQ(context->session_count, session_count);
  put_row("a", "new");
  run_for(1s);
  EXPECT_THAT(replies, IsEmpty());
}

TEST_F(LinkSessionTest, StreamHasOnlyTheRightsOfItsHandle) {
  open_link_with_users();
  constexpr std::string_view kRead = "ROW.GET t a AFTER 0\r\n";
  send_frames({{FrameType::kLogin, 1, 4, "shoppassword"},
               make_open(1, 1),
               make_data(1, kRead),
               make_open(2),
               make_data(2, kRead),
               make_open(3, 7),
               make_data(3, kRead),
               {FrameType::kLogin, 2, 4, "shopwrong"}});
  EXPECT_THAT(replies[1], EndsWith("$1\r\n1\r\n"));
  EXPECT_THAT(replies[2], StartsWith("-NOAUTH"));
  EXPECT_EQ(replies[3], "");
  EXPECT_THAT(notices, ElementsAre(Notice(FrameType::kAccept, 1, 0), Notice(FrameType::kClose, 3, 0),
                                   Notice(FrameType::kLogout, 2, fmt::underlying(LogoutReason::kRejected))));
  replies.clear();
  send_frames({{FrameType::kRebind, 1}, make_data(1, kRead)});
  EXPECT_THAT(replies[1], StartsWith("-NOAUTH"));
}

TEST_F(LinkSessionTest, DeletionOfAUserRevokesItsHandle) {
  open_link_with_users();
  send_frames({{FrameType::kLogin, 1, 4, "shoppassword"}, make_open(1, 1)});
  notices.clear();
  set_users({"router"});
  send_frames({make_data(1, "ROW.GET t a AFTER 0\r\n")});
  EXPECT_THAT(replies[1], StartsWith("-NOAUTH"));
  run_for(200ms);
  EXPECT_THAT(notices, ElementsAre(Notice(FrameType::kLogout, 1, fmt::underlying(LogoutReason::kRevoked))));
}

TEST_F(LinkSessionTest, StreamWithATransactionCannotPassToAnotherClient) {
  open_link();
  send_frames({make_open(1), make_data(1, "MULTI\r\n"), {FrameType::kRebind, 1}, make_data(1, "PING\r\n")});
  EXPECT_EQ(replies[1], "+OK\r\n");
  EXPECT_THAT(notices, ElementsAre(Notice(FrameType::kClose, 1, 7)));
}

TEST_F(LinkSessionTest, WritesAreChargedToTheRoutedClientOnAnyStream) {
  open_link();
  const auto write_row = [&](FrameType type, StreamId id, RoutedClientId client) {
    std::array<unsigned char, 8> buffer{};
    send_frames({StreamBinding{.client = client}.encode(type, id, buffer), make_data(id, "ROW.PUT t k v\r\n")});
    node.writes.back().promise.set_value({WriteResult::Outcome::kCommitted, 2});
    run_for(1ms);
  };
  const RoutedClientId loader = make_routed_client_id(1);
  const RoutedClientId other = make_routed_client_id(2);
  write_row(FrameType::kOpen, 1, loader);
  write_row(FrameType::kRebind, 1, other);
  write_row(FrameType::kOpen, 2, loader);
  EXPECT_THAT(node.writer_ids, ElementsAre(loader, other, loader));
}

TEST_F(LinkSessionTest, LargeReplyIsAnnouncedOnce) {
  put_row("large", std::string(2 * kMiB, 'v'));
  open_link();
  send_frames({make_open(1), make_data(1, "ROW.GET t large AFTER 0\r\n")});
  run_for(100ms);
  send_frames({{FrameType::kWindow, 1, kMaxWindowBytes}});
  EXPECT_THAT(replies[1], EndsWith("v\r\n"));
  EXPECT_THAT(notices, ElementsAre(Notice(FrameType::kReplySize, 1, replies[1].size())));
}

TEST_F(LinkSessionTest, DrainAnswersTheReceivedRequestsAndReportsWhatItHasExecuted) {
  open_link();
  constexpr std::string_view kRead = "ROW.GET t a AFTER 2\r\n";
  send_frames({make_open(1), make_data(1, kRead)});
  link->drain();
  send_frames({make_data(1, "PING\r\n"), make_open(2), make_data(2, "PING\r\n")});
  put_row("a", "new");
  run_for(2s);
  EXPECT_THAT(replies[1], EndsWith("$3\r\nnew\r\n"));
  EXPECT_THAT(notices, ElementsAre(Notice(FrameType::kDrain, 0, 0), Notice(FrameType::kClose, 2, 0),
                                   Notice(FrameType::kClose, 1, kRead.size())));
  EXPECT_TRUE(link->is_finished());
}

TEST_F(LinkSessionTest, DataBeyondTheWindowEndsTheLink) {
  open_link();
  std::string bytes;
  while (bytes.size() < kMaxFrameBytes / 2) bytes += "PING\r\n";
  send_frames({make_open(1), make_data(1, "ROW.GET t a AFTER 2 WAIT 900\r\n")});
  for (int count = 0; count < 200; ++count) send_frames({make_data(1, bytes)});
  EXPECT_TRUE(link->is_finished());
}

}  // namespace
}  // namespace fstore
