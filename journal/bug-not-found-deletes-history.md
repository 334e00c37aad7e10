# A "not found" for the oldest segment deleted the history

**Found by** an independent tester (a model) who followed up on leads. Another showed it with a segment that was really lost.

**Symptom.** After three `NoSuchBucket` replies within 0.4 s, the oldest kept checkpoint was gone, and the log blamed a full store.

**Cause.** The primary polled the history's first segment, to notice that a collector had deleted it on a full store, and then dropped the checkpoint.

**Fix.** The poll is removed with [that deletion](bug-full-store-deletes-history.md). A lost segment now costs only the positions from there to the next kept checkpoint.

**Cost.** None.

**Test.** `HistoryTest.FalseNotFoundDeletesNoHistory`.
