# A damaged root stopped all writes for good

**Found by** an independent tester (a model) of the log's fencing.

**Symptom.** Once `root` was damaged under a running primary, every write was `INDETERMINATE`, and no node could start.

**Cause.** Since each commit confirms the term by reading the root, no write committed, so no checkpoint replaced the root either. The primary had the only
intact copy, and did not use it.

**Fix.** If no read of the root has succeeded for 1 s, the primary checks that its newest manifest is still stored and that the next term has no object. Then:

| The root | Repair |
| --- | --- |
| Is undeliverable, or damaged under the ETag that the primary knows | It writes the same root with `If-Match` on that ETag, which no successor's claim has. |
| Is damaged under another ETag, and ranged reads show the same bytes | The lost object may have been a claim. It writes its root two terms later with `If-Match` on the damaged object, and so deposes itself. An ordinary takeover follows. |

Keeping the term in the second case was rejected: a candidate may already have collected the unpublished packs of that term.

**Cost.** In the second case, writes pause for about 5 s.

**Failed attempt.** Without a running primary, a starting node waited 3 s and then restored the newest backup of the root. That caused
[worse outages](bug-restored-backup-ends-running-nodes.md), and was removed.

**Not covered.** Without a running primary, nothing repairs the root. If the root's metadata is damaged, MinIO answers even the conditional PUT with 500, as an
independent reviewer (a model) found. Only an unconditional PUT works then, and a deposed primary's would roll the root back.

**Test.** The first four tests of `tests/faults/test_root_damage.py`.
`test_primary_starts_after_the_root_was_damaged` and `test_primary_rewrites_a_root_with_truncated_metadata` are expected to fail.
