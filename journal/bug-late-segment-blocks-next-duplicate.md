# A late segment of one duplicate blocks the next duplicate under that prefix

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A prefix was emptied and duplicated again from the same original. A delayed PUT of the first duplicate's log then arrived, and the second did not restart.

**Cause.** Both have the same ids, key namespace and terms, so the segment counts as proof that those before it are lost.

**Failed attempt.** A duplicate's first primary skipped 0 to 15 terms at random. The first restart then succeeded in 12 of 12 runs, but 8 of 12 runs with 18 restarts were blocked.
A wider range would cost one seal for each skipped term. A new key namespace needs a copy of every object, which is what `fstore copy` does.

**Test.** `test_late_segment_of_a_duplicate_spares_the_next_duplicate`, expected to fail.
