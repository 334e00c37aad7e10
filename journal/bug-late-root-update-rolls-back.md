# A late update rolled the root back on MinIO

**Found by** an independent tester (a model) who followed earlier leads.

**Symptom.** A killed primary's delayed PUT met a read error, MinIO ignored `If-Match`, and the successor exited. After the retention
period, the root named a collected manifest, and no node could start.

**Cause.** MinIO's defect. But the only node with the newest root discarded it. Writing the test also showed that a primary which starts
from such a root reuses a term, or seals without end.

**Fix.** A primary that reads a root of an earlier term writes its newest one back, provided that its own seal exists, which rules out a
rollback of the whole store. Other nodes wait about 3 s for that. A candidate that finds log objects in its term claims the next one. A root
with the same term and another nonce ends the node, so two winners of one claim cannot both commit.

**Without a later primary.** No writer can stop a PUT that is already in the network. If it arrived after the objects of that root had been collected, nodes
did not start, or served that old state. Two changes cover this:

- In format 4, the collector stores a backup of the root under a new name before it deletes anything that the previous backup needs. A starting node that finds a backup
  newer than the root waits 3 s for a running primary, stores the backup in the next term, and replays the log from there. Rebuilding a root from the manifests
  was rejected: they record neither the history nor whether they were published.
- In every format, a starting node, `fstore copy` and `fstore inspect` refuse a root if a later manifest includes a segment that is missing.

The restored root reuses checkpoint ids, so a running node now also exits if a root gives its newest checkpoint to another term. The cost is one small PUT in each retention
period and for each change of the history, and two listings at a start, beside the reading of the catalog.

An independent reviewer (a model) found that a backup was restored although later ones had failed: the check ignored manifests below the raised term. It now runs on the
backup first, and starts at the term of the root's checkpoint. A follower that may not write the root waits instead of exiting.

**Two more gaps, both of which lost data.** An independent tester (a model) of failovers found them.

- Only a start checked the root. The sender of the late update, if it still ran, took over in a used term on the old state, and acknowledged writes.
  A takeover now runs the same check after its claim, beside the sealing. Before the claim would not do: the claim can be the late update. Since claims raise
  the term of an outdated root, a backup is also newer if its checkpoint is. A failed check is retried and reported as a pending seal, so that another candidate
  can replace the node; it never exits, since the 404 may be false. The cost is two listings in each takeover, planned ones included.
- With a history, the log outlives the packs, so the probe of one segment passed, and the next primary collected the only packs of a table. If a later manifest exists,
  the check now also probes the packs that it releases, or all packs of the root if it is two or more checkpoints ahead. A root of format 3 is now also replaced
  by a backup from after the upgrade. The cost: a lost pack blocks a start if an unpublished manifest releases it.

Later fixes cover [reused checkpoint ids](bug-restored-root-reuses-checkpoint-ids.md), [that lost pack](bug-lost-pack-blocks-takeover.md),
[duplicates](bug-duplicate-looks-outdated.md) and [the tools](bug-tools-use-outdated-root.md).

**Not covered.** Below format 4, or if the store has refused the latest backups, nodes refuse to start or take over (`test_primary_recovers_from_an_outdated_root_that_has_no_backup`, xfail). A rollback within one term still ends the running nodes, and a restart recovers.

**Review.** An independent reviewer (a model) found that a primary that had been deposed unnoticed restored its own root, and proved freshness.
It now first lists the next term's objects (`test_deposed_primary_does_not_restore_its_root`).

**Test.** `test_primary_restores_a_root_*` and `test_terms_are_not_reused_*` in `tests/faults/test_log_damage.py`,
`tests/faults/test_root_damage.py`, `tests/faults/test_takeover_of_outdated_root.py`, `tests/faults/test_outdated_root_with_history.py`, `RootTest.SecondClaimOfTheSameTermIsFatal`.
