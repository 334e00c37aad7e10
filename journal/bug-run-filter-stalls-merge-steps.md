# The filter of a large run reduced merge steps to one leaf

**Found by** an independent tester (a model) of the format's limits.

**Symptom.** After a burst of 17 million small rows, each table merged 546 rows per checkpoint, and the idle primary refused writes to it.

**Cause.** A step charged the run's root, whose filter has 2 bytes per row, to its budget for the run's leaves.

**Fix.** The root does not count against that budget.

**Cost.** None.

**Tests.** `LargeRunTest.FilterDoesNotShrinkMergeSteps`.
