# An undeliverable claim or an unfinished first copy blocked every later `fstore copy`

**Found by** an independent tester (a model) of the operator's tools. The last row came from reading the code for these fixes, and was then reproduced.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Every run failed while the store could not deliver `copy` | Replacing the claim needs its entity tag | If the root is readable meanwhile, the run deletes the claim and creates its own. It then confirms its claim by a conditional PUT instead of a GET |
| After an unfinished first copy had filled `--to`, later runs failed | Its root might still be in flight, so its packs could not be deleted | The run stores its claim as a placeholder under the name `root`, which makes that request fail |
| After the claim was lost, a suspended run overwrote the checkpoint of a later, complete backup | Both counted their runs from the root, and used the same term | A run without a readable claim skips 1,024 to 2,047 terms |

An unconditional PUT of the claim was rejected: a late duplicate could revive the key namespace of an earlier run.

**Cost.** An undeliverable claim delays a run by up to 10 s. A node that is started on the placeholder exits with "does not hold a valid fstore database".

**Limits.** Without a root, nothing shows whose copy an unreadable claim belongs to, so the run fails until `--to` is emptied. A store that refuses even the PUT of the claim needs space from an operator.

**Unreadable metadata.** Another independent tester (a model) of the tools truncated the claim's `xl.meta` on MinIO's drive. MinIO then answers the DELETE with 500, so every run failed.
After a failed DELETE, the run now stores an empty object without a condition, and deletes that. A late duplicate of this PUT revives nothing: it fails the current run, and the
next one replaces the damaged claim. `test_copy_replaces_a_claim_with_truncated_metadata` shows it.

**Tests.** `test_copy_replaces_an_undeliverable_claim`, `test_run_succeeds_after_an_unfinished_first_run_*`, `test_late_root_of_an_unfinished_first_run_*` and `test_late_checkpoint_of_a_run_whose_claim_is_lost_*`.
