# A repair chose a checkpoint without its packs, although the history had every row

**Found by** an independent tester (a model) of repairs.

**Symptom.** After the loss of a manifest older than `--retention`, `fstore repair` continued from the checkpoint before it, whose packs had been collected. It could print `loss: none`.

**Cause.** The plan compared only the four newest usable checkpoints, so it never reached those of the history. It reported a loss only if those four lacked different packs.

**Fix.** While the best state lacks packs, the plan also compares the kept checkpoints. It reads the log after one only if its catalog lacks fewer packs, since that log can be a day long.
Missing packs of any checkpoint but the newest count as a loss.

**Cost.** A diagnosis with missing packs reads up to one catalog for each kept checkpoint. A lost manifest together with an unrelated lost pack now needs `--accept-data-loss`.

**Tests.** `test_kept_checkpoint_replaces_a_lost_manifest` and `test_earlier_checkpoint_that_lacks_packs_counts_as_a_loss`.
