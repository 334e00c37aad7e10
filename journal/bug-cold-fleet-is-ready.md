# Open: a cold fleet is ready while it refuses reads

**Found by** the [fleet benchmark](fleet-benchmark.md#cold-fleets).

**Symptom.** When all followers start with empty disks, `/readyz` succeeds although reads get `UNAVAILABLE`.

**Cause.** The store cannot deliver the pages in time. The nodes are [ready by design](readiness.md) when most of them are filling.

**Not fixed.** Removing that rule was rejected without a trial. It would serve no more reads: the example `haproxy.cfg` would send all of them to the primary, and a load
balancer without such a fallback would refuse all, for an estimated 51 min to 3.4 h at 4 TB. `/readyz?warm=1` does fail in that state.

**Failed attempt.** Commit 9d6c54f1 failed `/readyz` until a disk had a pack, and while the node had refused over 1% of its reads in the last 10 s. The test passed, but no more reads were served.
A load balancer that reads only the status, like the `haproxy.cfg` of 0.3.0, could then remove all followers together for 10 s at a time. It also broke the promise that a node
stays ready until it drains, and was reverted.

**Test.** `test_ready_follower_of_a_cold_fleet_serves_reads`, expected to fail.
