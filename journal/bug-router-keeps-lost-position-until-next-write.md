# A router keeps a lost position until the next write (open)

**Found by** an independent tester (a model) of the Python client.

**Symptom.** After `fstore log --recover`, a router that has kept running answers `BEHIND` to each read of a tenant that has lost a write, also on new connections. Any write, or a restart of the router, ends that.

**Cause.** The router replaces a tenant's position once a node answers `DIVERGED`. That needs the gap, which begins only with the new term's first record.

| Option | Verdict |
| --- | --- |
| Replace the positions when the newest primary reports a lower one | Rejected on paper. A follower can read a segment from the store before the primary has applied it, so a pool could then read backward. |
| The same with a later proof of freshness, as after a rollback | Rejected on paper. A report's proof covers acknowledged writes, and not all that were served. |
| Let each takeover write an empty record | Not tried. It changes the commit path of every failover. |

**Test.** `tests/known_issues/test_router_keeps_lost_position_until_next_write.py` is expected to fail.
