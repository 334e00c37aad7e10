# An abandoned checkpoint discarded the only catalog

**Found by** an independent tester (a model) of the core.

**Symptom.** The store lost a manifest, and was then full for over two retention periods. The primary never published a checkpoint again, and `fstore repair` offered only a plan that lost writes.

**Cause.** The builder changes the catalog in place. To abandon a checkpoint, the primary cleared the catalog and read it from the store again.

**Fix.** `CheckpointBuilder::roll_back_catalog()` restores it in memory, from the old usages of the changed packs and a copy of the small fields. A copy of the whole catalog would make each checkpoint proportional to the database.

From the same tester's leads: while the subtree of a dropped table could not be released, an idle primary never verified its stored catalog. The verification now starts before that work. This is from reading the code, and has no test.

**Cost.** Each checkpoint copies the leases and the unreleased subtrees. It was not measured.

**Test.** `tests/faults/test_abandoned_checkpoint.py`.
