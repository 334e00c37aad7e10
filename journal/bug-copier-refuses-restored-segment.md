# The copier took a restored segment for a rollback

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The source's store lost its last segment, which the standby had, and the primary crashed. The successor stored the same writes from the log nodes. The copier then exited with
`the source was rolled back` at each start.

**Cause.** It took any segment of a later term that starts before the standby's end for proof of a loss.

**Fix.** Only a gap or a checkpoint before that end is proof. After a segment without a gap, the copier resynchronizes, which compares all gaps of the source's next checkpoint with the standby's end.

**Cost.** The standby waits for that checkpoint.

**Test.** `test_copier_continues_after_a_successor_has_stored_a_lost_segment_again`.
