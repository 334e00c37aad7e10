# A successor whose listings hung kept its term for 65 s

**Found by** an independent tester (a model) of the core.

**Symptom.** After SIGTERM of the primary, the successor's listings hung. Writes failed for 65 s, although the restarted former primary was healthy.

**Cause.** A candidate reported a pending seal only after a read had failed, which a stalled listing does late.

**Fix.** It also reports one when a step of the takeover has lasted 10 s. That timeout doubles with each earlier term without a checkpoint, so a takeover completes on a store that is slow for all nodes.
Fencing does not depend on it.

**Rejected.** Reporting from the claim on: candidates would depose each other without end if every listing takes over 3 s.

**Test.** `test_successor_that_cannot_list_is_replaced` in `tests/faults/test_successor_with_stalled_listings.py`.
