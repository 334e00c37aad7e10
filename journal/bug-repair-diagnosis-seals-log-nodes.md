# A diagnosis sealed the log nodes

**Found by** an independent tester (a model) of repairs.

**Symptom.** After the loss of a segment, `fstore repair` without `--apply` printed `nothing was changed`, and all log nodes were sealed.

**Cause.** It read their batches to learn whether it could rebuild the segment, and a log node seals the generation that is read. The search for an unfinished overlap read a batch too.

**Fix.** Only `--apply` reads batches. A diagnosis relies on the indexes that the log nodes report, and its `loss` line covers only that step. If `--apply` stops at a loss after it has read
batches, it says that the log nodes may be sealed.

**Cost.** A diagnosis does not notice damaged batches. `--apply` does, and then needs `--accept-data-loss`.

**Test.** `test_diagnosis_does_not_seal_the_log_nodes`.
