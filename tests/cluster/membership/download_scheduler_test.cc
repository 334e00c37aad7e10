#include "cluster/membership/download_scheduler.h"

#include <gmock/gmock.h>

#include <vector>

namespace fstore {
namespace {

using testing::ElementsAre;

// Member 1 stalls in a backfill that member 2 waits for. Returns the members that have a grant after 600 ms.
std::vector<MemberId> list_downloaders(bool is_waiter_urgent) {
  std::vector<MemberId> downloaders;
  DownloadScheduler scheduler([&](MemberId member, const DownloadReply& reply) {
    if (reply.source == 0) downloaders.push_back(member);
  });
  const TimePoint start_time = TimePoint() + 1h;
  scheduler.add_request("zone", 1, {.pack = 7}, start_time);
  scheduler.add_request("zone", 2, {.pack = 7, .is_urgent = is_waiter_urgent}, start_time + 50ms);
  scheduler.advance_time(start_time + 400ms);
  EXPECT_THAT(downloaders, ElementsAre(1));
  scheduler.advance_time(start_time + 600ms);
  return downloaders;
}

TEST(DownloadSchedulerTest, UrgentRequestShortensTheTimeoutOfABackfill) {
  EXPECT_THAT(list_downloaders(/*is_waiter_urgent=*/true), ElementsAre(1, 2));
  EXPECT_THAT(list_downloaders(/*is_waiter_urgent=*/false), ElementsAre(1));
}

}  // namespace
}  // namespace fstore
