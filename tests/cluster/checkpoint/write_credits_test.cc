#include "cluster/checkpoint/write_credits.h"

#include <gtest/gtest.h>

#include "storage/format/page.h"

namespace fstore {
namespace {

constexpr TableId kTable = 1;
constexpr int64_t kRowBytes = 1000;

class WriteCreditsTest : public testing::Test {
 protected:
  void grant_rows(int64_t row_count) { credits_.replace_credits({{kTable, row_count * kRowBytes}}, 0, now_); }

  bool try_write_bytes(size_t stored_bytes) {
    const std::string value(stored_bytes - get_stored_size(Row{"k"}), 'v');
    return !credits_.consume_credits({{OperationType::kPutRow, kTable, "k", value}}, /*client=*/1, now_);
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

}  // namespace
}  // namespace fstore
