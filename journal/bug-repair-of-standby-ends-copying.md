# A repair of a standby ended its copying

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A standby lost a manifest, and its follower advised `fstore repair`. That printed `loss: none`. The copier then refused to continue, and reported a rollback of the intact source.

**Cause.** A repair raises the term and the checkpoint id above the source's, which is the copier's evidence of a rollback. A restart of the copier would have replaced the manifest.

| Option | Verdict |
| --- | --- |
| Let the copier replace a repaired root | It could not tell whether the source was rolled back too, and would then overwrite the only copy of those writes. |
| Refuse to repair a standby | If the source is gone, only a repair lets a primary start. |
| **Count it as a loss** | Chosen |

**Fix.** The plan names the loss and the restart of the copier, and is applied only with `--accept-data-loss`.

**Test.** `test_repair_of_a_standby_needs_an_accepted_loss`.
