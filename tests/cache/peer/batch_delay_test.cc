#include "cache/peer/batch_delay.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

class BatchDelayTest : public testing::Test {
 protected:
  // Returns the delay after `request_count` requests whose round trips take `network_time`.
  Duration send_requests(size_t request_count, Duration interval, Duration network_time) {
    for (size_t count = 0; count < request_count; ++count) {
      batch_delay_.record_request(now_ += interval);
      batch_delay_.record_latency(batch_delay_.get_delay() + network_time);
    }
    return batch_delay_.get_delay();
  }

  TimePoint now_;
  BatchDelay batch_delay_;
};

TEST_F(BatchDelayTest, LongRoundTripIsNoCongestion) { EXPECT_EQ(send_requests(2000, 1ms, 8ms), 0s); }

TEST_F(BatchDelayTest, ShortStallIsNoCongestion) {
  send_requests(2000, 1ms, 300us);
  EXPECT_EQ(send_requests(20, 1ms, 20ms), 0s);
}

TEST_F(BatchDelayTest, SparseRequestsAreNotDelayed) {
  send_requests(100, 40ms, 300us);
  EXPECT_EQ(send_requests(2000, 40ms, 30ms), 0s);
}

TEST_F(BatchDelayTest, DelayIsBoundedAndEndsWithTheCongestion) {
  send_requests(2000, 1ms, 300us);
  EXPECT_GT(send_requests(2000, 1ms, 4ms), 2ms);
  EXPECT_LE(send_requests(2000, 1ms, 1s), 6ms);
  EXPECT_EQ(send_requests(500, 1ms, 300us), 0s);
}

}  // namespace
}  // namespace fstore
