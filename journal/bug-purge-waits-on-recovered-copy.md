# `purge` waited for its whole timeout on a recovered copy

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** Before the first write to a copy, it exited with 3 and named the live catalog as not erased.

**Cause.** It took every checkpoint object of a term before that of the log for an orphan. A copy names its first checkpoint so.

**Fix.** Such an object is not awaited while the root or its history needs it.

**Cost.** None.

**Test.** `test_recovered_copy_is_purged_before_its_first_write`.
