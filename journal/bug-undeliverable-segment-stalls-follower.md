# A segment that the store could not deliver stalled a follower

**Found by** an independent tester (a model) of failover.

**Symptom.** MinIO answered 503 for a damaged segment below the newest checkpoint. A lagging follower neither caught up nor took over.

**Cause.** Only a missing or corrupt segment caused a restart from the checkpoint.

**Fix.** So does any segment below the floor that fails twice while the store answers for the root and the log after it.

**Test.** `test_lagging_follower_skips_a_checkpointed_segment_*` in `tests/faults/test_lasting_outages.py`.
