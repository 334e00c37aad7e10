# A duplicate that was made within `--retention` had a damaged history

**Found by** an independent tester (a model) of the tools.

**Symptom.** If a kept checkpoint was thinned or expired while an S3 tool duplicated a running database, `export --position` failed on the duplicate, even for its own new positions, and
`inspect --verify` exited with 3.

**Cause.** The collector counted the retention of the history's packs and log from the checkpoint that had replaced them. It therefore deleted them as soon as the root no longer
named the kept checkpoint, while a reader of the previous root still needed them.

**Fix.** The special case is gone: every object stays for one retention period after the root that releases it.

The first version also counted that period anew for each listed segment. Since only 65,536 deletions are queued, the log of earlier terms then left the store at that many segments per
period, as an independent tester (a model) showed. The collector now remembers when each part of the log was released.

**Cost.** Expired history leaves the store one `--retention` later.

**Test.** `HistoryTest.ObjectsStayForTheRetentionAfterTheLastRootThatNeedsThem` and `GarbageCollectorTest.ListedSegmentWhoseRetentionHasEndedIsDeletedAtOnce`.
