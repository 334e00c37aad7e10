#include "cluster/primary/lease_request.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

TEST(LeaseRequestTest, CommittedImportsDoNotPreventAnExport) {
  for (const Lease::State state : {Lease::State::kImported, Lease::State::kImporting, Lease::State::kExporting}) {
    Leases leases;
    for (LeaseId id = 1; id <= kMaxLeaseCount; ++id) leases[id] = {id, state};
    TableId next_table_id = get_first_import_table(kMaxLeaseCount + 1);
    const auto can_begin = [&](Lease::State new_state) {
      return resolve_lease_request({.lease = {.state = new_state}}, leases, next_table_id).has_value();
    };
    EXPECT_EQ(can_begin(Lease::State::kExporting), state == Lease::State::kImported);
    EXPECT_FALSE(can_begin(Lease::State::kImporting));
  }
}

TEST(LeaseRequestTest, IdsFollowTheClockAboveTheRangeOfTheOrigins) {
  constexpr uint64_t kTimeMs = 1'800'000'000'000;
  const LeaseId id = compute_min_lease_id(0, kTimeMs);
  EXPECT_EQ(compute_min_lease_id(0, kTimeMs + 1000), id + 1);
  EXPECT_EQ(compute_min_lease_id(get_first_import_table(7), kTimeMs), id + 7);
  EXPECT_EQ(compute_min_lease_id(0, 0), 0);
  EXPECT_EQ(compute_min_lease_id(0, 3 * kTimeMs), 0);

  TableId next_table_id = 1;
  const LeaseRequest request{.lease = {.state = Lease::State::kImporting}};
  EXPECT_EQ(resolve_lease_request(request, {}, next_table_id, id)->id, id);
  EXPECT_EQ(resolve_lease_request(request, {}, next_table_id, id)->id, id + 1);
}

}  // namespace
}  // namespace fstore
