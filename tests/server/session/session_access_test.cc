#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

class SessionAccess : public SessionTest {
 public:
  ~SessionAccess() override { session.reset(); }

  void log_in(const std::vector<std::string>& rights) {
    authenticator.replace_users({{"user", hash, rights, parse_rights(rights).value()}});
    open_session({.authenticator = &authenticator});
    ASSERT_EQ(execute_command("AUTH user password"), "OK");
  }

  PasswordHash hash = PasswordHash::create("password", std::nullopt);
  Authenticator authenticator{{&database.pages.executor}};
};

TEST_F(SessionAccess, RefusedReadsBehindAWaitingOneFetchNothing) {
  create_cold_rows(200);
  for (const bool is_permitted : {false, true}) {
    log_in({is_permitted ? "read=t*" : "read=u*"});
    const uint64_t request_count = database.pages.store.get_traffic().request_count;
    EXPECT_THAT(
        execute_commands({"TABLE.LIST AFTER 100 WAIT 5000", "ROW.GET t k0007", "ROW.MGET 1 t k0100", "ROW.SCAN t"}),
        IsEmpty());
    run_for(1s);
    EXPECT_EQ(database.pages.store.get_traffic().request_count > request_count, is_permitted);
  }
}

TEST_F(SessionAccess, TableListSpansSlicesAndPrefixes) {
  std::string expected;
  for (const char prefix : {'a', 'b', 'c', 'd'}) {
    for (int index = 0; index < 700; ++index) {
      const std::string name = fmt::format("{}{:03}", prefix, index);
      database.create_table(name);
      if (prefix == 'b' || (prefix == 'd' && index < 600)) expected += " " + name;
    }
  }
  put_row("a", "2");
  log_in({"read=d*", "write=b*", "read=b1*"});
  EXPECT_EQ(execute_command("TABLE.LIST LIMIT 1300 AFTER 0"), "[2 0 [" + expected.substr(1) + "]]");
}

TEST_F(SessionAccess, ReadThatWaitedIsRefusedOnceItsUserIsDeleted) {
  log_in({"read=*"});
  EXPECT_THAT(execute_commands({"ROW.GET t a AFTER 2", "ROW.GET t a"}), IsEmpty());
  authenticator.replace_users({});
  put_row("a", "written after the deletion");
  EXPECT_THAT(run_for(1s), ElementsAre(StartsWith("-NOAUTH "), StartsWith("-NOAUTH ")));
}

TEST_F(SessionAccess, DeletionOfTheUserDuringMultiEndsTheConnection) {
  log_in({"write=*"});
  EXPECT_THAT(execute_commands({"MULTI", "ROW.PUT t a 2"}), ElementsAre("OK", "QUEUED"));
  authenticator.replace_users({});
  EXPECT_THAT(execute_commands({"ROW.PUT t b 3", "EXEC"}), ElementsAre(StartsWith("-NOAUTH ")));
  EXPECT_EQ(session->get_state(), Session::State::kClosed);
  EXPECT_THAT(node.writes, IsEmpty());
}

TEST_F(SessionAccess, UnauthenticatedRequestsEndTheConnectionAtTheLimit) {
  open_session({.authenticator = &authenticator});
  execute_commands(Replies(10'000, "PING"));
  EXPECT_EQ(session->get_state(), Session::State::kClosed);
}

}  // namespace
}  // namespace fstore
