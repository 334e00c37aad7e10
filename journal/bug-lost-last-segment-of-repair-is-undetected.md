# The loss of a repair's last segment went undetected

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A repair truncated the log, and the store lost the last segment that it had copied. `fstore repair` said "nothing to repair", and a primary started without that write.

**Cause.** No object follows that segment until a primary seals the term. The root's origin has the last kept position, but nothing compared the end of the log with it.

**Fix.** Nodes and the repair take a log that ends below that position for one with a missing segment. The repair then copies the original segments again, if they remain.

**Review.** Another independent tester (a model) showed that `fstore copy` still made a backup without that write, and that `fstore inspect --verify` found no damage. `LogCursor`, which all replays of the tools use, and the verification now make the same comparison.

**Test.** `test_lost_last_segment_of_a_repair_is_detected_and_copied_again`.
