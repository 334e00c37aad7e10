# `copy --at` and the collector of a full store used an outdated root

**Found by** a developer (a model) who followed a reviewer's leads.

**Symptom.** After a rollback of the root beyond the retention, `fstore copy --at` succeeded without acknowledged writes. Once a refusing candidate had claimed a term,
`fstore history --keep` on a full store deleted the only pack of a table.

**Cause.** Neither ran the [check](bug-late-root-update-rolls-back.md). For a root with a raised term, the packs of later checkpoints look like orphans.

**Fix.** `copy --at` checks the root if the time is not before its checkpoint. Earlier times and `--position` still recover a damaged database. The collector of a full store, in
candidates too, starts only if no newer backup exists and the check passes. `fstore history --keep` refuses such a root.

**Test.** The last three tests of `tests/faults/test_root_repair_limits.py`.
