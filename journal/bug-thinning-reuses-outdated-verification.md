# Thinning reused an outdated verification

**Found by** an independent tester (a model) of the [fix for quadratic rereading](bug-thinning-rereads-log.md), which caused it.

**Symptom.** The store lost a segment within 5 minutes after its verification. The next import thinned the kept checkpoint after it, so a restorable position became unrestorable.

**Cause.** `ThinningVerifier` reused its result for the earlier log without any request.

**Fix.** No result is reused. One pass verifies all consecutive candidates after a predecessor. The next pass from that predecessor waits 50 ms per verified segment, and at most
5 minutes. Meanwhile the first deferred candidate is the predecessor of the later ones, so the root does not keep the checkpoint of every import. A result is discarded if its
predecessor has been thinned meanwhile; otherwise a series of imports could thin each checkpoint against the one just removed. That case follows from the code and has no test.

**First attempt.** The result was reused if a listing showed all segments with their sizes. That missed corruption that keeps the size.

**Cost.** With frequent imports, the primary reads the log after one predecessor again, at up to 20 GETs a second on average, or once per 5 minutes if it exceeds 6,000 segments.
A deferred checkpoint and its replaced packs stay for up to 5 minutes longer. That was not measured under load.

**Limit.** Damage between the read of a segment and the next update of the root is missed, like damage after the thinning.

**Test.** `test_position_after_a_segment_damaged_since_its_verification_stays_restorable`.
