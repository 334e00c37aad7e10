# A late update of a checkpoint hid a concurrent switch

**Found by** an independent tester (a model) of the core.

**Symptom.** The store applied the root update of a checkpoint a second late, without its condition, over the update that had opened the first generation. The nodes exited, and the next primary started without the last 12 to 55 acknowledged writes.
If the update had replaced a generation, no node took over before `fstore log --recover`.

**Cause.** A primary sends both updates concurrently. The backup of the switch named the generation, but counted as older, because the late root had the next checkpoint. That root listed no log nodes, so [the search](bug-root-update-hides-generation.md) asked none.

| Option | Verdict |
| --- | --- |
| Send one update at a time | A stalled checkpoint would delay the replacement of a failed log node. Not built. |
| Restore the root while the primary runs | Its checkpointer has seen the update succeed, and would conflict with the restored root. Not built. |
| Restore the backup as it is | Built. No write was lost, but each node that had read the late root exited again, since the backup lacks that checkpoint. |
| **Restore the late root's checkpoint with the backup's settings** | Chosen. The primary stores the same root if the store enforces the condition. |

**Fix.** If the primary of a backup has published the next checkpoint with a lower generation serial, the backup is newer.

**Review.** An independent tester (a model) showed that the first version missed the first checkpoint of a term, because it compared the checkpoints' terms first.

The first version also let a former primary's late switch beat its successor's backup, so that direction now needs equal terms.

In that state each root counts as newer than the other. `fstore repair` selected twice, which ended at the late one, and now does so only after an interrupted repair.
A switch to the store raised the version by only 1, so the late root had the name of its backup, which was never read. Every switch now raises it by 2.

**Cost.** None. Running nodes still exit, and a restart recovers every write if the store has the backup.

**Test.** `test_late_checkpoint_update_does_not_hide_a_concurrent_switch` and `test_late_switch_of_a_former_primary_does_not_replace_the_successors_window` in `tests/faults/test_ignored_conditions.py`.
