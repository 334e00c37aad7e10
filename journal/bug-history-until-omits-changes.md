# `history --until` omitted schema changes

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** A drop that was acknowledged 5 s before `--until` was not listed.

**Cause.** The search skipped the log after a checkpoint that was kept later than that time. That log can be much older than the decision to keep the checkpoint.

**Fix.** It replays every interval with a schema change, and the times of the segments end the replay.

**Cost.** Up to four GETs for each later interval.

**Test.** `test_until_lists_a_change_that_is_older_than_the_kept_checkpoint_before_it`.
