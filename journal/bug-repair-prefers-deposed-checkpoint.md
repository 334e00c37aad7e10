# A repair preferred a deposed primary's checkpoint to an intact one of its successor

**Found by** an independent tester (a model) of the core, from the code.

**Symptom.** The root was missing, and the store had 12 late checkpoints of a deposed primary, without their packs. `fstore repair` planned to continue from the last of them with two missing packs, and asked for
`--accept-data-loss`. The successor's checkpoint was intact. The test builds that store by moving objects; no run of faults has produced it.

**Cause.** The candidates were ordered by checkpoint id first. After four incomplete states, only those of stored roots and of the history are compared, so the successor's checkpoint was never read.

**Fix.** The repair orders checkpoints by term first, [as nodes do](bug-deposed-primary-publishes-deleted-packs.md). That order also decides whether it has skipped a later checkpoint, and the history does not start at a checkpoint of a term before the backup's.

**Cost.** None.

**Test.** `tests/faults/test_repair_after_deposed_checkpoints.py`.
