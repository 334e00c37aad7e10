"""The designs under experiments/ must give right answers, or comparing them with the product means nothing."""

import pytest

from harness.waiting import wait_until
from harness.workload import Workload


@pytest.mark.page_store
@pytest.mark.released
@pytest.mark.parametrize(
    ("design", "counter"),
    [
        ("locked-walk", "design_handles_reopened_total"),
        ("invalidate-all", "design_handles_reopened_total"),
        ("retry-walk", "design_plans_discarded_total"),
        ("retry-diff", "design_plans_discarded_total"),
    ],
)
def test_design_serves_right_answers_across_a_restart(cluster, first_release_binary, design, counter):
    cluster.start_store("s3")
    cluster.binary = first_release_binary
    primary = cluster.start_primary()
    cluster.binary = cluster.binary.with_name(f"fstore-{design}")
    follower = cluster.start_follower()
    workload = Workload(cluster, [primary, follower], is_long=False)
    workload.wait_for_progress()
    follower.restart()

    wait_until(lambda: follower.get_info()["adoptions_total"] >= 3, "the follower adopts three checkpoints")
    # The counter stays at 0 if the linker did not substitute the design's adoption step.
    wait_until(lambda: follower.get_info()[counter] > 0, f"{counter} increases")
    workload.wait_for_progress()
    workload.finish()
