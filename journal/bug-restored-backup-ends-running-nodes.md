# Restoring a damaged root at a start ended the running nodes

**Found by** an independent tester (a model) who reviewed that [repair](bug-damaged-root-stops-writes.md). It was never released.

**Symptom.** A starting node that read a damaged root replaced it with its backup, and every running node exited. That also happened while the primary was only
paused, and if the root was damaged only in transit. After a full store, the backup could lack a part of its log, and no node started again.

**Cause.** A backup is usually some checkpoints behind the root, which running nodes take for a rollback. A starting node cannot know that none runs.
The test for stored damage compared only the second half of the object.

**Fix.** A starting node no longer replaces a damaged root: it exits. A running primary, which has the newest root, still repairs it. It now first compares both
halves and one more whole read; before, it could overwrite an intact claim.

**Rejected.** Advancing the backup by the later manifests: they record neither the history nor whether they were published.

**Cost.** Without a running primary, nothing repairs a damaged root. A repair needs two more GETs.

**Tests.** `test_starting_node_leaves_a_damaged_root_to_the_paused_primary`, `test_primary_does_not_replace_a_root_that_is_damaged_only_in_transit`.
