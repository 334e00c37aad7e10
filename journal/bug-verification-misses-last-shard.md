# `fstore inspect --verify` missed a lost last shard of an older catalog

**Found by** [independent testers](bug-inspect-misreports-damage.md) (models) of the tools.

**Symptom.** It exited with 0, although `inspect --checkpoint` and `--diff` had lost the checkpoints that build on that catalog.

**Cause.** The root has the shard count of only the newest catalog and the kept ones. Those of the others came from a listing.

**Fix.** In stored format 4, the manifest of the first checkpoint whose root names a catalog records its id and shard count. That manifest is retained for longer than the catalog,
and the verification reads it anyway.

**Open.** Version 0.3.0 rejects such a manifest, so earlier formats have none. There, no object refers to such a catalog, and a store that has lost its only shard
equals one in which it was never written. A marker object beside the shards would work in every format, for one more PUT and kind of object; it was not built.

**Test.** `test_verification_reports_the_lost_last_shard_of_an_older_catalog` in `tests/faults/test_tool_reports.py`, an expected failure for format 3.
