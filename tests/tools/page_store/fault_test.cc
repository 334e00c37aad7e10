#include <algorithm>
#include <future>

#include "support/page_store_fixture.h"

namespace fstore {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

using PageStoreFaultTest = PageStoreFixture;

TEST_F(PageStoreFaultTest, RulesFilterByMethodAndKey) {
  set_fault_rule(R"({"fault":"status_503","methods":["PUT"],"key_contains":"log/","count":1})");
  EXPECT_THAT(send_request("GET /b/log/1"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request("PUT /b/root"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(send_request("PUT /b/log/1"), StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(send_request("GET /b/log/1"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request("PUT /b/log/1"), StartsWith("HTTP/1.1 200"));
}

TEST_F(PageStoreFaultTest, TheSeedDeterminesWhichRequestsFail) {
  const auto record_outcomes = [&] {
    set_fault_rule(R"({"fault":"reset","probability":0.5})");
    std::array<bool, 64> outcomes{};
    std::ranges::generate(outcomes, [&] { return send_request("GET /b/key").empty(); });
    return outcomes;
  };
  const auto outcomes = record_outcomes();
  EXPECT_NEAR(get_injected_count(), 32, 16);
  EXPECT_EQ(record_outcomes(), outcomes);
}

TEST_F(PageStoreFaultTest, InvalidRulesAreRejectedAndKeepThePreviousOnes) {
  set_fault_rule(R"({"fault":"status_409"})");
  for (const auto& [json, cause] :
       std::map<std::string, std::string>{{"{", "not JSON"},
                                          {"[]", "expected an object"},
                                          {R"({"rule":[]})", "unknown field"},
                                          {R"({"rules":[{}]})", "lacks the field"},
                                          {R"({"rules":[{"fault":"typo"}]})", "is not one of status_503"},
                                          {R"({"rules":[{"fault":1}]})", "fault"},
                                          {R"({"rules":[{"fault":"reset","methods":"PUT"}]})", "methods"},
                                          {R"({"rules":[{"fault":"reset","methods":["POST"]}]})", "is not one of GET"},
                                          {R"({"rules":[{"fault":"reset","probability":5}]})", "from 0 to 1"},
                                          {R"({"rules":[{"fault":"reset","delay_ms":-1}]})", "delay_ms"}}) {
    EXPECT_THAT(send_request("PUT /_faults", json), AllOf(StartsWith("HTTP/1.1 400"), HasSubstr(cause)));
  }
  EXPECT_THAT(send_request("PUT /b/key"), StartsWith("HTTP/1.1 409"));
}

TEST_F(PageStoreFaultTest, ClearingTheRulesReleasesAStall) {
  set_fault_rule(R"({"fault":"stall","methods":["PUT"]})");
  auto response = std::async(std::launch::async, [&] { return send_request("PUT /b/key", "body"); });
  wait_until([&] { return get_injected_count() == 1; });
  EXPECT_THAT(send_request("GET /b/key"), StartsWith("HTTP/1.1 404"));
  send_request("DELETE /_faults");
  EXPECT_THAT(response.get(), StartsWith("HTTP/1.1 200"));
}

TEST_F(PageStoreFaultTest, ALatePutIsAppliedAfterItsConnectionFailed) {
  set_fault_rule(R"({"fault":"late_put","delay_ms":200})");
  const TimePoint start_time = BootClock::now();
  EXPECT_EQ(send_request("PUT /bucket/prefix/key", "late"), "");
  wait_until([&] { return get_body("key") == "late"; });
  EXPECT_GE(BootClock::now() - start_time, 200ms);
}

TEST_F(PageStoreFaultTest, ALatePutEvaluatesItsConditionWhenItIsApplied) {
  set_fault_rule(R"({"fault":"late_put","delay_ms":1000,"count":1})");
  EXPECT_EQ(send_request("PUT /bucket/prefix/key", "late", "If-None-Match: *\r\n"), "");
  const bool is_second_put_first = put_object("key", "second", /*if_absent=*/true).has_value();
  wait_until([&] { return fs::is_empty(directory_.get_path() / "staging"); });
  EXPECT_EQ(get_body("key"), is_second_put_first ? "second" : "late");
}

TEST_F(PageStoreFaultTest, BodyFaultsDamageOnlyTheResponse) {
  ASSERT_TRUE(put_object("key", "00000000"));
  set_fault_rule(R"({"fault":"truncate_body","count":1})");
  EXPECT_THAT(send_request("GET /bucket/prefix/key"), AllOf(HasSubstr("content-length: 8"), EndsWith("\r\n0000")));
  set_fault_rule(R"({"fault":"corrupt_body","count":1})");
  EXPECT_FALSE(get_object("missing"));
  EXPECT_EQ(std::ranges::count(get_body("key"), '0'), 7);
  EXPECT_EQ(get_body("key"), "00000000");
}

}  // namespace
}  // namespace fstore
