# Frequent imports made the thinning fall behind

**Found by** an independent tester (a model) of the core.

**Symptom.** With steady writes and an import every 10 s, the number of kept checkpoints kept growing.

**Cause.** Each import keeps a checkpoint. Before thinning it, the primary read the whole log since the same predecessor, so the work was quadratic.

**Fix.** Candidates with the same predecessor are deferred, and [verified in one pass](bug-thinning-reuses-outdated-verification.md).

**First attempt.** The verification continued where the previous one for that predecessor had ended, for up to 5 minutes. It missed damage in that time.

**Test.** `tests/integration/test_history_thinning.py`.
