# A slow listing of the log stopped the collection of other garbage

**Found by** an independent tester (a model) of the core.

**Symptom.** With listings of the log that took 20 s, no manifest was ever deleted.

**Cause.** Only the listings that find the end of the log had the timeout of 60 s. The collector's always timed out, and each sweep ended at its first error.

**Fix.** Every listing of the log has that timeout, and a sweep goes on after a failed one.

**Test.** `test_manifests_are_collected_despite_the_listings_of_the_log` in `tests/faults/test_slow_listings.py`.
