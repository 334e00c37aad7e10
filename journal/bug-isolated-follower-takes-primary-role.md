# An isolated follower deposed healthy primaries and kept the role

**Found by** independent testers (models) of failover and of the promises.

**Symptom.** In an idle cluster of three promotable nodes, one lost its links to all but the store. It ended as the primary, and no write
committed.

**Cause.** An idle primary wrote nothing to the store, and so looked failed.

**Fix.** After a third of the timeout the follower stores a liveness request. An idle primary polls for it, and writes an empty segment if a
follower has probed it in the last 0.4 s. An isolated primary stays silent, and is replaced.

**Rejected.** Constant keepalives, which make every idle database write, and a request through the root, which adds root updates.

**Cost.** Five GETs a second on an idle primary with followers.

**Review.** An independent reviewer (a model) found that a request that met an outage delayed the takeover by twice that outage. The
allowance is now bounded (`SwitchoverTest.StoreStallDoesNotDelayALaterTakeover`).

**Open.** With only two nodes, an isolated primary still takes the role back from an idle successor. That test is marked as expected to fail.
While no client sends anything, both nodes observe the same whichever of them is isolated: the store answers, and the other node does not. So any rule gives the role to the wrong node in one of
the two cases. Letting the successor answer liveness requests only exchanges them.

**Failed attempt: client activity.** In a prototype, a former primary that had not reached its successor took over only within 2 s of a refused write (A), or also of a
request for the topology (B). Each case ran once on real processes, with the link between the nodes blocked. Writes began 5 s after the takeover, and were retried for 6 s.

| Case | No rule | A | B |
| --- | --- | --- | --- |
| The former primary is isolated | No commit | Commit | Commit |
| The same, with a router beside it | No commit | Commit | No commit |
| The successor is isolated or killed; writes through a router | Commit | **No commit** | Commit |
| The same, with direct writes | Commit | **`READONLY`**, then a commit | **`READONLY`**, then a commit |

A adds an outage, since a router sends no write to a follower. B leaves the bug wherever a router runs beside the node. With both, an idle database whose
successor has died has no primary until a client arrives, and that client's first write fails. Neither was kept.

**Test.** `test_follower_that_reaches_only_the_store_does_not_depose_an_idle_primary` in `tests/faults/test_lasting_outages.py`.
