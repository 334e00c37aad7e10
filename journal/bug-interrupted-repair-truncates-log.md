# The backup of an interrupted repair truncated the log

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A repair with `--accept-data-loss` failed at its PUT of the root, and the operator put the lost segment back. The next repair printed `loss: none`, and discarded writes that the store had.
A starting primary did the same, by restoring that run's backup.

**Cause.** A repair stores the backup of its root before the root. That backup was the newest, and its truncated log looked complete.

**Fix.** The backup of a truncation counts only if the stored root has its origin, or if a primary has sealed its term. Otherwise nodes refuse it, and the next repair plans without the objects of that term.
It deletes them once its own backup is stored, since copies of segments in a later term would prove a loss. The copies are now written after the backup, which identifies them.

Storing the backup after the root was rejected: the new manifest hides the older ones, so a node could start from the old root.

**Cost.** If the root is lost between a truncation and the first primary, the repair asks for consent again. Nodes of 0.5.0 still restore such a backup.

**Tests.** `test_segment_that_is_put_back_after_an_interrupted_repair_is_kept` and `test_truncation_is_kept_once_a_primary_has_continued_from_it`.
The damage simulation interrupts three in ten truncations. With the fix removed, at least 4 of 600 seeds fail; with it, 9,000 pass.
