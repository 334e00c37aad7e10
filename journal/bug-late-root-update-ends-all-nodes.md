# A late update of the current term ended all nodes

**Found by** the developers (models) of [the check of the root](root-check-and-repair.md), who left it open.

**Symptom.** The primary repeated a stalled PUT of the root. The first attempt arrived after later checkpoints, MinIO ignored its condition, and every node exited. A restart lost nothing.

**Cause.** An older root of the same term looks like the start of a rollback of the whole prefix. Writing the newest root back would leave such a rollback with a root whose objects are about to be deleted.

| Option | Verdict |
| --- | --- |
| Wait, and restore the root if the newest manifest still exists | A rollback of a large prefix takes longer than any wait. Rejected. |
| Send each PUT of the root once, so that every uncertain attempt is visible | It gives up the client's repetition of stalled requests, on which a failover's time depends. Rejected. |
| **Restore only over a version whose PUT may have had two attempts** | Chosen |

**Fix.** `RootTracker` remembers the last 1,024 roots that it has stored with a single attempt. It first remembered the repeated ones, which left out the updates of tools. Over any other root of that period, the primary restores its root as it does over an earlier term's, if the newest manifest exists and the next term is empty.
Other nodes wait about 3 s for that.

**Cost.** After a rollback within one term, followers exit 3 s later. A rollback under a running primary, which the manual forbids, is undone if it starts with a repeated root or a tool's.

**Still open.** Without a primary, nobody restores the root, and the followers exit. A follower cannot tell a late update from a rollback, may lack write access, and may not know the newest root. The expected failure is `tests/known_issues/test_late_root_update_ends_all_nodes.py`.

**Tests.** `test_primary_restores_a_root_that_its_own_late_update_replaced` and `test_primary_restores_a_root_that_a_late_update_of_a_tool_replaced` in tests/faults/test_log_damage.py.
