# `history --keep 0` followed by `--keep 24h` deleted nothing

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** Both commands exited with 0, and purged rows stayed restorable.

**Cause.** The tool only stored the window. The primary samples it once a second, and never saw the 0.

**Fix.** Unless it raises the window, the tool waits until the stored root has lost the older history. If no primary answers after 5 s, it removes the history from the
root itself. A running primary would stop its checkpoints at a root that it did not write, so that update also ends the term, as a failed candidate's claim does.

**Cost.** The command takes up to a second longer, and 5 s without a primary.

**Tests.** `test_longer_window_does_not_cancel_keep_zero` and `test_primary_that_was_cut_off_during_keep_zero_writes_checkpoints_again`.
