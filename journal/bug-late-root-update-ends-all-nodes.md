# A late update of the current term ended all nodes

**Found by** the developers (models) of [the check of the root](root-check-and-repair.md), who left it open.

**Symptom.** The primary repeated a stalled PUT of the root. The first attempt arrived after later checkpoints, MinIO ignored its condition, and every node exited. A restart lost nothing.

**Cause.** An older root of the same term looks like the start of a rollback of the whole prefix. Writing the newest root back would leave such a rollback with a root whose objects are about to be deleted.

| Option | Verdict |
| --- | --- |
| Wait, and restore the root if the newest manifest still exists | A rollback of a large prefix takes longer than any wait. Rejected. |
| Send each PUT of the root once, so that every uncertain attempt is visible | It gives up the client's repetition of stalled requests, on which a failover's time depends. Rejected. |
| **Restore only over a version whose PUT may have had two attempts** | Chosen |

**Fix.** `RootTracker` remembers the last 1,024 versions whose PUT failed, or overlapped any retry of the store's client. Over one of those, the primary restores its root as it does over an earlier term's, if the newest manifest exists and the next term is empty.
Other nodes wait about 3 s for that.

**Cost.** After a rollback within one term, followers exit 3 s later. A rollback under a running primary, which the manual forbids, is undone if it starts with a root of such a version.

**Still open.** The primary knows nothing of a tool's attempts, so its late update still ends the nodes. The expected failure is `tests/known_issues/test_late_root_update_ends_all_nodes.py`.

**Test.** `test_primary_restores_a_root_that_its_own_late_update_replaced` in tests/faults/test_log_damage.py.

**An attempt that was undone.** The primary restored its root over every one that it had not stored with a single attempt, which includes a tool's. An independent tester (a model) of that change showed three faults:

- `fstore history --keep 7d` succeeded after its late update. The primary then restored its own root with the earlier window, and deleted the history.
- A rollback under running nodes to a root that a tool had written was undone, which left a root without its manifests.
- A late update that had the version of the primary's root still ended all nodes.

That loss is worse than the outage. A further attempt has to merge the tool's settings into the restored root, or make the tool notice their loss. `tests/faults/test_late_tool_update.py` keeps the first case.
