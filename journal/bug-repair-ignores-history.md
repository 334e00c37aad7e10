# A repair chose a checkpoint without its packs, although the history had every row

**Found by** an independent tester (a model) of repairs.

**Symptom.** After the loss of a manifest older than `--retention`, `fstore repair` continued from the checkpoint before it, whose packs had been collected. It could print `loss: none`.

**Cause.** The plan compared only the four newest usable checkpoints, so it never reached those of the history. It reported a loss only if those four lacked different packs.

**Fix.** While the best state lacks packs, the plan also compares the kept checkpoints. It reads the log after one only if its catalog lacks fewer packs, since that log can be a day long.
Missing packs of any checkpoint but the newest count as a loss.

**Cost.** A diagnosis with missing packs reads up to one catalog for each kept checkpoint. A lost manifest together with an unrelated lost pack now needs `--accept-data-loss`.

**Tests.** `test_kept_checkpoint_replaces_a_lost_manifest` and `test_earlier_checkpoint_that_lacks_packs_counts_as_a_loss`.

**Regression.** An independent tester (a model) of this fix deleted the root and one imported pack. The plan continued from a kept checkpoint before the import, and named no missing pack.
A primary with a cache of 512 MiB then peaked at 1,829 MiB, the copier of a standby exited, and with an ordinary pack the repair also undid a purge.

- The missing packs of a state now include those that its log attaches, and the search ends when only imported packs are missing.
- A kept checkpoint replaces only a checkpoint that is not the newest. This undoes part of the fix: as in 0.5.0, a repair of the root does not recover a lost pack from the history.

The tests are `test_repair_names_a_lost_pack_that_the_log_attaches` and `test_lost_pack_does_not_rewind_the_repair_of_a_root`.

**Limit.** After a lost manifest, the alternative is lost rows, so the plan still takes a log of any length. Nodes hold it in memory until the next checkpoint, and the plan prints its size.
An expected failure shows it: after 400 MiB of log, a primary with a cache of 64 MiB peaked at 654 MiB.
