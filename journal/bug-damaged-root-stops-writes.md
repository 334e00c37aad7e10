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

**Cost.** In the second case, writes pause for about 5 s. A change of the window or the format that the primary had not yet read is lost.

**Not covered.** Without a running primary, nothing repairs the root. If its metadata is damaged, MinIO answers even the conditional PUT with 500, as an
independent reviewer (a model) found. Only an unconditional PUT works then, and a deposed primary's would roll the root back.

**Test.** The first four tests of `tests/faults/test_root_damage.py`.
`tests/faults/test_root_repair_limits.py` and `test_primary_rewrites_a_root_with_truncated_metadata` are expected to fail.
