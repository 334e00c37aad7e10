# Frequent imports made the thinning fall behind

**Found by** an independent tester (a model) of the core.

**Symptom.** With steady writes and an import every 10 s, the number of kept checkpoints kept growing.

**Cause.** Each import keeps a checkpoint. Before thinning it, the primary read the whole log since the same predecessor, so the work was quadratic.

**Fix.** The verification continues where the previous one for that predecessor ended, if that began less than 5 minutes ago.

**Cost.** [Corruption that keeps the size of a segment](bug-thinning-reuses-outdated-verification.md) within those 5 minutes does not stop the thinning. That is the distance between the kept checkpoints of a database without imports.

**Test.** `tests/integration/test_history_thinning.py`.
