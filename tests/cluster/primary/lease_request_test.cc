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

}  // namespace
}  // namespace fstore
