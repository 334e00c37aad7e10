# The router refused a `LATEST` read behind a refused read

**Found by.** An independent tester (a model) of the core.

**Symptom.** In a pipeline of a read with `MAXSTALE 2`, a write and a read with `LATEST`, the last got `STALE` at once. A node served it.

**Cause.** The time behind a refused read counts toward `WAIT`, so the router sent `WAIT 0`. A node gets the proof during that time, but a read that the
router sends later needs a new one.

**Fix.** That time does not count if the node has reported a proof of the last 500 ms, unless the read's bound is no larger than the refused one.

**Cost.** Such a read is sent twice.

**Test.** `ReadAfterAnUnprovableBoundWaitsOnlyIfItsProofIsLikely`.
