# A late update rolled the root back on MinIO

**Found by** an independent tester (a model) who followed earlier leads.

**Symptom.** A killed primary's delayed PUT met a read error, MinIO ignored `If-Match`, and the successor exited. After the retention
period, the root named a collected manifest, and no node could start.

**Cause.** MinIO's defect. But the only node with the newest root discarded it. Writing the test also showed that a primary which starts
from such a root reuses a term, or seals without end.

**Fix.** A primary that reads a root of an earlier term writes its newest one back, provided that its own seal exists, which rules out a
rollback of the whole store. Other nodes wait about 3 s for that. A candidate that finds log objects in its term claims the next one. A root
with the same term and another nonce ends the node, so two winners of one claim cannot both commit.

**Not covered.** No writer can stop a PUT that is already in the network. If it arrives while no later primary runs, and after the objects
of that root have been collected, no node starts. A rollback within one term still ends the nodes, as the manual promises for a rolled-back
store.

**Review.** An independent reviewer (a model) found that a primary that had been deposed unnoticed restored its own root, and proved freshness.
It now first lists the next term's objects (`test_deposed_primary_does_not_restore_its_root`).

**Test.** `test_primary_restores_a_root_*` and `test_terms_are_not_reused_*` in `tests/faults/test_log_damage.py`,
`RootTest.SecondClaimOfTheSameTermIsFatal`.
