# A damaged root stopped all writes for good

**Found by** an independent tester (a model) of the log's fencing.

**Symptom.** Once `root` was damaged under a running primary, every write was `INDETERMINATE`, and no node could start.

**Cause.** Since each commit confirms the term by reading the root, no write committed, so no checkpoint replaced the root either. The primary had the only
intact copy, and did not use it.

**Fix.** If no read of the root has succeeded for 1 s, the primary checks that its newest manifest is still stored and that the next term has no object. Then:

| The root | Repair |
| --- | --- |
| Is undeliverable, or damaged under the ETag that the primary knows | It writes the same root with `If-Match` on that ETag, which no successor's claim has. |
| Is damaged under another ETag, and a ranged read shows the same bytes | The lost object may have been a claim. It writes its root two terms later with `If-Match` on the damaged object, and so deposes itself. An ordinary takeover follows. |

Keeping the term in the second case was rejected: a candidate may already have collected the unpublished packs of that term.

**Cost.** In the second case, writes pause for about 5 s.

**Without a running primary.** A starting node waits 3 s, and then restores the newest backup, as for an [outdated root](bug-late-root-update-rolls-back.md). The damaged root names no
database, so the backups must be those of one, in format 4, of this location, and with a readable catalog. The restored term is the first one without a log object,
so the next claim shares none with a paused primary.

**Not covered.** Without a running primary or a backup, nothing repairs the root: no other object has the window or the kept checkpoints. A running follower restores
nothing, since it would then have to exit. If the root's metadata is damaged, MinIO answers even the conditional PUT with 500, as an
independent reviewer (a model) found. Only an unconditional PUT works then, and a deposed primary's would roll the root back.

**Test.** The first four tests of `tests/faults/test_root_damage.py`.
`tests/faults/test_root_repair_limits.py` covers the starting node.
`test_primary_starts_after_a_root_without_a_backup_was_damaged` and `test_primary_rewrites_a_root_with_truncated_metadata` are expected to fail.
