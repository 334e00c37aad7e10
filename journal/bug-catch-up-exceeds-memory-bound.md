# A follower that caught up exceeded its memory bound

**Found by** an independent tester (a model) of failover.

**Symptom.** With `--memory-cache 512MiB` and writes of 32 MiB, a resumed follower reached 1.6 to 1.9 GiB.

**Cause.** Its window was 64 segments of any size.

**Fix.** The parallel requests share 80 MiB. A segment that exceeds its share is read when it is next.

**Test.** `test_follower_that_catches_up_on_large_segments_*` in `tests/faults/test_lasting_outages.py`.
