# A second repair restored the writes that the first had discarded

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A repair ended the log before a lost segment, which later returned. Then the store lost the repair's catalog. The second repair restored the discarded rows, while their tokens still got `DIVERGED`.

**Cause.** `SurvivingLog::read_prefix` followed the old slots from an earlier checkpoint without the [check of the origins](bug-feed-returns-discarded-writes.md) that `LogCursor` has, and the longest log wins.

**Fix.** The readable log ends before a segment that ends inside the gap of an origin. A checkpoint inside such a gap, which a backup of the root can name, is no candidate.

**Test.** `test_second_repair_does_not_restore_discarded_writes` and `test_second_repair_does_not_restore_a_discarded_checkpoint`.
