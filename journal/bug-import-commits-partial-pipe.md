# `import --replace` committed the partial output of a failed producer

**Found by** the manual's own warning; an independent tester (a model) reproduced it.

**Symptom.** The producer of a pipe was killed at a line end, and a table of 1,000 rows was replaced by 400.

**Cause.** The end of a pipe carries no exit status.

**Fix.** `--replace` stages input that is not a regular file, and exits with 1 and the `--commit` that completes it. It does not refuse at the
start, because a pipe's data may not be repeatable. The same doubt applies to a file that is still being written, so every import
compares the size and modification time of its files before it commits.

**Cost.** Scripts that pipe into `--replace` need `--stage` and `--commit`. Without `--replace`, a pipe still commits: that destroys no rows.

**Tests.** `test_replace_stages_a_pipe_without_committing_it` and `test_a_file_that_is_still_being_written_is_not_committed` in
`tests/faults/test_transfer_completeness.py`.
