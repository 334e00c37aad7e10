# The audit gave routed writes only 4 s in a planned switchover

**Found by** a developer (a model), in a run of the `log-nodes` stage at a load average of over 100.

**Symptom.** `test_routers_and_switchovers_keep_the_guarantees` reported two routed writes that committed after 4.9 s and, without the pause of their router, 6.5 s.

**Cause.** The checker was wrong. It applied the 4 s that docs/router.md promises after a failure of the primary to every routed write, but in a planned switchover a write may wait for 10 s.
The first write waited for a `PROMOTE` that took 3.7 s. The second, of 51 kB, was sent 0.3 s before its router was paused across a `PROMOTE`, and reached the new primary 5.4 s after the router had resumed.
The logs do not show where it waited. The kernel had dropped segments from full receive queues, so a TCP retransmission is possible.

**Fix.** The history records when each planned switchover starts. Writes that overlap the time from then to the recovery get 10.5 s, and all others still 4 s.

**Test.** `test_routed_write_may_wait_longer_only_in_a_planned_switchover`.
