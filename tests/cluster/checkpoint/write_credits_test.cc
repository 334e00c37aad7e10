#include "cluster/checkpoint/write_credits.h"

#include <gtest/gtest.h>

#include "storage/format/page.h"

namespace fstore {
namespace {

constexpr TableId kTable = 1;
constexpr int64_t kRowBytes = 1000;

class WriteCreditsTest : public testing::Test {
 protected:
  void grant_rows(int64_t row_count) {
    credits_.replace_credits({{kTable, {kNoTenant, row_count * kRowBytes}}}, 0, now_);
  }

  bool try_write_bytes(size_t stored_bytes, TableId table = kTable, uint64_t client = 1) {
    const std::string value(stored_bytes - get_stored_size(Row{"k"}), 'v');
    return !credits_.consume_credits({{OperationType::kPutRow, table, "k", value}}, client, now_);
  }

  size_t count_accepted_rows() {
    size_t row_count = 0;
    while (try_write_bytes(kRowBytes)) ++row_count;
    return row_count;
  }

  WriteCredits credits_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(WriteCreditsTest, ReleasesACreditEvenlyOverASecond) {
  const TimePoint start_time = now_;
  grant_rows(200);
  for (int step = 0; step < 20; ++step) {
    ASSERT_EQ(now_, start_time + step * 50ms);
    EXPECT_EQ(count_accepted_rows(), 10);
    now_ = credits_.get_next_release_time(now_);
  }
  EXPECT_EQ(now_, kNoDeadline);
  now_ = start_time + 1min;
  EXPECT_EQ(count_accepted_rows(), 0);
}

TEST_F(WriteCreditsTest, ReleasesACreditSoonerIfCheckpointsAreFrequent) {
  grant_rows(0);
  now_ += 100ms;
  grant_rows(200);
  now_ += 95ms;
  EXPECT_EQ(count_accepted_rows(), 200);
}

TEST_F(WriteCreditsTest, CreditFallsByAtMostHalfOfItsUse) {
  grant_rows(64);
  for (const size_t row_count : {64, 32, 16, 8, 4, 2, 1, 1, 0}) {
    now_ += 1s;
    EXPECT_EQ(count_accepted_rows(), row_count);
    grant_rows(0);
  }
}

TEST_F(WriteCreditsTest, UnusedCreditIsNotCarriedOver) {
  grant_rows(64);
  now_ += 1s;
  grant_rows(0);
  now_ += 1s;
  EXPECT_EQ(count_accepted_rows(), 0);
}

TEST_F(WriteCreditsTest, WriteFarBeyondTheCreditEndsIt) {
  grant_rows(64);
  EXPECT_TRUE(try_write_bytes(kMiB));
  now_ += 1s;
  grant_rows(0);
  now_ += 1s;
  EXPECT_FALSE(try_write_bytes(kMiB));
}

TEST_F(WriteCreditsTest, TablesWithoutCreditShareOneReserve) {
  WriteCredits::Grants grants;
  for (TableId table = 1; table <= 32; ++table) grants[table] = {kNoTenant, 0};
  credits_.replace_credits(grants, 256 * kKiB, now_);
  const std::string value(10 * kKiB, 'v');
  LogRecord record;
  for (const auto& [table, grant] : grants) record.push_back({OperationType::kPutRow, table, "k", value});
  EXPECT_TRUE(credits_.consume_credits(record, /*client=*/1, now_));
  EXPECT_TRUE(try_write_bytes(128 * kKiB, /*table=*/7));
  EXPECT_FALSE(try_write_bytes(kRowBytes, /*table=*/8));
  EXPECT_TRUE(try_write_bytes(64 * kKiB, /*table=*/8, /*client=*/2));
}

TEST_F(WriteCreditsTest, ClientsOfOneTenantLeaveAReserveToAnother) {
  credits_.replace_credits({{1, {/*tenant=*/1, 0}}, {2, {/*tenant=*/2, 0}}}, 256 * kKiB, now_);
  uint64_t client = 1;
  while (try_write_bytes(kRowBytes, /*table=*/1, client)) ++client;
  EXPECT_LT(client, 400);
  EXPECT_TRUE(try_write_bytes(64 * kKiB, /*table=*/2, client + 1));
}

}  // namespace
}  // namespace fstore
