# The count of fast reads was too low, so a test failed now and then

**Found by** a run of `scripts/test.sh` in a fresh clone.

**Symptom.** Under ASan, `test_metrics_follow_the_activity` once counted 323 of its 340 reads. Counts of 17,000 reads were right in 39 runs
in which the connection stayed on its thread, and 16,983 in the one in which it moved.

**Cause.** Each reader thread recorded only every 17th read, with a weight of 17, and so withheld up to 16. The test passed only because 340
is a multiple of 17 and its connection usually stayed on one thread.

**Fix.** Every read is counted. One in 17 is timed, and the following ones get its duration.

**Test.** `test_each_fast_read_is_counted_at_once` in `tests/integration/test_monitoring.py`. The test that had failed is unchanged.
