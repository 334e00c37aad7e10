# Thinning reused an outdated verification

**Found by** an independent tester (a model) of the [fix for quadratic rereading](bug-thinning-rereads-log.md), which caused it.

**Symptom.** The store lost a segment within 5 minutes after its verification. The next import thinned the kept checkpoint after it, so a restorable position became unrestorable.

**Cause.** `ThinningVerifier` reused its result for the earlier log without any request.

**Fix.** It records the size of each verified segment, and reuses the result only if a listing shows them all with those sizes. Otherwise, or if the listing fails, it reads the log again.

**Cost.** Each reuse takes one LIST per 1,000 verified segments, and the primary holds 24 bytes per segment, plus the B-tree's overhead. That was not measured under load.

**Open.** Corruption that keeps the size and occurs within those 5 minutes does not stop the thinning. Only a GET shows it, and one per segment and import is the quadratic
rereading. Deferring later candidates until the result expires would fix it, but would keep every import's checkpoint in the root for up to 5 minutes. That was not tried.

**Test.** `test_position_after_a_segment_damaged_since_its_verification_stays_restorable`. Its `bit_flip` case is an expected failure.
