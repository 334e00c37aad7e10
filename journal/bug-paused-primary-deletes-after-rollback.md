# A paused primary deleted objects of a store that had been rolled back

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** A primary was paused with deletions queued, and an S3 tool restored an earlier state of the prefix. The resumed primary deleted
live packs of that state before it exited.

**Cause.** The collector assumed that every later root descends from the one that it knows. A rollback keeps the key namespace, so the names matched too.

**Fix.** The collector sends a DELETE only within 0.5 s, plus twice the store's latency, of the start of a read of the root that showed its own term and no
older version. A later term does not count, since it may descend from the restored root. The collectors of a candidate and of `fstore history --keep` follow the same
rule, also for the segments that they delete directly.

**Cost.** At most two GETs a second while objects are being deleted. Nothing is deleted while the root is unreadable.

**Review.** An independent reviewer (a model) paused a primary between two attempts of a DELETE, and the next attempt removed a restored pack. The store client now
repeats a DELETE only for 2 s. An independent tester (a model) found that a paused primary ignored a later term whose root had reached exactly its own version, and
stayed the primary. That root is now fatal (`RootTest.LaterTermWithTheSameVersionIsFatal`).

**Not covered.** Up to 32 DELETEs that the collector had already issued, but that were queued or in the network, can arrive after the rollback. A restored object has the same name and ETag, so no condition
can protect it. A DELETE by version id would, but only in a bucket with versioning. Nodes must therefore be stopped before a rollback.

**Test.** `test_paused_primary_deletes_nothing_from_a_store_that_was_rolled_back` in `tests/faults/test_replaced_database.py`.
`test_late_deletions_spare_a_store_that_was_rolled_back` is expected to fail.
