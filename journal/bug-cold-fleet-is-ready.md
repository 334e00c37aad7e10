# A cold fleet was ready while it refused reads

**Found by** the [fleet benchmark](fleet-benchmark.md#cold-fleets).

**Symptom.** When all followers started with empty disks, `/readyz` succeeded although reads got `UNAVAILABLE`.

**Cause.** The store cannot deliver the pages in time. The nodes became [ready for good](readiness.md) as soon as most of them were filling.

**Fix.** A node that is ready only by that rule answers `cold` until a disk has a pack, and while it has refused over 1% of its reads in the last 10 s.

Removing the rule was rejected: under a load that the store carries, a cold fleet serves every read, and a load balancer would refuse all of them, for an estimated
51 min to 3.4 h at 4 TB. The router, Sentinel and the example `haproxy.cfg` still use a `cold` follower. Their alternative is the primary, whose misses are not throttled
for the fills.

**Cost.** A load balancer that reads only the status removes an overloaded cold follower for up to about 10 s at a time, and can remove all of them together. No more reads are served: those
beyond the store's bandwidth are still refused.

**Tests.** `test_ready_follower_of_a_cold_fleet_serves_reads` and `test_follower_of_a_cold_fleet_is_ready_only_while_it_serves_its_reads`.
