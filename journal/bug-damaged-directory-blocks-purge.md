# One damaged bit in a pack's directory failed every purge

**Found by** an independent tester (a model) of backups.

**Symptom.** `fstore purge` failed on a pack whose directory was corrupt or truncated, although all its pages were intact. Dropping every table in the pack was the only remedy.

**Cause.** Only the directory told the tool whether the pack was affected, and the primary which tables' pages it had to move.

**Fix.** The tool counts such a pack as affected. The primary finds its live pages by walking the interior pages of all tables, with the walk that `PackRecount` uses. A page never
returns to a pack, so the walk may see each table at another checkpoint.

**Cost.** One read of all interior pages for each such pack, during which no other pack is rewritten. Only a purge causes it, at most once for each pack and `--retention`, and no longer
after it has ended. Garbage collection alone leaves the pack as it is. `fstore copy` still fails with the pack's name until it is rewritten or repaired.

**Test.** `test_purge_rewrites_a_pack_with_a_damaged_directory` in `tests/faults/test_damaged_packs.py`.
