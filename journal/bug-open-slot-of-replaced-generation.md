# A follower needed the last segment of a replaced generation

**Found by** an independent tester (a model) of the tools.

**Symptom.** A log node restarted or writes moved to the store, no write followed, the store lost the last segment, and the primary ended before its next checkpoint. The promotable follower had every write, but never took over.

**Cause.** Only a cut or a later batch tells a follower that it has all batches of a slot. Until then it reads that slot from the store, or from the members, who erase a replaced generation.

**Fix.** After a switch, the primary appends an empty batch if the last slot is still open. The follower then needs no earlier slot, and can restore the new one.

**Review.** Another tester (a model) crashed the primary within a heartbeat of the first batch, and the follower still read the lost segment, because only heartbeats told it what the store had.
It now also takes that from the root, which names a generation only once all earlier slots are stored (`QuorumLogTest.SuccessorNeedsNoLostSegmentFromJustBeforeTheGeneration`). A crash before the empty batch arrives still needs the segment.

**Cost.** One PUT for each switch.

**Still open.** If the last segment of the current generation is damaged instead of missing, the takeover stops at it until a repair has rebuilt it from the members. A successor can neither seal that slot nor skip it,
since it may hold batches that no member has. The expected failure is `test_successor_needs_no_damaged_last_segment_of_the_log_nodes`.

**Test.** `test_successor_needs_no_lost_last_segment_of_a_replaced_generation` in `tests/faults/test_log_damage.py`.
