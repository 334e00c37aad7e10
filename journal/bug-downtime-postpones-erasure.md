# Downtime right after a purge postponed the erasure beyond the printed time

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The primary was stopped for 45 s after `fstore purge`, and the rows were restorable after the printed time.

**Cause.** The checkpoint after the purge was kept only at the restart, with that time.

**Fix.** A checkpoint is kept with the [time](bug-freed-checkpoint-blocks-times.md) at which it became due, and the [age](bug-start-during-clock-step-expires-history.md) of its publication.

**Open.** Before stored format 4, the root has neither. Downtime that no monotonic clock has measured also postpones the erasure, since it cannot be told from a clock step.

**Test.** `tests/integration/test_purge_after_downtime.py`.
